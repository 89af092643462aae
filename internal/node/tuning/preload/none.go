//go:build !(linux && amd64)

package preload

// Library returns nil: there is none for this kind of machine.
func Library(bool) []byte { return nil }
