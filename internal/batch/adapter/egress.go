package adapter

import (
	"context"

	"golang.org/x/sync/errgroup"
	corev1 "k8s.io/api/core/v1"
	networkingv1 "k8s.io/api/networking/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/podspec"
	"sublet.example/sublet/mono"
)

func (t *term) policiesOf(ctx context.Context, namespace string) (*networkingv1.NetworkPolicyList, error) {
	return t.api.NetworkPolicies(namespace).List(ctx, metav1.ListOptions{}) // With a resource version, a server that lags could hide a new policy.
}

// keepCheckingEgress stops the virtual Node's pods whose egress has been limited since their start, by a change of the policies or of their labels.
func (t *term) keepCheckingEgress() {
	for mono.Sleep(t.ctx, tendEvery) == nil {
		t.checkEgress()
	}
}

func (t *term) checkEgress() {
	byNamespace := map[string][]*corev1.Pod{}
	t.locked(func(mono.Time) {
		for id, p := range t.core.pods {
			if !p.stage.live() || p.lent != nil || p.stopping {
				continue
			}
			if o := t.objects[id]; o != nil {
				byNamespace[o.Namespace] = append(byNamespace[o.Namespace], o.Pod)
			}
		}
	})
	var checks errgroup.Group
	checks.SetLimit(workers)
	for namespace, pods := range byNamespace {
		checks.Go(func() error { return t.checkEgressIn(namespace, pods) })
	}
	if err := checks.Wait(); err != nil {
		t.complain("read the NetworkPolicies of running pods", err)
	}
}

func (t *term) checkEgressIn(namespace string, pods []*corev1.Pod) error {
	ctx, cancel := context.WithTimeout(t.ctx, kubeapi.CallTimeout)
	defer cancel()
	policies, err := t.policiesOf(ctx, namespace)
	if err != nil {
		return err
	}
	for _, pod := range pods {
		if why := podspec.CheckEgress(pod, policies.Items); why != nil {
			t.locked(func(now mono.Time) { t.core.forbid(now, uid(pod.UID), why.Error()) })
		}
	}
	return nil
}

// whyForbidden says for which policy a pod was stopped, if any. An earlier term's reason is not stored, so it is looked for again.
func (t *term) whyForbidden(ctx context.Context, pod *corev1.Pod, f fate) (string, error) {
	if f.forbidden != "" || f.end.Reason != container.Stopped || pod.DeletionTimestamp != nil {
		return f.forbidden, nil
	}
	policies, err := t.policiesOf(ctx, pod.Namespace)
	if err != nil {
		return "", err
	}
	if why := podspec.CheckEgress(pod, policies.Items); why != nil {
		f.forbidden = why.Error()
	}
	return f.forbidden, nil
}

// forbid has a pod stopped, if it is still live.
func (c *core) forbid(now mono.Time, id uid, why string) {
	if p := c.pods[id]; p != nil && p.stage.live() {
		p.forbidden = why
		c.review(now, p)
	}
}
