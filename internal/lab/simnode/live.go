package simnode

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/mono"
)

// Live runs a Machine on the real clock. It is the lock around every use of the Machine: taking it brings the
// machine up to the present, and there it stands until the lock is let go. Give an agent the Machine as its host,
// the Live as its lock and Machine.Now as its clock.
type Live struct {
	origin mono.Time
	step   func()
	turns  atomic.Int32 // It holds so many.

	mu      sync.Mutex
	machine *Machine
	timer   *time.Timer
	timerAt time.Duration
	owed    bool // The agent is due a step that it has not been given.
	stopped bool
}

// NewLive starts m, whose Clock's origin is the start of the run. It calls step, without the lock, whenever the
// agent should take one. step must not block: while the agent is dead or paused, it should do nothing.
func NewLive(m *Machine, step func()) *Live {
	l := &Live{origin: m.clock.Origin, step: step, machine: m}
	l.Lock()
	l.timer, l.timerAt = time.AfterFunc(Never, l.fire), Never
	l.Unlock()
	return l
}

// Lock takes the machine and advances it to the present.
func (l *Live) Lock() {
	l.mu.Lock()
	if !l.stopped && l.machine.Advance(mono.Now().Sub(l.origin)) {
		l.owed = true
	}
}

// Unlock lets the machine go, and sets the timer for whatever it will do next.
func (l *Live) Unlock() {
	now, next := l.machine.At(), l.machine.Next()
	if l.owed {
		next = now
	}
	if next < l.timerAt && !l.stopped {
		l.timerAt = next
		l.timer.Reset(next - now)
	}
	l.mu.Unlock()
}

// shortestStall is the least wait for a CPU that is recorded.
const shortestStall = 500 * time.Millisecond

// growStack gives a new goroutine the stack that a step needs. In mid-step that would cost a walk of every frame.
//
//go:noinline
func growStack(i int) byte {
	var frame [12 << 10]byte
	return frame[i]
}

// turns has a process's machines step in the order in which they fell due, and leaves one thread to their connections. Go's own
// queues are unfair when they are long: a few machines would wait for seconds while the rest kept time.
var turns = make(chan struct{}, max(1, runtime.GOMAXPROCS(0)-1))

// EndTurn lets other machines step. Call it after pausing the agent, which may have been in mid-step.
func (l *Live) EndTurn() {
	for range l.turns.Swap(0) {
		<-turns
	}
}

func (l *Live) fire() {
	turns <- struct{}{}
	l.turns.Add(1)
	defer l.EndTurn()
	growStack(0)
	woke := mono.Now().Sub(l.origin) // Before the lock, so that an agent which holds that is not taken for the harness's fault.
	l.Lock()
	if late := woke - l.timerAt; late >= shortestStall && !l.stopped {
		l.machine.tap.Stalled(l.machine.At(), late)
	}
	owed := l.owed && !l.stopped && l.machine.Running()
	l.owed, l.timerAt = false, Never
	l.Unlock()
	if owed {
		l.step()
	}
}

// Stop ends the machine's record.
func (l *Live) Stop() {
	l.Lock()
	l.stopped = true
	l.timer.Stop()
	l.Unlock()
}
