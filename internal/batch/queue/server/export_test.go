package server

// WithBeforeSync returns options whose log calls f before each sync.
func (o Options) WithBeforeSync(f func()) Options {
	o.beforeSync = f
	return o
}
