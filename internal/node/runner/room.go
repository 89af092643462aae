//go:build linux

package runner

import (
	"slices"
	"sync"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
)

const (
	// A container with no more scratch space, or files, than these is never named for a short disk.
	trifleSize  = grant.MiB
	trifleFiles = 100
	// blameWithin is how long the count of a short disk may hold up an end.
	blameWithin = 5 * time.Second
)

// NoteRoom takes how much the disk has free above its reserve, which is negative once it is short. Any goroutine may call it.
func (r *Runner) NoteRoom(room grant.Bytes) { r.room.Store(&room) }

// NoteShortage finds the container that holds the most of a disk which has just run short, of inodes or else of space.
// It finds none if all of them together hold under half of the margin with which the node opens again, since then another program took the rest.
// Call it before they are killed for that. It does not wait for the count, and any goroutine may call it.
func (r *Runner) NoteShortage(ofFiles bool, margin Disk) {
	tasks := r.live.all()
	filler := sync.OnceValue(func() (filler *task) {
		most, all := Disk{trifleSize, trifleFiles}, Disk{}
		for t := range tasks {
			dir := r.cfg.scratch(t.record.ID)
			size, files, _ := measureTree(dir, unnamedSize(t, dir), r.cfg.Scratch) // Its bound is count enough.
			all = Disk{all.Free + size, all.Files + files}
			if ofFiles && files > most.Files || !ofFiles && size > most.Free {
				filler, most = t, Disk{size, files}
			}
		}
		if ofFiles && 2*all.Files < margin.Files || !ofFiles && 2*all.Free < margin.Free {
			return nil
		}
		return filler
	})
	for t := range tasks {
		t.filled.Store(new(func() bool { return filler() == t }))
	}
	go filler()
}

// blameFill marks the end of the container that NoteShortage found. It must come before the scratch space is removed.
func (t *task) blameFill(end container.End) container.End {
	filled := t.filled.Load()
	if filled == nil || end.Reason != container.NodeFault || end.Cause != 0 {
		return end
	}
	if yes, inTime := new(offload.Call[bool]).Try(blameWithin, *filled); inTime && yes {
		end.Cause = container.CauseFilledDisk
		end.Detail = container.Clip("of all containers it held the most of a disk that ran short: " + end.Detail)
	}
	return end
}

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
