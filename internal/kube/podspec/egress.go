package podspec

import (
	"slices"

	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/labels"
)

// CheckEgress returns an *UnsupportedError if one of its namespace's policies limits where a pod may connect. Its
// connections would come from its machine, to which no policy applies. Kubernetes exempts a pod that has hostNetwork.
func CheckEgress(pod *corev1.Pod, policies []networkingv1.NetworkPolicy) error {
	if pod.Spec.HostNetwork {
		return nil
	}
	var by []string
	for i := range policies {
		spec := &policies[i].Spec
		selector, err := metav1.LabelSelectorAsSelector(&spec.PodSelector)
		if !slices.Contains(spec.PolicyTypes, networkingv1.PolicyTypeEgress) || err == nil && !selector.Matches(labels.Set(pod.Labels)) {
			continue
		}
		if slices.ContainsFunc(spec.Egress, func(r networkingv1.NetworkPolicyEgressRule) bool { return len(r.To)+len(r.Ports) == 0 }) {
			return nil // Policies add up, and this one allows everything.
		}
		by = append(by, "the NetworkPolicy "+policies[i].Name+" (it limits this pod's egress)")
	}
	if len(by) > 0 {
		return &UnsupportedError{by}
	}
	return nil
}
