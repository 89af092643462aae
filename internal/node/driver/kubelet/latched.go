//go:build linux

package kubelet

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/proc"
)

// latchedEvery paces killIfLatched.
const latchedEvery = 5 * time.Second

// killIfLatched ends a pod that has lost a container for good. The API server holds back the kubelet's word of that, and the other
// containers may wait for it for ever.
func (i *instance) killIfLatched() {
	if err := i.latched(); err != nil {
		i.fail(container.NodeFault, err)
	}
}

// latched names a container that will never run, because the plugin was away as it was created. The runtime tells no plugin of
// containers that have exited, but it has made this one's log.
func (i *instance) latched() error {
	sandbox, _ := i.sandbox()
	if sandbox.LogDir == "" {
		return nil
	}
	for _, name := range i.neverRestarted() {
		_, err := os.Stat(filepath.Join(proc.HostRoot, sandbox.LogDir, name, "0.log"))
		if err == nil && !slices.ContainsFunc(i.containers(), func(c runtimeContainer) bool { return c.Name == name }) {
			return fmt.Errorf("its container %s could not start, since sublet-nri was down", name)
		}
	}
	return nil
}

func (i *instance) neverRestarted() []string {
	if i.d.cfg.Kubernetes == nil {
		return nil
	}
	return i.d.cfg.Kubernetes.NeverRestarted(i.record.UID)
}

// releasedEnd returns the end of a pod that its kubelet is done with, and that nothing killed. Only one that started has exited.
func (i *instance) releasedEnd() container.End {
	_, ran := i.sandbox()
	switch err := i.latched(); {
	case err != nil:
		return container.End{Reason: container.NodeFault, Detail: err.Error()}
	case ran:
		return container.End{Reason: container.Exited, Detail: "its kubelet is done with the pod, whose status has the exit codes"}
	case len(i.neverRestarted()) > 0:
		return container.End{Reason: container.NodeFault, Detail: "none of its containers could start, as when sublet-nri is down"}
	}
	return container.End{Reason: container.Stopped, Detail: "Kubernetes ended the pod before any of its containers had started"}
}
