package server

// FlushDatabase puts on the disk what the database has only in memory.
func (s *Scheduler) FlushDatabase() error { return s.replica.read(s.replica.flush) }
