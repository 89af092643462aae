package broker

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
)

func TestANodeThatNeverGetsPastItsHelloIsLostOnTime(t *testing.T) {
	for _, every := range []time.Duration{time.Second, 15 * time.Second} { // Its last link is still open, or has been dropped.
		w, h := newWorld(t, 2), hello("n")
		n := w.connect(0, h)
		n.runs("a")
		w.run(time.Second)
		n.silent = true
		sayHelloFor := func(d time.Duration) {
			for i := range int(d / every) {
				h.Attempt++
				w.dial(i%2, h).silent = true
				w.run(every)
			}
		}
		sayHelloFor(30 * time.Second)
		equal(t, "its container, while the lease may last", w.record("a").State, container.Running)
		sayHelloFor(15 * time.Second)
		equal(t, "its container after that", w.record("a").End.Reason, container.NodeLost)
		h.Attempt++
		n = w.connect(0, h)
		n.runs("b")
		w.run(time.Minute)
		equal(t, "a container once it is back", w.record("b").State, container.Running)
	}
}

func TestALeaseThatADoubtedLinkRenewsIsWaitedOut(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.runs("kept")
	n.runs("forgotten")
	w.run(time.Second)
	n.hangsUp()
	w.run(10 * time.Second)
	n = n.relink(0, "kept")
	w.run(20 * time.Second)
	n.hangsUp()
	w.run(25 * time.Second)
	equal(t, "what it holds", w.record("kept").State, container.Running)
}
