package podspec

import (
	"fmt"
	"slices"
	"strconv"

	corev1 "k8s.io/api/core/v1"
	resourcehelper "k8s.io/component-helpers/resource"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/lentpod"
)

// Lent is what Sublet needs of a lent pod. The kubelet has the rest.
type Lent struct {
	Spec      container.Spec
	Group     string // Empty if it starts by itself.
	GroupSize int
}

// BuildLent reads a pod that has been through the webhook. Any error is an *UnsupportedError.
func BuildLent(pod *corev1.Pod) (*Lent, error) {
	var refused []string
	require := func(ok bool, path, why string) {
		if !ok {
			refused = append(refused, fmt.Sprintf("%s (%s)", path, why))
		}
	}
	sum := resourcehelper.PodRequests(pod, resourcehelper.PodResourcesOptions{})
	whole := pod.Labels[lentpod.Label] == "true" && sum.Cpu().IsZero() && sum.Memory().IsZero()
	for _, c := range slices.Concat(pod.Spec.InitContainers, pod.Spec.Containers) {
		whole = whole && HasLatch(&c)
	}
	if !whole {
		return nil, &UnsupportedError{[]string{"spec.schedulerName (leave it out, and set the label " + lentpod.Label + "=true)"}}
	}
	cpu, memory := sum[lentpod.MilliCPU], sum[lentpod.Memory]
	require(cpu.Sign() > 0 && cpu.CmpInt64(int64(apipb.MaxCPU)) <= 0, "spec.containers[*].resources.requests.cpu", "no node lends that amount")
	require(memory.Sign() > 0 && memory.CmpInt64(int64(apipb.MaxMemory-lentpod.Overhead)) <= 0, "spec.containers[*].resources.limits.memory", "no node lends that amount")
	l := &Lent{Group: pod.Labels[lentpod.GroupLabel], Spec: container.Spec{
		PodUID: string(pod.UID), Request: grant.Resources{CPU: grant.MilliCPU(cpu.Value()), Memory: grant.Bytes(memory.Value()) + lentpod.Overhead},
		Notice: min(max(0, seconds(pod.Spec.TerminationGracePeriodSeconds)), apipb.MaxNotice), Labels: map[string]string{container.KindLabel: kindOf(pod)},
	}}
	if text, set := pod.Annotations[lentpod.PriorityAnnotation]; set {
		priority, err := strconv.ParseInt(text, 10, 32)
		require(err == nil, "metadata.annotations["+lentpod.PriorityAnnotation+"]", "it must be a whole number of 32 bits")
		l.Spec.Priority = int32(priority)
	}
	if text, set := pod.Labels[lentpod.GroupSizeLabel]; set || l.Group != "" {
		l.GroupSize, _ = strconv.Atoi(text) // What is no number is out of range.
		require(l.Group != "", "metadata.labels["+lentpod.GroupLabel+"]", "it must name the group that has a size")
		require(l.GroupSize >= 1 && l.GroupSize <= lentpod.MaxGroupSize, "metadata.labels["+lentpod.GroupSizeLabel+"]", fmt.Sprint("it must be from 1 to ", lentpod.MaxGroupSize))
	}
	if len(refused) > 0 {
		return nil, &UnsupportedError{refused}
	}
	return l, nil
}

// HasLatch reports whether a container can start only through the node's plugin.
func HasLatch(c *corev1.Container) bool {
	return slices.ContainsFunc(c.VolumeMounts, func(m corev1.VolumeMount) bool { return m.MountPath == lentpod.LatchPath })
}
