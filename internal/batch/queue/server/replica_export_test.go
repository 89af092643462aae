package server

// HoldAsIfLoading keeps a standby as it is while it reads a long queue.
func (s *Scheduler) HoldAsIfLoading() (release func()) {
	s.replica.applying.Lock()
	s.replica.loaded.Store(false)
	return func() {
		s.replica.loaded.Store(true)
		s.replica.applying.Unlock()
	}
}
