package adapter

import (
	"context"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/internal/kube/podspec"
)

// serviceLife is how long an answer stands about the Services of the API server and of DNS, whose addresses never change.
const serviceLife = 10 * time.Second

// clusterFor gathers what a kubelet would give a pod unasked.
func (t *term) clusterFor(ctx context.Context, pod *corev1.Pod) (c podspec.Cluster, err error) {
	c.Token = func(p *corev1.ServiceAccountTokenProjection) (string, error) {
		return t.api.Token(ctx, pod, p.ExpirationSeconds)
	}
	if c.Nameservers, err = t.nameservers(ctx); err != nil {
		return c, err
	}
	c.Domain = t.options.ClusterDomain
	server, err := t.fixedService(ctx, metav1.NamespaceDefault, "kubernetes")
	if err != nil {
		return c, err
	}
	if c.Services = []corev1.Service{*server}; podspec.LinksServices(pod) {
		own, err := t.api.Services(pod.Namespace).List(ctx, metav1.ListOptions{ResourceVersion: "0"}) // From the server's cache.
		if err != nil {
			return c, err
		}
		c.Services = append(c.Services, own.Items...)
	}
	return c, nil
}

func (t *term) nameservers(ctx context.Context) (all []string, _ error) {
	for _, address := range t.options.ClusterDNS {
		all = append(all, address.String())
	}
	if len(all) > 0 {
		return all, nil
	}
	dns, err := t.fixedService(ctx, metav1.NamespaceSystem, "kube-dns")
	if err != nil {
		return nil, err
	}
	if ip := dns.Spec.ClusterIP; ip != "" && ip != corev1.ClusterIPNone {
		return []string{ip}, nil
	}
	t.noDNS.Do(func() {
		t.options.Logger.Warn("the cluster has no Service kube-system/kube-dns, and cluster-dns is not set, so pods get their machines' resolvers")
	})
	return nil, nil
}

// fixedService returns one with no address if there is none.
func (t *term) fixedService(ctx context.Context, namespace, name string) (*corev1.Service, error) {
	if known, ok := t.services.Get(name); ok {
		return known.(*corev1.Service), nil
	}
	s, err := t.api.Services(namespace).Get(ctx, name, metav1.GetOptions{})
	if apierrors.IsNotFound(err) {
		s = new(corev1.Service)
	} else if err != nil {
		return nil, err
	}
	t.services.Set(name, s, serviceLife)
	return s, nil
}
