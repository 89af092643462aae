//go:build linux

package linux

import (
	"fmt"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/driver/kubelet"
	"sublet.example/sublet/internal/node/host"
)

func (s Scope) pods(dir runDir) kubelet.Layout {
	return kubelet.Layout{RunDir: string(dir), Batch: s.batch(), Dying: s.dying()}
}

func (s site) pods() kubelet.Layout { return s.Scope.pods(s.dir) }

// PodIsAdmitted reports whether the node has admitted a pod, and not yet forgotten its end.
func PodIsAdmitted(runBase, uid string) bool {
	dir, err := runDirIn(runBase)
	return err == nil && kubelet.Layout{RunDir: string(dir)}.Admitted(uid)
}

// PodGate returns the gate of a lent pod. Any error is a refusal.
func PodGate(runBase, uid string) (*kubelet.Gate, error) {
	dir, _ := runDirIn(runBase) // Then there is no site either.
	s, err := dir.readSite()
	if err != nil {
		return nil, fmt.Errorf("%w: %w", kubelet.ErrNotAdmitted, err)
	}
	return s.pods().Gate(uid)
}

// PodRuns returns the runs of lent pods' containers whose results can be kept while the runtime is away.
func PodRuns(runBase string) []kubelet.Run {
	dir, _ := runDirIn(runBase) // Then there is no site either.
	s, err := dir.readSite()
	if err != nil {
		return nil
	}
	return s.pods().Running()
}

func (s site) startSlices() error {
	pids, err := PIDLimit()
	if err != nil {
		return err
	}
	return s.pods().StartSlices(pids / pidsShare)
}

func (h *Host) adoptPods() (err error) {
	h.pods, err = kubelet.Open(kubelet.Config{
		Layout: h.site.pods(), Kubernetes: h.cfg.Pods, PIDs: h.cfg.Containers.PIDs, Pool: h.cfg.Containers.Pool, Shape: h.cfg.ShapePods,
		Gated: func() bool { return NRIConnected(h.cfg.RunDir) }, MayStart: h.mayStart, BeginOutput: h.driver.BeginOutput,
		WriteOut: h.driver.WriteOutDiskOf, Log: h.cfg.Log,
	})
	if err != nil {
		return err
	}
	return h.control.Recover(h.pods)
}

func (h *Host) driverFor(spec *container.Spec) (control.Driver, error) {
	switch {
	case spec.PodUID != "":
		return h.pods, nil
	case h.cfg.InPod:
		return nil, fmt.Errorf("an agent that runs in a pod takes only pods: %w", host.ErrNotAllowed)
	}
	return h.driver, nil
}
