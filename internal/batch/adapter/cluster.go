package adapter

import (
	"context"
	"time"

	corev1 "k8s.io/api/core/v1"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/internal/kube/clusterdns"
	"sublet.example/sublet/internal/kube/podspec"
)

// serviceLife is how long an answer stands about the API server's Service, whose address never changes.
const serviceLife = 10 * time.Second

// clusterFor gathers what a kubelet would give a pod unasked.
func (t *term) clusterFor(ctx context.Context, pod *corev1.Pod) (c podspec.Cluster, err error) {
	c.Token = func(p *corev1.ServiceAccountTokenProjection) (string, error) {
		return t.api.Token(ctx, pod, p.ExpirationSeconds)
	}
	c.DNS = clusterdns.New(t.options.ClusterDNS, t.options.ClusterDomain)
	server, err := t.serverService(ctx)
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

// serverService returns the API server's Service, or one with no address if there is none.
func (t *term) serverService(ctx context.Context) (*corev1.Service, error) {
	const name = "kubernetes"
	if known, ok := t.services.Get(name); ok {
		return known.(*corev1.Service), nil
	}
	s, err := t.api.Services(metav1.NamespaceDefault).Get(ctx, name, metav1.GetOptions{})
	if apierrors.IsNotFound(err) {
		s = new(corev1.Service)
	} else if err != nil {
		return nil, err
	}
	t.services.Set(name, s, serviceLife)
	return s, nil
}
