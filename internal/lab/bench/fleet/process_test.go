package fleet

import (
	"sync"
	"testing"
	"testing/synctest"
)

// touch stands for one of an agent's goroutines. It tells whether it got to use the machine, and whether it has ended.
type touch struct{ used, ended bool }

func frozenWithAWaiter() (*process, *touch) {
	p, got := &process{machine: new(sync.Mutex), cancel: func() {}}, new(touch)
	p.freeze(true)
	go func() {
		defer func() { got.ended = true }()
		p.Lock()
		defer p.Unlock()
		got.used = true
	}()
	synctest.Wait()
	return p, got
}

func TestFrozenAgentGoesOnWhenThawed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, got := frozenWithAWaiter()
		if *got != (touch{}) {
			t.Errorf("while frozen: %+v", *got)
		}
		p.machine.Lock() // The machine runs on meanwhile.
		p.freeze(false)
		p.machine.Unlock()
		if synctest.Wait(); !got.used {
			t.Errorf("after the thaw: %+v", *got)
		}
	})
}

func TestAgentKilledWhileFrozenNeverRunsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, got := frozenWithAWaiter()
		p.machine.Lock()
		p.kill()
		p.machine.Unlock()
		if synctest.Wait(); *got != (touch{ended: true}) {
			t.Errorf("got %+v", *got)
		}
	})
}
