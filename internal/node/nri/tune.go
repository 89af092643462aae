//go:build linux

package nri

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/containerd/nri/pkg/api"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/driver/kubelet"
	"sublet.example/sublet/internal/node/tuning"
)

// tune gives a lent pod's container its [tuning.Tuning]. The webhook could not: it does not see the variables that the image sets.
func tune(adjust *api.ContainerAdjustment, gate *kubelet.Gate, c *api.Container) error {
	tuned, err := tuning.For(forTuning(c, gate.Request), tuning.ThisMachine(true))
	if err != nil {
		return err
	}
	for _, name := range slices.Sorted(maps.Keys(tuned.Env)) {
		adjust.AddEnv(name, tuned.Env[name])
	}
	for path, content := range tuned.Files {
		source, err := gate.File(content)
		if err != nil {
			return err
		}
		// On most machines the run folder is noexec.
		adjust.AddMount(&api.Mount{Type: "bind", Source: source, Destination: path, Options: []string{"bind", "ro", "nosuid", "nodev", "exec"}})
	}
	return nil
}

func forTuning(c *api.Container, pods grant.Resources) *tuning.Container {
	limits := c.GetLinux().GetResources()
	quota := cgroup.Quota{Time: max(0, limits.GetCpu().GetQuota().GetValue()), Period: int64(limits.GetCpu().GetPeriod().GetValue())}
	t := &tuning.Container{
		Request:  grant.Resources{CPU: pods.CPU, Memory: cmp.Or(grant.Bytes(limits.GetMemory().GetLimit().GetValue()), pods.Memory)},
		CPULimit: quota.CPU(), Env: map[string]string{},
	}
	for _, variable := range c.GetEnv() {
		name, value, _ := strings.Cut(variable, "=")
		t.Env[name] = value
	}
	// In a user namespace a mount keeps the run folder's noexec, and the preloaded library would not load.
	if slices.ContainsFunc(c.GetLinux().GetNamespaces(), func(n *api.LinuxNamespace) bool { return n.GetType() == "user" }) {
		t.Env[tuning.HugePagesVar] = "off"
	}
	return t
}
