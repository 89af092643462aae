//go:build linux

package exec

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/sandbox"
	"sublet.example/sublet/internal/node/scratch"
)

const (
	killedCode     = rundir.KilledCode
	terminatedCode = 128 + 15 // As a shell gives it.
)

// evidence is all that is known of a container whose processes are gone. Its methods read nothing else, and change nothing.
// The zero value of each field says that nothing was amiss.
type evidence struct {
	sandbox.Outcome
	request    grant.Bytes
	mayOutgrow bool // Its heap started in huge pages that it did not ask for.

	warned, killed *container.End // What Sublet did to it, and why.
	killedFor      error          // If that kill was for a failure of its start or of the disk.
	lapsed         bool           // The node's lease has run out since it was admitted.

	oom    cgroup.OOM
	pids   pidShortage
	cutOff bool // The node broke its connections, or could make none.

	// These are known only of a command that ended by itself.
	unkept    error // Why its output is not known to be kept, or what it sent not known to have arrived.
	defect    output.Defect
	leftovers leftovers

	// These two take the disk, so each is asked only for the reasons that it bears on. Neither changes a reason.
	filledDisk, leftMessage bool

	hasStore, hasCheckpoint bool
	usage                   container.Usage
}

// pidShortage is whether a container that was within its own PIDs was refused one, since its neighbours had the rest.
type pidShortage uint8

const (
	enoughPIDs      pidShortage = iota
	maybeRefusedPID             // Some container was, and the kernel does not say which.
	refusedPID
)

// decide returns the container's end.
func (e *evidence) decide() container.End {
	end := e.excuseHugePages(e.verdict())
	if e.filledDisk && mayHaveFilledDisk(end) {
		end.Cause, end.Detail = container.CauseFilledDisk, "of all containers it held the most of a disk that ran short: "+end.Detail
	}
	end.Detail = container.Clip(end.Detail)
	if e.leftMessage && isResult(end) {
		end.LeftMessage = true
		end.Detail = strings.ToValidUTF8(end.Detail[:min(len(end.Detail), container.MaxDetail-len(container.MessageLeft))], "") + container.MessageLeft
	}
	end.OutputOnNode, end.SavesCheckpoint, end.Usage = !e.hasStore && isResult(end), e.hasCheckpoint && !succeeded(end), e.usage
	if end.Reason == container.OverMemory && end.Usage.PeakMemory > 0 { // File cache may have hidden the last of its growth.
		end.Usage.PeakMemory = max(end.Usage.PeakMemory, e.request)
	}
	return end
}

// verdict returns the end's reason, cause, code and detail. An exit stands only if the command ran, ended by itself, and has lost
// nothing through the node.
func (e *evidence) verdict() container.End {
	switch {
	case e.killed != nil && (!e.Exited || e.Failure != sandbox.NoFailure):
		return e.kill()
	case e.Failure != sandbox.NoFailure:
		return e.neverRan()
	case !e.endedByItself():
		return e.interrupted()
	case e.cutOff && e.Code != 0:
		return withCode(nodeFault(errors.New("it failed while the node did not forward its packets; `sublet doctor` there checks that")), e.Code)
	case e.unkept != nil:
		return withCode(e.resultLost(), killedCode)
	}
	return e.exit()
}

// endedByItself reports whether the exit code is the command's own doing.
func (e *evidence) endedByItself() bool {
	return e.Exited && e.Failure == sandbox.NoFailure && e.warned == nil && e.oom == cgroup.NoOOM && !e.signalledFromOutside() && !e.starvedOfPIDs()
}

func (e *evidence) signalledFromOutside() bool {
	return e.Signalled && (e.Code == killedCode || e.Code == terminatedCode)
}

func (e *evidence) starvedOfPIDs() bool {
	return e.pids == refusedPID || e.pids == maybeRefusedPID && e.Code != 0
}

// code returns the waiter's exit code, or that of a kill if it gave none.
func (e *evidence) code() int32 {
	if e.Exited {
		return e.Code
	}
	return killedCode
}

func withCode(end container.End, code int32) container.End {
	if end.Reason == container.FailedToStart {
		code = sandbox.CannotRunCode
	}
	end.ExitCode = code
	return end
}

// kill is the end of a container that Sublet killed.
func (e *evidence) kill() container.End {
	if e.stoodStill(e.killedFor) {
		return withCode(stoodStill, killedCode)
	}
	return withCode(*e.killed, killedCode)
}

var stoodStill = container.End{Reason: container.LeaseExpired, Detail: "the node stood still until its grant had run out"}

// stoodStill reports whether a fault is only the gap that a paused machine leaves in the watch on its disk.
func (e *evidence) stoodStill(fault error) bool {
	return e.lapsed && errors.Is(fault, scratch.ErrMissedHeartbeats)
}

// neverRan is the end of a container whose launcher did not get as far as the command.
func (e *evidence) neverRan() container.End {
	died := e.Failure == sandbox.LauncherDied
	switch {
	case died && e.oom != cgroup.NoOOM:
		return withCode(oomEnd(e.oom, e.request), e.code())
	case died && e.warned != nil: // The notice reached the launcher.
		return withCode(*e.warned, e.code())
	case e.Failure == sandbox.NoPlan:
		return withCode(container.End{Reason: container.NodeLost, Detail: e.Why}, e.code())
	}
	return withCode(failedStart(e.launchError()), e.code())
}

// launchError returns the launcher's failure. It is the spec's only if the launcher said so, and then exited as it should.
func (e *evidence) launchError() error {
	if e.Failure == sandbox.SpecsFault && e.Exited {
		return errors.New(e.Why)
	}
	return sandbox.NodeFault(errors.New(e.Why))
}

// interrupted is the end of a command that ran, and that something other than Sublet's SIGKILL cut short.
func (e *evidence) interrupted() container.End {
	switch {
	case e.warned != nil:
		return withCode(*e.warned, e.code())
	case e.oom != cgroup.NoOOM: // Whatever the rest made of the loss, its result is not to be trusted.
		return withCode(oomEnd(e.oom, e.request), killedCode)
	case !e.Exited:
		return container.End{Reason: container.NodeFault, ExitCode: killedCode, Detail: "something other than Sublet killed it"}
	case e.signalledFromOutside():
		return container.End{Reason: container.NodeFault, Cause: container.CauseSignal, ExitCode: e.Code, Detail: container.Signalled}
	}
	return container.End{Reason: container.NodeFault, ExitCode: e.Code, Detail: "batch as a whole ran out of PIDs while it ran"}
}

// resultLost is the end of a command that exited, but whose result is not safe. A kill may have cut the wait for that short.
func (e *evidence) resultLost() container.End {
	const cutShort = "it had exited, but its output was not yet kept; "
	switch {
	case e.killed == nil && e.stoodStill(e.unkept):
		return stoodStill
	case e.killed == nil && errors.Is(e.unkept, output.ErrNoRoom):
		end := nodeFault(e.unkept)
		end.Cause = container.CauseFilledDisk
		return end
	case e.killed == nil:
		return nodeFault(e.unkept)
	case e.killed.Reason == container.NodeFault:
		return e.kill()
	case e.killed.Reason == container.PastDeadline: // It met that, so it is run again.
		return container.End{Reason: container.NodeFault, Detail: cutShort + e.killed.Detail}
	}
	return container.End{Reason: e.killed.Reason, Detail: cutShort + e.killed.Detail}
}

// exit is the end of a command whose result is kept. Any code but 0 says more than what is wrong with its named outputs.
func (e *evidence) exit() container.End {
	end, defect := container.End{Reason: container.Exited, ExitCode: e.Code}, e.defect
	if name := e.leftovers.OpenOutput; name != "" && defect.Cause == 0 {
		defect.Cause = container.CauseOutputStillOpen
		defect.Detail = fmt.Sprintf("the output %s was still open for writing, so it may not be whole; have the command wait for its writer", name)
	}
	if e.leftovers.Unfinished && defect.Cause == 0 {
		defect.Cause = container.CauseOutputStillOpen
		defect.Detail = "a process was not done a minute after the command, so its output may not be whole; have the command wait for it or kill it, or set the label " +
			container.LeftoversLabel + "=" + container.LeftoversKilled
	}
	var details []string
	if e.Code == 0 && defect.Cause != 0 { // The code is not left at 0, for a client that looks at nothing else.
		end, details = container.End{Reason: container.BadOutput, Cause: defect.Cause, ExitCode: killedCode}, append(details, defect.Detail)
	}
	if len(e.leftovers.Names) > 0 {
		details = append(details, e.leftovers.String())
	}
	end.Detail = strings.Join(details, "; ")
	return end
}

// nodesFailure returns the failure of a start, or of the store, for which the container has ended as NodeFault. The next would meet it too.
func (e *evidence) nodesFailure() error {
	var failure error
	switch {
	case e.verdict().Reason != container.NodeFault:
	case e.killed != nil:
		failure = e.killedFor
	case e.Failure != sandbox.NoFailure:
		failure = e.launchError()
	case e.endedByItself():
		failure = e.unkept
	}
	if sandbox.IsNodeFault(failure) || output.IsCopyError(failure) {
		return failure
	}
	return nil
}

// oomEnd is the end of a container that lost a process to the kernel's killer.
func oomEnd(oom cgroup.OOM, request grant.Bytes) container.End {
	switch oom {
	case cgroup.OwnLimit:
		return container.End{Reason: container.OverMemory, Detail: "it needed more than its request of " + request.String()}
	case cgroup.LoweredLimit:
		return container.End{Reason: container.KernelOOM, Detail: "it grew suddenly while its node held it to little memory, for its dirty pages"}
	case cgroup.Uncounted:
		return nodeFault(errors.New("the node could not read whether the kernel had killed any of its processes"))
	case cgroup.Unexplained: // If it was its own limit, the next attempt shows that.
		return container.End{Reason: container.KernelOOM, Detail: "the kernel killed it as the machine ran out of memory, or while no agent ran"}
	default:
		return container.End{Reason: container.KernelOOM, Detail: "it was within its request, but batch as a whole ran out of memory"}
	}
}

// nodeFault is the end of a container that its node has failed.
func nodeFault(err error) container.End {
	return container.End{Reason: container.NodeFault, Detail: container.Clip(err.Error())}
}

// failedStart is the end of a container whose start failed.
func failedStart(err error) container.End {
	if sandbox.IsNodeFault(err) {
		return nodeFault(fmt.Errorf("the node could not start it: %w", err))
	}
	return container.End{Reason: container.FailedToStart, Detail: container.Clip(err.Error())}
}

// isResult reports whether an end is the command's own doing, so that its output is what its owner will want to read.
func isResult(end container.End) bool {
	return slices.Contains([]container.Reason{container.Exited, container.PastDeadline, container.OverMemory, container.OverDisk, container.BadOutput}, end.Reason)
}

func mayHaveFilledDisk(end container.End) bool {
	return end.Reason == container.NodeFault && end.Cause == 0
}
