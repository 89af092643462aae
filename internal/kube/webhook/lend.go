package webhook

import (
	"cmp"
	"encoding/json"
	"slices"
	"strconv"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	scheduling "k8s.io/component-helpers/scheduling/corev1"
	"k8s.io/utils/ptr"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/kube/podspec"
)

const (
	// requiredPlugins makes containerd, where its validator is on, wait out a short outage of the plugin. The latch would fail the start.
	requiredPlugins = "required-plugins.noderesource.dev"
	// probePatience is the least for which a probe must fail before the kubelet kills its container. A node may give batch almost no
	// CPU for that long, and the work then goes on.
	probePatience = 10 * time.Minute
)

// Lend makes a pod a lent one, or returns a *podspec.UnsupportedError. It can be applied again, as the API server does when a
// later webhook adds a container.
func (h Webhook) Lend(pod *corev1.Pod) error {
	spec := &pod.Spec
	if err := h.check(spec); err != nil {
		return err
	}
	if err := requirePlugin(&pod.ObjectMeta); err != nil {
		return err
	}
	metav1.SetMetaDataLabel(&pod.ObjectMeta, lentpod.Label, "true")
	if own := scheduling.PodPriority(pod); own != 0 && spec.PriorityClassName != lentpod.PriorityClass && pod.Annotations[lentpod.PriorityAnnotation] == "" {
		metav1.SetMetaDataAnnotation(&pod.ObjectMeta, lentpod.PriorityAnnotation, strconv.Itoa(int(own)))
	}
	spec.SchedulerName = lentpod.SchedulerName
	spec.PriorityClassName, spec.Priority, spec.PreemptionPolicy = lentpod.PriorityClass, new(lentpod.Priority), new(corev1.PreemptNever)
	if gate := (corev1.PodSchedulingGate{Name: lentpod.Gate}); !slices.Contains(spec.SchedulingGates, gate) {
		spec.SchedulingGates = append(spec.SchedulingGates, gate)
	}
	if !slices.ContainsFunc(spec.Volumes, func(v corev1.Volume) bool { return v.Name == lentpod.LatchVolume }) {
		spec.Volumes = append(spec.Volumes, corev1.Volume{Name: lentpod.LatchVolume, VolumeSource: corev1.VolumeSource{EmptyDir: new(corev1.EmptyDirVolumeSource)}})
	}
	for _, c := range containers(spec) {
		latch(c)
		loosen(c.LivenessProbe)
		loosen(c.StartupProbe)
	}
	notePolicies(pod)
	pinReferences(pod)
	if err := cmp.Or(moveRequests(pod), moveDiskLimits(pod)); err != nil {
		return err
	}
	_, err := podspec.BuildLent(pod)
	return err
}

// notePolicies tells the node what the runtime does not: which containers are restarted, and when.
func notePolicies(pod *corev1.Pod) {
	policyOf := func(c corev1.Container) corev1.ContainerRestartPolicy {
		return ptr.Deref(c.RestartPolicy, corev1.ContainerRestartPolicy(pod.Spec.RestartPolicy))
	}
	var untilSuccess, work []string
	for _, c := range pod.Spec.InitContainers { // It is not untilSuccess: it runs again with each new sandbox, whatever its result.
		if policyOf(c) == corev1.ContainerRestartPolicyNever {
			work = append(work, c.Name+"="+string(lentpod.Init))
		}
	}
	roles := map[corev1.ContainerRestartPolicy]lentpod.Role{
		corev1.ContainerRestartPolicyNever: lentpod.Once, corev1.ContainerRestartPolicyOnFailure: lentpod.Retried,
	}
	for _, c := range pod.Spec.Containers {
		if role, ends := roles[policyOf(c)]; ends {
			if len(c.RestartPolicyRules) > 0 {
				role = lentpod.Retried
			}
			untilSuccess, work = append(untilSuccess, c.Name), append(work, c.Name+"="+string(role))
		}
	}
	if len(untilSuccess) < len(pod.Spec.Containers) {
		work = nil
	}
	for key, list := range map[string][]string{lentpod.UntilSuccessAnnotation: untilSuccess, lentpod.WorkAnnotation: work} {
		if delete(pod.Annotations, key); list != nil {
			metav1.SetMetaDataAnnotation(&pod.ObjectMeta, key, strings.Join(list, ","))
		}
	}
}

// latchEphemeral is for `kubectl debug`.
func latchEphemeral(pod *corev1.Pod) error {
	if pod.Spec.SchedulerName != lentpod.SchedulerName { // It was labelled after its creation, and is a service.
		return nil
	}
	var r refusals
	for i := range pod.Spec.EphemeralContainers {
		c := (*corev1.Container)(&pod.Spec.EphemeralContainers[i].EphemeralContainerCommon)
		r.addContainer("spec.ephemeralContainers["+strconv.Itoa(i)+"]", c)
		latch(c)
	}
	return r.err()
}

func latch(c *corev1.Container) {
	if !podspec.HasLatch(c) {
		c.VolumeMounts = append(c.VolumeMounts, corev1.VolumeMount{Name: lentpod.LatchVolume, MountPath: lentpod.LatchPath})
	}
}

func loosen(probe *corev1.Probe) {
	if probe == nil {
		return
	}
	const defaultPeriod = 10
	period := time.Duration(max(1, cmp.Or(probe.PeriodSeconds, defaultPeriod))) * time.Second
	probe.FailureThreshold = max(probe.FailureThreshold, int32((probePatience+period-1)/period))
}

func requirePlugin(meta *metav1.ObjectMeta) error {
	var plugins []string
	if err := yaml.Unmarshal([]byte(meta.Annotations[requiredPlugins]), &plugins); err != nil {
		return &podspec.UnsupportedError{Fields: []string{"metadata.annotations[" + requiredPlugins + "] (it must be a list of names)"}}
	}
	if slices.Contains(plugins, lentpod.Plugin) {
		return nil
	}
	text, err := json.Marshal(append(plugins, lentpod.Plugin))
	metav1.SetMetaDataAnnotation(meta, requiredPlugins, string(text))
	return err
}
