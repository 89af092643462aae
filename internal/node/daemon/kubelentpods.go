//go:build linux

package daemon

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"strings"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	poddriver "sublet.example/sublet/internal/node/driver/kubelet"
	"sublet.example/sublet/internal/node/kubelet"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/shaper"
)

// batchSlice takes the place of the default --cgroup-name under the systemd cgroup driver. sublet.slice is the agent's own, and any
// sublet-*.slice would lie inside that.
const defaultBatchName, batchSlice = "sublet", "lent" + poddriver.SliceSuffix

// chartsCerts, in the state folder, is where the Helm chart keeps a node's certificate.
const chartsCerts = "certs"

// batchName returns that of batch's cgroup in a parent.
func (s *Settings) batchName(parent cgroup.Group) string {
	if s.LentPods && s.CgroupName == defaultBatchName {
		if systemd, _ := kubelet.UsesSystemd(parent); systemd { // checkLentPods reports an error.
			return batchSlice
		}
	}
	return s.CgroupName
}

// checkLentPods says why the node can't do as --lent-pods and --in-pod ask.
func (s *Settings) checkLentPods(scope linux.Scope) error {
	switch {
	case s.InPod && !s.LentPods:
		return errors.New("--in-pod needs --lent-pods, or nothing could run")
	case !s.LentPods:
		return nil
	case s.Kubeconfig == "" && !s.InPod:
		return errors.New("--lent-pods needs --kubeconfig")
	case len(s.withZone(s.Labels)) >= apipb.MaxLabels:
		return fmt.Errorf("--lent-pods needs fewer than %d --labels", apipb.MaxLabels)
	case s.CgroupParent != "/":
		return errors.New("--lent-pods needs the whole machine, and so the default --cgroup-parent")
	case !scope.Parent.V2:
		return errors.New("--lent-pods needs cgroup v2: on v1, batch's CPU can't be lowered under a pod's own limit")
	}
	systemd, err := kubelet.UsesSystemd(scope.Parent)
	stem, sliced := strings.CutSuffix(scope.Name, poddriver.SliceSuffix)
	switch {
	case err != nil:
		return fmt.Errorf("--lent-pods: %w", err)
	case systemd && (!sliced || strings.Contains(stem, "-") || stem == defaultBatchName):
		return errors.New("--cgroup-name: the kubelet's cgroup driver is systemd, so batch must be a slice of its own with no hyphen, such as " + batchSlice)
	case !systemd && sliced:
		return errors.New("--cgroup-name: the kubelet's cgroup driver is cgroupfs, so batch can't be a slice")
	}
	return nil
}

// joinKubelet sets a node up beside its machine's pods, and has it admit lent ones if it is to. It returns the node's labels.
func (s *Settings) joinKubelet(ctx context.Context, cfg *linux.Config, v *survey, log *slog.Logger) (map[string]string, error) {
	s.besidePods(&cfg.Containers, v.kubelet)
	if err := s.checkLentPods(v.scope); err != nil {
		return nil, SettingError{err}
	} else if !s.LentPods {
		return s.Labels, nil
	}
	cfg.Pods, cfg.InPod, cfg.StateFiles = v.kubelet, s.InPod, append([]string{chartsCerts}, stateFiles...)
	cfg.ShapePods = shaper.Run
	labels, err := s.podLabels(v.scope)
	if err != nil { // It runs on, so that the pods that it has can finish.
		log.Error("this node takes no new lent pods", "cause", err)
	}
	if s.InPod {
		return labels, linux.AwaitOtherAgent(ctx, cfg.StateDir)
	}
	return labels, nil
}

var errCgroupfs = errors.New("the kubelet's cgroup driver is cgroupfs, with which a restart of containerd can lose a pod's result; use systemd")

// podLabels returns the labels of a node that has passed checkLentPods. They invite pods unless the error says why not.
func (s *Settings) podLabels(scope linux.Scope) (map[string]string, error) {
	if !strings.HasSuffix(scope.Name, poddriver.SliceSuffix) {
		return s.Labels, errCgroupfs
	}
	labels := map[string]string{}
	maps.Copy(labels, s.Labels)
	if labels[grant.PodsLabel] = grant.PodsToo; s.InPod {
		labels[grant.PodsLabel] = grant.PodsOnly
	}
	return labels, nil
}
