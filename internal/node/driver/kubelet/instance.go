//go:build linux

package kubelet

import (
	"context"
	"errors"
	"fmt"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/mono"
)

// logsWithin is how long a pod's end waits for its logs to be opened. Once the end is shown, the pod is deleted, and they with it.
const logsWithin = 100 * time.Millisecond

// instance is a pod in an agent. It implements [control.Instance].
type instance struct {
	*pod
	d      *Driver
	logs   heldLogs
	alive  context.Context // Ends once its processes are gone.
	gone   context.CancelFunc
	tidied chan struct{}

	awaitsPeers bool // See [lentpod.AwaitsPeersLabel]. An agent that adopts the pod does not know.

	findingDisks atomic.Bool

	following   sync.WaitGroup
	byteSeconds float64            // Only follow touches it, until that has returned.
	keepOutput  func([]byte) error // From Result to Tidy. Nil if it has none to keep.
}

func (d *Driver) list(p *pod) *instance {
	i := &instance{pod: p, d: d, tidied: make(chan struct{})}
	i.alive, i.gone = context.WithCancel(context.Background())
	d.byID[p.ID] = i
	return i
}

func (i *instance) Control() *control.Container { return i.Container }

func (i *instance) Run() {
	if _, begun := i.Init(); !begun {
		if err := i.makeGroups(); err != nil {
			i.fail(container.NodeFault, err)
		}
	}
	if !i.Folder.Has(ticketFile) {
		i.openGate()
	}
	i.following.Go(i.follow)
	go i.shapeUploads()
	go tick.Every(i.alive, latchedEvery, i.killIfLatched)
	if i.d.cfg.Kubernetes != nil {
		go tick.Every(i.alive, waitsEvery, i.judgeWaits)
		go i.boundDisk()
		go i.vouchForRuns()
	}
}

func (i *instance) fail(reason container.Reason, err error) {
	i.Kill(container.End{Reason: reason, Detail: container.Clip(err.Error())})
}

// failWithNoResult is for a pod whose kubelet has said that it has none. Without the ticket, the kill can't find it finished.
func (i *instance) failWithNoResult(err error) {
	i.removeTicket()
	i.fail(container.NodeFault, err)
}

func (i *instance) makeGroups() error {
	if cfg := &i.d.cfg; cfg.sliced() {
		limits := properties{
			"CPUWeight": cgroup.WeightFor(i.Request.CPU), "TasksMax": int64(cfg.PIDs),
			"MemoryMax": int64(i.Request.Memory + cfg.slack(i.Request.Memory)), "MemorySwapMax": 0,
		}
		if err := startSlice(cfg.groupName(&i.record), limits); err != nil {
			return err
		}
	}
	if err := errors.Join(i.Confine(i.d.cfg.PIDs), i.OwnDying.Make()); err != nil {
		return err
	}
	// A victim leaves its limits and its device filter when it is moved there, so it must do nothing more than die.
	if err := i.OwnDying.Freeze(); err != nil {
		return err
	}
	return os.WriteFile(i.Folder.Path(madeFile), nil, 0o600)
}

func (i *instance) openGate() {
	if err := i.d.cfg.MayStart(i.Started); err != nil {
		i.fail(container.LeaseExpired, err)
	}
	if !i.Begin(0, i.record.Deadline) {
		return
	}
	if err := os.WriteFile(i.Folder.Path(ticketFile), nil, 0o400); err != nil {
		i.fail(container.NodeFault, err)
	}
	if m, killed := i.Folder.Mark(rundir.Killed); killed { // The keeper found no ticket to remove.
		i.Kill(m.End)
	}
}

// follow sums the pod's memory over time, and ends an admission that the kubelet does not take up. After an agent's restart, the
// memory that the pod has then stands for its life so far.
func (i *instance) follow() {
	counted, takenUp := i.Started, false
	tick.Every(i.alive, lookEvery, func() {
		now := mono.Now()
		if memory := i.State().Memory; memory > 0 || !i.Folder.Has(sandboxFile) {
			i.byteSeconds += float64(memory) * now.Sub(counted).Seconds()
			counted = now
		}
		i.SetPreparing(i.starting())
		takenUp = takenUp || i.takenUp()
		if !takenUp && now.Sub(i.Started) > lentpod.ClaimWithin {
			i.fail(container.NodeFault, fmt.Errorf("the kubelet had not taken up the pod after %v", lentpod.ClaimWithin))
		}
	})
}

// starting reports whether the pod waits for its first container, and has not done so for long. One that waits for its group costs
// nothing until the kubelet has it, and must not keep the rest of that group out.
func (i *instance) starting() bool {
	if i.awaitsPeers && !i.takenUp() {
		return false
	}
	return mono.Now().Sub(i.Started) < startingFor && !i.Folder.Has(sandboxFile)
}

func (i *instance) takenUp() bool {
	if k := i.d.cfg.Kubernetes; k != nil {
		if group, ok := k.PodGroup(i.record.UID); ok {
			noteKubelet(i.Folder, group.String())
		}
	}
	_, err := os.Lstat(i.Folder.Path(kubeletFile))
	return err == nil
}

func (i *instance) Result() container.End {
	if i.Folder.Has(finishedFile) { // The keeper may have killed it, before any look of this agent's.
		i.finished.Store(i.glance())
	}
	i.gone()
	i.following.Wait()
	if m, ok := i.Folder.Mark(rundir.Ended); ok {
		return m.End
	}
	state := i.State()
	killed, ok := i.Folder.Mark(rundir.Killed)
	if !ok { // The run folder was full.
		killed = rundir.Mark{At: state.Since, End: state.End}
	}
	end := killed.End
	if end.Reason == container.Exited {
		end = i.releasedEnd()
	} else if i.Folder.Has(finishedFile) {
		end = container.End{Reason: container.Exited, Detail: fmt.Sprintf("a kill (%v) found its work ended, so its status has the exit codes", end.Reason)}
	}
	sandbox, ran := i.sandbox()
	if ran {
		end.Usage = container.Usage{Started: wallTime(i.Started), Ended: wallTime(killed.At), CPU: state.CPU, Memory: container.ByteSeconds(i.byteSeconds)}
		end.Usage.PeakMemory, end.Usage.Squeezed = state.PeakMemory, state.Squeezed
	}
	end.ExitCode = rundir.KilledCode
	if end.Reason == container.Exited {
		end.ExitCode = lentpod.NoExitCode
	}
	if ran && end.Reason != container.Exited { // Otherwise the pod stays, and its logs too.
		offload.Within(logsWithin, func() { i.logs.open(sandbox.LogDir) })
		i.keepOutput = i.d.cfg.BeginOutput(i.ID, i.record.Pool)
	}
	_ = i.Folder.SetMark(rundir.Ended, end) // Without it, the next agent gives the same reason and counts the usage anew.
	return end
}

func wallTime(at mono.Time) container.UnixMilli {
	return container.UnixMilli(time.Now().Add(at.Sub(mono.Now())).UnixMilli())
}

func (i *instance) Tidy(end container.End) {
	defer close(i.tidied)
	if output := i.logs.take(); i.keepOutput != nil {
		if sandbox, ok := i.sandbox(); ok && sandbox.ShowsOutput && i.d.cfg.Kubernetes != nil && len(output) > 0 {
			go i.recordLastOutput(sandbox, string(output[max(0, len(output)-lentpod.LongestEvent):]))
		}
		i.d.complain(i.keepOutput(output))
	}
	i.AwaitCalm()
	finished := i.Folder.Has(finishedFile)
	if end.Reason.Kill() || finished { // Otherwise the node is not short, and the next pod may read the same image.
		i.Group.ReclaimAll()
	}
	if finished && !i.d.cfg.Gated() { // A run that shares its PIDs may be between its two placeholders. removeStrays comes later.
		return
	}
	i.d.complain(i.d.cfg.removeGroups(i.d.cfg.groupName(&i.record)))
}

// recordLastOutput does what the adapter does too. That one may be down, and the pod gone before it is back.
func (i *instance) recordLastOutput(sandbox Sandbox, output string) {
	const longestPause = 5 * time.Minute
	for pause := time.Second; ; pause *= 2 {
		err := i.d.cfg.Kubernetes.RecordLastOutput(context.Background(), sandbox.Namespace, sandbox.Name, i.record.UID, output)
		if err == nil {
			return
		} else if pause > longestPause {
			i.d.cfg.Log.Warn("could not put a pod's last output in an event", "pod", sandbox.Namespace+"/"+sandbox.Name, "id", i.ID, "cause", err)
			return
		}
		time.Sleep(pause)
	}
}

func (i *instance) Forget() {
	d := i.d
	delete(d.byID, i.ID)
	if d.cfg.newest(i.record.UID) == i.ID {
		d.complain(os.Remove(d.cfg.uidLink(i.record.UID)))
	}
	d.work.Go(func() {
		<-i.tidied
		_ = os.Remove(i.Folder.Path(recordFile)) // First, so that a crash never leaves a record without its marks.
		d.complain(os.RemoveAll(string(i.Folder)))
	})
}
