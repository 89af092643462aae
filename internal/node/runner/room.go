//go:build linux

package runner

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
)

// NoteRoom takes how much the disk has free above its reserve, which is negative once it is short. Any goroutine may call it.
func (r *Runner) NoteRoom(room grant.Bytes) { r.room.Store(&room) }

// streamLimit bounds each stream of a container that starts now. One that writes without end must fail by its own name,
// before both its streams have brought the disk to its reserve, where all of batch is killed and run again.
func (r *Runner) streamLimit() grant.Bytes {
	if room := r.room.Load(); room != nil {
		return max(1, min(r.cfg.Scratch, *room/3))
	}
	return r.cfg.Scratch
}

// shedLogs keeps long logs from holding a node closed. No container ends there, so nothing else would drop them.
func (r *Runner) shedLogs() {
	if room := r.room.Load(); room != nil && *room < 0 {
		r.logs.dropLong()
	}
}

// dropLong removes the finished logs that are longer than a tail, unless they are still owed.
func (s *logStore) dropLong() {
	var dropped []retiredLog
	s.mu.Lock()
	s.retired = slices.DeleteFunc(s.retired, func(l retiredLog) bool {
		if l.size <= s.tail || time.Now().Before(l.owedUntil) {
			return false
		}
		dropped, s.keptBytes = append(dropped, l), s.keptBytes-l.size
		return true
	})
	s.mu.Unlock()
	for _, l := range dropped {
		s.remove(l.id)
	}
}
