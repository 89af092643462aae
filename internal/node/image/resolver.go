//go:build linux

package image

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"sync/atomic"

	"github.com/containerd/containerd/v2/core/remotes"
	"github.com/containerd/containerd/v2/core/remotes/docker"
	remoteerrors "github.com/containerd/containerd/v2/core/remotes/errors"
)

var errHostDown = errors.New("did not answer")

// resolver serves one try, and notes whether any host failed in it. containerd's asks the mirrors and the registry in turn, and returns
// the error of just one. That may be a mirror's "not found", while the host that has the image is down.
type resolver struct {
	remotes.Resolver
	down atomic.Pointer[string]
}

func newResolver(hostsOf docker.RegistryHosts) *resolver {
	r := new(resolver)
	r.Resolver = docker.NewResolver(docker.ResolverOptions{Hosts: func(registry string) ([]docker.RegistryHost, error) {
		hosts, err := hostsOf(registry)
		for _, host := range hosts { // Each call makes new clients, which also fetch the hosts' tokens.
			host.Client.Transport = notingTransport{host.Client.Transport, &r.down}
		}
		return hosts, err
	}})
	return r
}

// explain adds errHostDown to a refusal, unless every host that was asked has answered.
func (r *resolver) explain(err error) error {
	if host := r.down.Load(); err != nil && host != nil && !mayPass(registryError{err}) {
		return fmt.Errorf("%s %w, and: %w", *host, errHostDown, err)
	}
	return err
}

type notingTransport struct {
	http.RoundTripper
	down *atomic.Pointer[string]
}

func (t notingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(request)
	outcome := err
	if err == nil {
		outcome = remoteerrors.ErrUnexpectedStatus{StatusCode: reply.StatusCode}
	}
	if mayPass(registryError{outcome}) && !errors.Is(request.Context().Err(), context.Canceled) { // One blob's refusal cancels the others.
		t.down.Store(new(request.URL.Host))
	}
	return reply, err
}
