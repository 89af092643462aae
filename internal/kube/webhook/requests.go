package webhook

import (
	"cmp"
	"fmt"
	"math"
	"strconv"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	resourcehelper "k8s.io/component-helpers/resource"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/lentpod"
)

// defaultRequest is for a container that names neither a request nor a limit, as a framework's helpers often don't.
// A LimitRange's defaults come first.
var defaultRequest = grant.Resources{CPU: 100, Memory: 256 * grant.MiB}

// moveRequests takes a pod's CPU and memory out of the count of the services' scheduler and of the kubelet, and into resources that only
// the adapter and a ResourceQuota count.
func moveRequests(pod *corev1.Pod) error {
	spec := &pod.Spec
	var r refusals
	var whole grant.Resources
	if spec.Resources != nil {
		whole = r.wanted("spec.resources", spec.Resources)
	}
	fallback := defaultRequest
	if whole.CPU > 0 {
		fallback.CPU = 0
	}
	if whole.Memory > 0 {
		fallback.Memory = 0
	}
	for path, c := range containers(spec) {
		want := r.wanted(path+".resources", &c.Resources)
		if _, moved := c.Resources.Requests[lentpod.Memory]; moved && spec.Resources != nil { // It may carry the pod's share, which is no limit.
			setReal(&c.Resources, 0)
			setNames(&c.Resources, want)
			continue
		}
		setLent(&c.Resources, grant.Resources{CPU: cmp.Or(want.CPU, fallback.CPU), Memory: cmp.Or(want.Memory, fallback.Memory)})
	}
	if !whole.IsZero() { // A pod's own resources can't have other names, so its first container carries what the containers leave.
		running := resourcehelper.PodRequests(&corev1.Pod{Spec: corev1.PodSpec{Containers: lasting(spec)}}, resourcehelper.PodResourcesOptions{})
		first := &spec.Containers[0].Resources
		setNames(first, lentOf(first.Requests).Add(whole.Beyond(lentOf(running))))
		setReal(spec.Resources, whole.Memory)
	}
	return r.err()
}

// lasting returns the containers that run side by side: the ordinary ones, and sidecars.
func lasting(spec *corev1.PodSpec) (all []corev1.Container) {
	for _, c := range spec.InitContainers {
		if c.RestartPolicy != nil && *c.RestartPolicy == corev1.ContainerRestartPolicyAlways {
			all = append(all, c)
		}
	}
	return append(all, spec.Containers...)
}

func lentOf(list corev1.ResourceList) grant.Resources {
	cpu, memory := list[lentpod.MilliCPU], list[lentpod.Memory]
	return grant.Resources{CPU: grant.MilliCPU(cpu.Value()), Memory: grant.Bytes(memory.Value())}
}

// wanted returns what to allocate. Memory is never overcommitted, so its limit counts.
func (r *refusals) wanted(path string, of *corev1.ResourceRequirements) grant.Resources {
	cpu, memory := of.Requests.Cpu(), of.Requests.Memory()
	// The API server validates after the webhook, and would see only zeros.
	for _, name := range []corev1.ResourceName{corev1.ResourceCPU, corev1.ResourceMemory} {
		request := of.Requests[name]
		limit, limited := of.Limits[name]
		r.add(request.Sign() < 0 || limited && request.Cmp(limit) > 0, fmt.Sprint(path, ".requests.", name), "it must be from zero to the limit")
	}
	if of.Limits.Memory().Cmp(*memory) > 0 {
		memory = of.Limits.Memory()
	}
	r.add(cpu.AsApproximateFloat64() > apipb.MaxCPU.Cores(), path+".requests.cpu", "no node lends that much")
	r.add(memory.AsApproximateFloat64() > float64(apipb.MaxMemory), path+".limits.memory", "no node lends that much")
	return lentOf(of.Requests).Max(grant.Resources{CPU: grant.MilliCPU(cpu.MilliValue()), Memory: grant.Bytes(memory.Value())})
}

func setLent(of *corev1.ResourceRequirements, lent grant.Resources) {
	setReal(of, lent.Memory)
	setNames(of, lent)
}

// setReal writes zeros, because an absent request would be given the limit's value, or a LimitRange's default.
func setReal(of *corev1.ResourceRequirements, memory grant.Bytes) {
	if of.Requests == nil {
		of.Requests = corev1.ResourceList{}
	}
	if of.Limits == nil {
		of.Limits = corev1.ResourceList{}
	}
	of.Requests[corev1.ResourceCPU], of.Requests[corev1.ResourceMemory] = resource.Quantity{}, resource.Quantity{}
	if of.Limits.Memory().IsZero() && memory > 0 {
		of.Limits[corev1.ResourceMemory] = *resource.NewQuantity(int64(memory), resource.BinarySI)
	}
}

// setNames sets the limits too, since an extended resource's must equal its request.
func setNames(of *corev1.ResourceRequirements, lent grant.Resources) {
	for _, list := range []corev1.ResourceList{of.Requests, of.Limits} {
		list[lentpod.MilliCPU] = *resource.NewQuantity(int64(lent.CPU), resource.DecimalSI)
		list[lentpod.Memory] = *resource.NewQuantity(int64(lent.Memory), resource.BinarySI)
	}
}

// pinReferences replaces each use of the downward API that would read a request as zero, or miss a limit on disk, by what it would have read.
func pinReferences(pod *corev1.Pod) {
	for _, c := range containers(&pod.Spec) {
		for i, variable := range c.Env {
			if variable.ValueFrom == nil {
				continue
			}
			if value, ok := movedAt(&pod.Spec, c.Name, variable.ValueFrom.ResourceFieldRef); ok {
				c.Env[i] = corev1.EnvVar{Name: variable.Name, Value: value}
			}
		}
	}
	for _, v := range pod.Spec.Volumes {
		if v.DownwardAPI != nil {
			pinFiles(pod, v.DownwardAPI.Items)
		}
		if v.Projected == nil {
			continue
		}
		for _, source := range v.Projected.Sources {
			if source.DownwardAPI != nil {
				pinFiles(pod, source.DownwardAPI.Items)
			}
		}
	}
}

// pinFiles goes through annotations, since such a file can't have a literal value.
func pinFiles(pod *corev1.Pod, files []corev1.DownwardAPIVolumeFile) {
	for i := range files {
		if value, ok := movedAt(&pod.Spec, "", files[i].ResourceFieldRef); ok {
			key := "sublet.example/request-" + value
			metav1.SetMetaDataAnnotation(&pod.ObjectMeta, key, value)
			files[i].ResourceFieldRef, files[i].FieldRef = nil, &corev1.ObjectFieldSelector{APIVersion: "v1", FieldPath: "metadata.annotations['" + key + "']"}
		}
	}
}

// movedAt returns what a reference reads, rounded up as the kubelet does, if it names a figure that the webhook moves.
func movedAt(spec *corev1.PodSpec, own string, ref *corev1.ResourceFieldSelector) (string, bool) {
	if ref == nil {
		return "", false
	}
	for _, c := range containers(spec) {
		moved := map[string]*resource.Quantity{"requests.cpu": c.Resources.Requests.Cpu(), "requests.memory": c.Resources.Requests.Memory()}
		if limit := c.Resources.Limits.StorageEphemeral(); !limit.IsZero() { // Without one, the kubelet gives the node's.
			moved["limits.ephemeral-storage"] = limit
		}
		if figure := moved[ref.Resource]; figure != nil && c.Name == cmp.Or(ref.ContainerName, own) {
			return strconv.FormatFloat(math.Ceil(float64(figure.MilliValue())/float64(cmp.Or(ref.Divisor.MilliValue(), 1000))), 'f', 0, 64), true
		}
	}
	return "", false
}
