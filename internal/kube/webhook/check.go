package webhook

import (
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	corev1 "k8s.io/api/core/v1"

	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/kube/podspec"
)

const escapes = "it could leave batch's limits"

// confined are the capabilities that reach no further than the pod's own namespaces and cgroup: those of the baseline Pod Security
// Standard, and four that meshes, debuggers and databases add.
var confined = []string{
	"AUDIT_WRITE", "CHOWN", "DAC_OVERRIDE", "FOWNER", "FSETID", "KILL", "MKNOD", "NET_BIND_SERVICE", "SETFCAP", "SETGID", "SETPCAP", "SETUID", "SYS_CHROOT",
	"IPC_LOCK", "NET_ADMIN", "NET_RAW", "SYS_PTRACE",
}

// refusals gathers the fields that can't be honoured.
type refusals []string

func (r *refusals) add(refused bool, path, why string) {
	if refused {
		*r = append(*r, fmt.Sprintf("%s (%s)", path, why))
	}
}

func (r *refusals) err() error {
	if len(*r) == 0 {
		return nil
	}
	return &podspec.UnsupportedError{Fields: *r}
}

// containers gives a pod's init containers and then its others, each with its path.
func containers(spec *corev1.PodSpec) iter.Seq2[string, *corev1.Container] {
	return func(yield func(string, *corev1.Container) bool) {
		for i := range spec.InitContainers {
			if !yield(fmt.Sprintf("spec.initContainers[%d]", i), &spec.InitContainers[i]) {
				return
			}
		}
		for i := range spec.Containers {
			if !yield(fmt.Sprintf("spec.containers[%d]", i), &spec.Containers[i]) {
				return
			}
		}
	}
}

// check refuses whatever would let a pod get around its admission, or keep something from a service for longer than a kill takes.
func (h Webhook) check(spec *corev1.PodSpec) error {
	var r refusals
	r.add(spec.NodeName != "", "spec.nodeName", "Sublet must choose the node; use a nodeSelector")
	r.add(!slices.Contains([]string{"", corev1.DefaultSchedulerName, lentpod.SchedulerName}, spec.SchedulerName),
		"spec.schedulerName", "another scheduler would bind it with no room")
	r.add(spec.HostPID, "spec.hostPID", escapes)
	r.add(spec.HostIPC, "spec.hostIPC", "its shared memory would outlive a kill")
	r.add(spec.HostNetwork, "spec.hostNetwork", "it could hold a service's port")
	r.add(spec.OS != nil && spec.OS.Name != corev1.Linux, "spec.os.name", "only Linux nodes lend")
	r.add(spec.RuntimeClassName != nil && !slices.Contains(h.RuntimeClasses, *spec.RuntimeClassName),
		"spec.runtimeClassName", "it is not among the adapter's runtime-classes")
	r.add(len(spec.Overhead) > 0, "spec.overhead", "it would count against services")
	r.add(len(spec.ResourceClaims) > 0, "spec.resourceClaims", "no service could preempt it for the device, and two schedulers could give one device away twice")
	if spec.Resources != nil {
		r.addResources("spec.resources", spec.Resources)
	}
	for i, v := range spec.Volumes {
		r.add(v.HostPath != nil, fmt.Sprintf("spec.volumes[%d].hostPath", i), escapes)
		r.add(v.Name == lentpod.LatchVolume && v.EmptyDir == nil, fmt.Sprintf("spec.volumes[%d].name", i), "Sublet uses that name")
	}
	for path, c := range containers(spec) {
		r.addContainer(path, c)
	}
	return r.err()
}

func (r *refusals) addContainer(path string, c *corev1.Container) {
	r.addResources(path+".resources", &c.Resources)
	for i, port := range c.Ports {
		r.add(port.HostPort != 0, fmt.Sprintf("%s.ports[%d].hostPort", path, i), "a service may need it")
	}
	security := c.SecurityContext
	if security == nil {
		return
	}
	r.add(security.Privileged != nil && *security.Privileged, path+".securityContext.privileged", escapes)
	if security.Capabilities != nil {
		for i, name := range security.Capabilities.Add { // A runtime takes them in either case, and CRI-O with the prefix too.
			plain := strings.TrimPrefix(strings.ToUpper(string(name)), "CAP_")
			r.add(!slices.Contains(confined, plain), fmt.Sprintf("%s.securityContext.capabilities.add[%d]", path, i), escapes)
		}
	}
}

// addResources looks only at limits, since the API server wants one beside each request for huge pages.
func (r *refusals) addResources(path string, resources *corev1.ResourceRequirements) {
	for _, name := range slices.Sorted(maps.Keys(resources.Limits)) {
		r.add(strings.HasPrefix(string(name), corev1.ResourceHugePagesPrefix), path+".limits."+string(name), "reserved huge pages are not lent")
	}
}
