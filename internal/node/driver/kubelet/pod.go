//go:build linux

package kubelet

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
)

const (
	// lookEvery paces the looks for a pod's end. The kubelet itself looks once a second, and must find the reason for a kill by the kernel.
	lookEvery = 200 * time.Millisecond
	// messagesWithin is how long a kill waits for the kubelet's disk.
	messagesWithin = 20 * time.Millisecond
)

// pod is one admission, as an agent and a keeper both have it. It implements [control.Processes] and [control.Announcer].
//
// Its containers come and go as the kubelet sees fit, so an empty cgroup is no end. Every end is a kill, if only of nothing: that is
// what shuts the gate.
type pod struct {
	*control.Container
	record  record
	ooms    oomWatch
	stop    sync.Once
	stopped chan struct{} // Closed by the first Stop.

	working  atomic.Int64           // A PID that kept the last look from finding it finished, or zero.
	finished atomic.Pointer[ending] // As of the last look that found no kill by the kernel.
}

func (l Layout) newPod(r record) *pod {
	p := &pod{record: r, stopped: make(chan struct{})}
	p.Container = control.New(l.handle(&r), p)
	return p
}

// adoptPod is for one whose cgroup another process has made.
func (l Layout) adoptPod(r record) *pod {
	p := &pod{record: r, stopped: make(chan struct{})}
	p.Container = control.Adopt(l.handle(&r), p, 0, r.Deadline)
	return p
}

func (p *pod) Spawned() bool       { return true }
func (p *pod) Launching() bool     { return false }
func (p *pod) CommandExited() bool { return false }

func killMessage(why container.End) string {
	if why.Detail == "" {
		return lentpod.KillMarker + why.Reason.String()
	}
	return lentpod.KillMarker + why.Reason.String() + ": " + why.Detail
}

// Announce shuts the gate, and leaves the reason where the kubelet will find it. A container that has exited keeps its own message,
// and a pod that has finished keeps them all.
func (p *pod) Announce(why container.End) {
	if why.Reason != container.Exited && p.finishedBefore(why) {
		_ = os.Rename(p.Folder.Path(ticketFile), p.Folder.Path(finishedFile)) // Another process may have been first.
	}
	p.removeTicket()
	if why.Reason != container.Exited {
		offload.Within(messagesWithin, p.announce(why).Wait)
	}
}

func (p *pod) removeTicket() {
	_ = os.Remove(p.Folder.Path(ticketFile)) // Another process may have.
}

func isKernels(why container.End) bool {
	return why.Reason == container.KernelOOM || why.Reason == container.OverMemory
}

// announce also stops each container's first process. A kill that can't wait for the frozen cgroup reaches processes one by one, and one
// that saw its input end could exit with 0 before its own turn. The pod would then succeed.
func (p *pod) announce(why container.End) *sync.WaitGroup {
	work, finished := new(sync.WaitGroup), p.Folder.Has(finishedFile)
	for _, c := range p.containers() {
		work.Go(func() { c.signal(unix.SIGSTOP) })
		if c.TerminationLog != "" && !finished && (isKernels(why) || !c.isGone()) {
			work.Go(func() { overwrite(proc.OnHost(c.TerminationLog), killMessage(why)) })
		}
	}
	return work
}

func (c runtimeContainer) signal(signal unix.Signal) {
	if first, _ := proc.Find(c.PID, c.Birth); first != nil {
		first.Signal(signal)
		first.Close()
	}
}

// overwrite drops errors: the kubelet may have removed the file, and the reason still reaches the adapter through the ledger.
func overwrite(path, text string) {
	if f, err := os.OpenFile(path, os.O_WRONLY|os.O_TRUNC|unix.O_NOFOLLOW, 0); err == nil {
		_, _ = f.WriteString(text)
		_ = f.Close()
	}
}

func (p *pod) containers() (all []runtimeContainer) {
	dir := p.Folder.Path(containersDir)
	ids, _ := rundir.ListIDs(dir) // The cgroup's kill needs none of them.
	for _, id := range ids {
		c := runtimeContainer{id: string(id)}
		if rundir.ReadJSON(filepath.Join(dir, string(id)), &c, &c.Version) == nil {
			all = append(all, c)
		}
	}
	return all
}

// sandbox reports false until the gate has let a container through.
func (p *pod) sandbox() (s Sandbox, ok bool) {
	err := rundir.ReadJSON(p.Folder.Path(sandboxFile), &s, &s.Version)
	return s, err == nil
}

// Stop has Wait kill by cgroup. That takes a lock of the kernel's which a starved process may hold for seconds, so each container's
// first process is also signalled.
func (p *pod) Stop() {
	p.stop.Do(func() {
		close(p.stopped)
		for _, c := range p.containers() {
			go c.signal(unix.SIGKILL)
		}
	})
}

func (p *pod) Wait() {
	p.awaitKill()
	for pause := time.Millisecond; p.populated(); pause = min(2*pause, lookEvery/10) {
		_, _ = p.killGroup(), p.OwnDying.Kill() // In the order in which processes move. The next pass tries again.
		time.Sleep(pause)
	}
	if sandbox, ok := p.sandbox(); ok && !p.released() {
		sandbox.freeSharedMemory()
	}
}

// sparesPlaceholders is true of a forgotten pod too, since it may have finished. Its record goes first, and so is looked for last.
func (p *pod) sparesPlaceholders() bool {
	return p.Folder.Has(finishedFile) || !p.Folder.Has(recordFile)
}

func (p *pod) killGroup() error {
	if p.sparesPlaceholders() {
		return killAllButPlaceholders(p.Group)
	}
	return p.Group.Kill()
}

func (p *pod) populated() bool {
	if p.sparesPlaceholders() {
		return hasMoreThanPlaceholders(p.Group) || p.OwnDying.Populated()
	}
	return p.Group.Populated() || p.OwnDying.Populated()
}

// awaitKill returns once this process has begun to kill the pod, or another has finished. It begins a kill itself when the pod is over.
func (p *pod) awaitKill() {
	var look offload.Call[bool] // It reads cgroups by their paths, and a kill must not wait for that.
	for {
		select {
		case <-p.stopped:
			return
		case <-tick.Next(lookEvery):
		}
		if killed, _ := look.Try(time.Millisecond, p.look); killed {
			return
		}
	}
}

func (p *pod) look() (killedByAnother bool) {
	if p.Folder.Has(string(rundir.Killed)) {
		return !p.Folder.Has(ticketFile) && !p.populated()
	}
	finished := p.glance() // First, since the kernel counts a kill before it signals.
	counts, err := p.Group.CountOOMs()
	if err == nil {
		if end, over := p.ooms.judge(counts, p.Request.Memory); over {
			p.Kill(end)
		}
	}
	if p.Doomed().Err() == nil {
		p.finished.Store(finished)
	}
	if p.released() {
		end := container.End{Reason: container.Exited}
		if notice, warned := p.Folder.Mark(rundir.Warned); warned {
			end = notice.End
		}
		p.Kill(end)
	} else if errors.Is(err, fs.ErrNotExist) { // A runtime would make it again, with no limit.
		p.Kill(container.End{Reason: container.NodeFault, Detail: "another program removed its cgroup"})
	}
	return false
}

// released reports whether the kubelet has removed its own cgroup for the pod. It does once the pod has finished or been deleted, and
// its containers have stopped. Unlike the runtime's events, that can't be missed.
func (p *pod) released() bool {
	dir, err := os.Readlink(p.Folder.Path(kubeletFile))
	if err != nil {
		return false
	}
	_, err = os.Stat(dir)
	return errors.Is(err, fs.ErrNotExist)
}
