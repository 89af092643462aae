//go:build linux

package network

import (
	"context"
	"time"
)

// A destination's reset waits behind its reply. Meanwhile the container's writes succeed, where on the node they would fail.

// unheardPatience is how long a container that has made such a write may take none of the reply.
const unheardPatience = 5 * time.Second

// unheard discards what a container sends after its upload has failed.
type unheard struct {
	since time.Time
	note  func() // It is not called for what comes at once, which was under way when the destination refused it.
}

func (u unheard) Write(data []byte) (int, error) {
	if time.Since(u.since) >= lastLook {
		u.note()
	}
	return len(data), nil
}

func (p passage) resetUnlessRead(downloading context.Context) {
	var readAt time.Duration
	before := p.replyTaken()
	lookUntil(downloading, func(waited time.Duration) bool {
		if now := p.replyTaken(); now != before {
			before, readAt = now, waited
		}
		return waited-readAt >= unheardPatience
	})
	p.reset()
}

// replyTaken changes as the container takes more, also of the stack's last buffer.
func (p passage) replyTaken() [2]uint64 {
	progress := p.inner.progress(p.flow)
	p.flow.all.mu.Lock()
	defer p.flow.all.mu.Unlock()
	return [2]uint64{progress, uint64(p.flow.given)}
}

func (f *flow) giveLocked(sequence uint32) {
	if f.given == 0 || int32(sequence-f.given) > 0 {
		f.given = sequence
	}
}

// beginUnheard has the report say that bytes are owed, so that no exit is judged before endUnheard.
func (f *flow) beginUnheard() {
	s := f.all
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unheard == nil {
		s.unheard = map[socket]*flow{}
	}
	if !f.ended {
		s.unheard[f.id] = f
		f.unheard, s.open, s.owing = true, s.open+1, s.owing+1
		s.publishLocked()
	}
}

// endUnheard is called once, and is told whether the container closed its end before it had come to the reset.
func (f *flow) endUnheard(untold bool) {
	s := f.all
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.ended = true; !f.unheard {
		return
	}
	delete(s.unheard, f.id)
	if untold {
		s.report.set(droppedAt, droppedUnheard)
	}
	s.open, s.owing = s.open-1, s.owing-1
	s.publishLocked()
}
