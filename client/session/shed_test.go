package session

import (
	"testing"
	"time"

	"sublet.example/sublet/api"
)

func TestAShedRequestReturnsWhenToldAndNoneIsMadeWhileEveryBrokerSheds(t *testing.T) {
	r := openRig(t)
	r.allocate("x")
	for _, l := range r.conns {
		if r.Window() == 0 {
			t.Fatalf("the window is shut, though %s takes requests", l.address)
		}
		r.held["x"].ask.conn = l
		r.Answers(r.now, l.tag, []api.Answer{{ID: "x", Outcome: api.Unavailable, RetryAfter: 3 * time.Second}})
	}
	if r.Window() != 0 {
		t.Error("the window is open while every broker sheds")
	}
	if r.pass(3*time.Second - 2*Tick); len(r.sent) != 1 || r.Window() == 0 {
		t.Errorf("sent %v, with a window of %d", r.sent, r.Window())
	}
	if r.pass(3 * Tick); len(r.sent) != 2 {
		t.Errorf("sent %v", r.sent)
	}
}
