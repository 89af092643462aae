package fleet

import (
	"context"
	"runtime"
	"sync"
	"sync/atomic"

	"sublet.example/sublet/internal/node/agent"
)

// process is one life of an agent, and stands for its operating system's hold on it. The agent takes it as its lock
// before it touches the machine, so that is where its goroutines are frozen, or ended without another instruction.
type process struct {
	machine sync.Locker
	agent   *agent.Agent
	cancel  context.CancelFunc
	frozen  atomic.Bool // Lets step skip its turn, so that steps do not pile up behind a frozen lock.

	// The machine's lock guards these.
	dead   bool
	thawed chan struct{} // Nil unless it is frozen.
}

func startProcess(ctx context.Context, machine sync.Locker, opts agent.Options) (*process, error) {
	ctx, cancel := context.WithCancel(ctx)
	p := &process{machine: machine, cancel: cancel}
	opts.Lock = p
	var err error
	if p.agent, err = agent.Start(ctx, opts); err != nil {
		cancel()
		return nil, err
	}
	return p, nil
}

// Lock waits while the process is frozen. If it is dead, the calling goroutine ends.
func (p *process) Lock() {
	for p.machine.Lock(); p.dead || p.thawed != nil; p.machine.Lock() {
		dead, thawed := p.dead, p.thawed
		p.machine.Unlock()
		if dead {
			runtime.Goexit()
		}
		<-thawed
	}
}

func (p *process) Unlock() { p.machine.Unlock() }

// step is called on a goroutine of its own, without the machine's lock.
func (p *process) step() {
	if p != nil && !p.frozen.Load() {
		p.agent.Step()
	}
}

// freeze is SIGSTOP or SIGCONT. The caller holds the machine's lock.
func (p *process) freeze(frozen bool) {
	if p == nil || p.frozen.Swap(frozen) == frozen {
		return
	}
	if frozen {
		p.thawed = make(chan struct{})
	} else {
		close(p.thawed)
		p.thawed = nil
	}
}

// kill is SIGKILL. The caller holds the machine's lock.
func (p *process) kill() {
	p.dead = true
	p.freeze(false)
	p.cancel()
}
