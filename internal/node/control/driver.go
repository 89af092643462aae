//go:build linux

// Package control measures, limits, pauses and kills a node's batch containers. It knows each only by a [Handle], and leaves to a
// [Driver] how its processes are made and what its end means.
//
// The agent has a [Supervisor], and the keeper a [Follower]. The two never talk: each writes what it is about to do to a container in that
// container's run folder. The keeper links this package, so it imports no network code.
package control

import "sublet.example/sublet/container"

// Driver runs one kind of container for an agent. Only the Supervisor's goroutine calls it.
type Driver interface {
	// Start admits a container, or says why it can't. It does not wait: [Instance.Run] does the work.
	Start(id container.ID, spec *container.Spec) (Instance, error)
	// Recover comes first. It returns the containers that earlier agents had not been told to forget, and clears away all else.
	Recover() ([]Instance, error)
}

// Finder is a driver's part in a keeper.
type Finder interface {
	// Find returns the containers that agents have started or forgotten since its last call. It changes none, and waits for nothing slow.
	Find() (started []*Container, forgotten []container.ID, err error)
}

// Processes is a container's processes, as its driver made or found them.
type Processes interface {
	// Spawned reports whether there are any to wait for. It is asked once, before Wait.
	Spawned() bool
	// Stop has all of them sent SIGKILL, and does not wait. It may come more than once, and after Wait has returned.
	Stop()
	// Wait returns once all of them are gone.
	Wait()
	// Launching reports whether they are still the driver's own, and not yet the command's. Any goroutine may call it.
	Launching() bool
	// CommandExited reports whether the command has ended, whatever it left running. Any goroutine may call it.
	CommandExited() bool
}

// Announcer is for Processes that must act before a kill begins.
type Announcer interface {
	// Announce comes after the kill is marked, and before any process is moved or signalled. It returns within milliseconds.
	Announce(why container.End)
}

// Instance is one container, as its driver has it in an agent. The container's goroutine calls Run, Wait, Result and Tidy, in that
// order, unless it had [Ended] already. The Supervisor's goroutine calls the rest.
type Instance interface {
	Processes
	// Control returns the container that the driver made with [New], [Adopt] or [Ended].
	Control() *Container
	// Run starts the container, unless it was recovered. It returns once the command has ended and its results are safe, and soon
	// after [Container.Doomed]. Until then the container keeps its room. A start that fails calls [Container.Kill].
	Run()
	// Notify tells a command that has begun to stop. It does not wait. After an error, the container is killed.
	Notify(why container.End) error
	// Result returns the end of a container whose processes are gone and whose memory is back. Every later agent must get the same.
	Result() container.End
	// Tidy removes all but the end and the output. It comes after the end is shown, so it may be slow.
	Tidy(end container.End)
	// Forget drops the end, which the ledger has. It does not wait, and may come while Tidy runs.
	Forget()
}
