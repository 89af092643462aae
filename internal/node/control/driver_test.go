//go:build linux

package control

import (
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

// fakeProcesses run until they are stopped.
type fakeProcesses struct {
	running sync.WaitGroup
	stopped atomic.Bool
	exited  atomic.Bool
}

func (p *fakeProcesses) Spawned() bool       { return true }
func (p *fakeProcesses) Wait()               { p.running.Wait() }
func (p *fakeProcesses) Launching() bool     { return false }
func (p *fakeProcesses) CommandExited() bool { return p.exited.Load() }

func (p *fakeProcesses) Stop() {
	if !p.stopped.Swap(true) {
		p.running.Done()
	}
}

// pod is a driver and its one instance. Like a kubelet's, it has no first process, and a parent cgroup of its own.
type pod struct {
	fakeProcesses
	c         *Container
	deaf      error
	tidied    chan container.End
	forgotten bool
}

func newPod(t *testing.T, id container.ID, memory grant.Bytes) *pod {
	p := &pod{tidied: make(chan container.End, 1)}
	p.running.Add(1)
	t.Cleanup(p.Stop)
	h := Handle{ID: id, Parent: groupHolding(t, memory), Group: groupHolding(t, memory), Folder: rundir.Folder(t.TempDir())}
	h.Request, h.Started = grant.Resources{CPU: grant.Core, Memory: grant.GiB}, mono.Now().Add(-time.Second)
	p.c = Adopt(h, p, 0, time.Second)
	return p
}

func (p *pod) Start(container.ID, *container.Spec) (Instance, error) { return p, nil }
func (p *pod) Recover() ([]Instance, error)                          { return []Instance{p}, nil }
func (p *pod) Control() *Container                                   { return p.c }
func (p *pod) Run()                                                  {}
func (p *pod) Notify(container.End) error                            { return p.deaf }
func (p *pod) Result() container.End                                 { return p.c.State().End }
func (p *pod) Tidy(end container.End)                                { p.tidied <- end }
func (p *pod) Forget()                                               { p.forgotten = true }

func supervising(t *testing.T, pods ...*pod) *Supervisor {
	at := Groups{Dying: groupHolding(t, 0)}
	for _, p := range pods {
		at.Parents = append(at.Parents, p.c.Parent)
	}
	s := NewSupervisor(at, "", func() {})
	for _, p := range pods {
		if err := s.Recover(p); err != nil {
			t.Fatal(err)
		}
	}
	return s
}

func TestContainersOfTwoDriversInTwoParentsAreMeasuredAndKilledAlike(t *testing.T) {
	one, other := newPod(t, "one", 100*grant.MiB), newPod(t, "other", 200*grant.MiB)
	s := supervising(t, one, other)
	all := cgroup.Usage{Used: 350 * grant.MiB, Charged: 350 * grant.MiB}
	if unheld, _ := s.Measure(mono.Now(), &all, func() (cgroup.Usage, error) { return all, nil }); unheld != 50*grant.MiB {
		t.Errorf("no container holds %v of both parents' memory", unheld)
	}
	if err := s.Start(one, "other", nil); err == nil {
		t.Error("two drivers have one id")
	}

	why := container.End{Reason: container.ReclaimedMemory}
	s.Forget("other")
	s.Kill("other", why)
	if end := <-other.tidied; end != why || other.forgotten || one.stopped.Load() {
		t.Errorf("it ended as %+v; forgotten while it ran: %t; its neighbour was stopped: %t", end, other.forgotten, one.stopped.Load())
	}
	if m, _ := other.c.Folder.Mark(rundir.Killed); m.End != why {
		t.Errorf("a keeper would read %+v", m)
	}
	s.Forget("other")
	if list := s.Containers(); !other.forgotten || len(list) != 1 || list[0].Phase != host.Live {
		t.Errorf("forgotten: %t; the list is %+v", other.forgotten, list)
	}
}

func TestAContainerThatCantBeGivenNoticeIsKilled(t *testing.T) {
	hears, deaf := newPod(t, "hears", 0), newPod(t, "deaf", 0)
	deaf.deaf = errors.New("no room for the mark")
	s, why := supervising(t, hears, deaf), container.End{Reason: container.Stopped}
	s.Warn("hears", why)
	s.Warn("deaf", why)
	if end := <-deaf.tidied; end != why || hears.c.State().Phase != host.Warned {
		t.Errorf("one ended as %+v, and the other is %+v", end, hears.c.State())
	}
}

func TestACommandThatHasJustExitedAndLeftAProcessIsNotPastItsDeadline(t *testing.T) {
	p := newPod(t, "c", 0)
	s := supervising(t, p)
	if s.Containers()[0].Deadline == 0 {
		t.Error("one that still runs has no deadline")
	}
	p.exited.Store(true)
	if left := s.Containers()[0].Deadline; left != 0 {
		t.Errorf("it still has a deadline of %v", left)
	}
}
