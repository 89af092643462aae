//go:build linux

package runner

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

const (
	// faultPrefix marks the text of an error as the node's fault. The launcher can pass on nothing but text.
	faultPrefix       = "the node could not start it: "
	killedFromOutside = "something other than Sublet killed it"
	// unlaunched is in a container's error file until the launcher has done its work. Without it, the exit code of a
	// launcher that crashed, as it does with no PIDs left, would pass for the command's.
	unlaunched = faultPrefix + "the launcher died, as it does when no PIDs are left"
	// restFor is how long a node refuses images after it failed to start one.
	restFor = 5 * time.Second
)

var errResting = errors.New("a start has just failed through a fault of the node")

// NodeFault marks the failure of a start as one that the same spec would not meet on a sound node. Nil stays nil.
// Nothing may be put in front of the result's text.
func NodeFault(err error) error {
	if err == nil || strings.HasPrefix(err.Error(), faultPrefix) {
		return err
	}
	return fmt.Errorf("%s%w", faultPrefix, err)
}

// blame marks an error as the node's fault if it says that the node is short of something, or broken.
func blame(err error) error {
	for _, errno := range []unix.Errno{unix.ENOSPC, unix.EDQUOT, unix.EIO, unix.ENOMEM, unix.EAGAIN, unix.ENFILE, unix.EMFILE} {
		if errors.Is(err, errno) {
			return NodeFault(err)
		}
	}
	return err
}

// inScratch runs a step that builds on a scratch folder. If it fails and the folder has gone, as with the node's disk,
// that is the node's fault. The step may change its root, but must do nothing by path once /proc is there.
func inScratch(scratch string, step func() error) error {
	root, err := unix.Open("/", unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return NodeFault(err)
	}
	defer func() { _ = unix.Close(root) }()
	if err = step(); err != nil && unix.Faccessat(root, "./"+scratch, unix.F_OK, 0) != nil {
		return NodeFault(err)
	}
	return err
}

// nodeFault is the end of a container that its node has failed.
func nodeFault(err error) container.End {
	return container.End{Reason: container.NodeFault, Detail: container.Clip(err.Error())}
}

// failedStart is the end of a container whose start failed with the given text.
func failedStart(failure string) container.End {
	if strings.HasPrefix(failure, faultPrefix) {
		return container.End{Reason: container.NodeFault, Detail: failure}
	}
	return container.End{Reason: container.FailedToStart, Detail: failure}
}

// rest is a pause in starts.
type rest struct{ until atomic.Int64 }

func (r *rest) begin() { r.until.Store(int64(mono.Now().Add(restFor))) }

func (r *rest) check() error {
	if int64(mono.Now()) < r.until.Load() {
		return errResting
	}
	return nil
}
