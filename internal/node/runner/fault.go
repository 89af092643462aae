//go:build linux

package runner

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

const (
	// faultPrefix marks the text of an error as the node's fault. The launcher can pass on nothing but text.
	faultPrefix       = "the node could not start it: "
	killedFromOutside = "something other than Sublet killed it"
	// restFor is how long a node refuses work after it failed to start some. Such work is run again, and a node that
	// fails at once always has room, so it would otherwise draw the whole queue through itself.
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

// failedStart is the end of a container whose start failed with the given text.
func failedStart(failure string) container.End {
	if strings.HasPrefix(failure, faultPrefix) {
		return container.End{Reason: container.NodeFault, Detail: failure}
	}
	return container.End{Reason: container.FailedToStart, Detail: failure}
}

// rest is a pause in starts.
type rest struct{ until atomic.Int64 }

func (r *rest) note(end container.End) {
	if strings.HasPrefix(end.Detail, faultPrefix) {
		r.until.Store(int64(mono.Now().Add(restFor)))
	}
}

func (r *rest) check() error {
	if int64(mono.Now()) < r.until.Load() {
		return errResting
	}
	return nil
}
