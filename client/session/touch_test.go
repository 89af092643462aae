package session

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
)

func TestASessionIsOutOfTouchWhileBrokersAreSilentOrTheLedgersClockStands(t *testing.T) {
	for _, stuck := range []bool{false, true} {
		r := openRig(t)
		if r.pass(2 * silence); !r.InTouch(r.now) {
			t.Fatal("it is out of touch with no fault")
		}
		for _, b := range brokers {
			r.quiet[b.Address], r.stuck[b.Address] = !stuck, stuck
		}
		if r.pass(silence + time.Second); r.InTouch(r.now) {
			t.Errorf("it is in touch; the brokers speak: %v", stuck)
		}
	}
}

func TestAFencedSessionKeepsItsPlace(t *testing.T) {
	r := openRig(t)
	r.ended(9)
	session, _ := r.Session()
	if r.Fenced(r.now, session); r.Read() != cursor(9) || r.CaughtUp() {
		t.Errorf("it has read %v", r.Read())
	}
}

func TestEndsResumeAtAnOlderCursorOfTheClusterThatWasRestored(t *testing.T) {
	r := newRig(t)
	r.from = grant.Cursor{Cluster: cluster + 1, Seq: 4}
	r.accept(api.Opened{Confirmed: cursor(10), Head: cursor(20)})
	if _, s := r.endsStream(); s.from != cursor(4) {
		t.Errorf("it reads from %v", s.from)
	}
}
