package raftlog

import (
	"context"
	"testing"
	"time"
)

// two is members a and b, of which each round of asking finds c silent.
type two struct {
	a, b *pacts
	now  time.Time
}

func (two) standing(p *pacts) Standing {
	seats := []Seat{{Peer{Name: "a"}, true}, {Peer{Name: "b"}, true}, {Peer{Name: "c"}, true}}
	return Standing{Name: p.self, Phase: Following, Seats: seats, Pacts: p.standing()}
}

func (w *two) run(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(time.Second) {
		for _, pair := range [][2]*pacts{{w.a, w.b}, {w.b, w.a}} {
			own, other := pair[0], pair[1]
			own.update(w.now, w.standing(own), map[string]Standing{other.self: w.standing(other)}, map[string]error{"c": context.DeadlineExceeded})
		}
	}
}

func TestAPledgeToShutOutASilentMemberClosesItsStreamsAndOutlivesARestart(t *testing.T) {
	w := &two{newPacts("a"), newPacts("b"), time.Unix(0, 0)}
	ctx, cancel := context.WithCancel(t.Context())
	open := &stream{done: ctx.Done(), close: cancel}
	w.b.admit(open, "c")
	if w.run(goneAfter - time.Second); open.closed() || w.a.standing().Voucher != nil {
		t.Fatal("there is a pact too soon")
	}
	if w.run(5 * time.Second); !open.closed() || w.b.admit(open, "c") || w.a.standing().Voucher == nil {
		t.Fatalf("a has %+v, and b %+v", w.a.standing(), w.b.standing())
	}
	w.b = newPacts("b")
	w.b.takeUp(map[string]Standing{"a": w.standing(w.a)})
	if w.b.heardFrom("c"); !w.b.standing().Shuns("c") {
		t.Error("b's next process deals with c while a still vouches for it")
	}
}
