//go:build linux

package kubelet

import (
	"time"

	"sublet.example/sublet/container"
)

// latchedEvery paces killIfLatched.
const latchedEvery = 5 * time.Second

// killIfLatched ends a pod that has lost a container for good, as when the plugin was away as that was created. The other containers
// may wait for it for ever. The gate's own files can't tell: a plugin that thaws still answers calls that the runtime has given up on.
func (i *instance) killIfLatched() {
	if _, lost := i.runsOnce(); lost != nil {
		i.failWithNoResult(lost)
	}
}

func (i *instance) runsOnce() (once bool, lost error) {
	if i.d.cfg.Kubernetes == nil {
		return false, nil
	}
	return i.d.cfg.Kubernetes.RunsOnce(i.record.UID)
}

// releasedEnd returns the end of a pod that its kubelet is done with, and that nothing killed. Only one that started has exited.
func (i *instance) releasedEnd() container.End {
	_, ran := i.sandbox()
	switch once, lost := i.runsOnce(); {
	case lost != nil:
		return container.End{Reason: container.NodeFault, Detail: container.Clip(lost.Error())}
	case ran:
		return container.End{Reason: container.Exited, Detail: "its kubelet is done with the pod, whose status has the exit codes"}
	case once:
		return container.End{Reason: container.NodeFault, Detail: "none of its containers could start, as when sublet-nri is down"}
	}
	return container.End{Reason: container.Stopped, Detail: "Kubernetes ended the pod before any of its containers had started"}
}
