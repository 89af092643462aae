//go:build linux

package image

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/containerd/containerd/v2/core/remotes/docker"
	"github.com/containerd/containerd/v2/core/remotes/docker/config"
	remoteerrors "github.com/containerd/containerd/v2/core/remotes/errors"
	"github.com/containerd/errdefs"
	"github.com/distribution/reference"
	"github.com/opencontainers/go-digest"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

const (
	// maxLogins bounds the remembered pairs of an image and a login. At the bound all are forgotten.
	maxLogins = 4096

	firstPause, longestPause = time.Second, 30 * time.Second
	// retryFor bounds how long a container holds its request while its registry fails.
	retryFor = 5 * time.Minute
)

// resolver gives a login only to the registry that the image names, never to a mirror.
func (h Hosts) resolver(ctx context.Context, ref reference.Named, login *container.Login) *resolver {
	registry, _ := docker.DefaultHost(reference.Domain(ref)) // It returns no error.
	credentials := func(host string) (user, password string, err error) {
		if login == nil || host != registry {
			return "", "", nil
		}
		return login.User, login.Password, nil
	}
	hosts := config.ConfigureHosts(ctx, config.HostOptions{HostDir: config.HostDirFromRoot(string(h)), Credentials: credentials})
	return newResolver(hosts)
}

// resolve asks the registry which build a name stands for now.
func (h Hosts) resolve(ctx context.Context, ref reference.Named, login *container.Login) (digest.Digest, error) {
	if err := h.checkFor(ctx, ref); err != nil {
		return "", err
	}
	ctx, cancel := context.WithTimeout(ctx, stallAfter)
	defer cancel()
	resolver := h.resolver(ctx, ref, login)
	_, newest, err := resolver.Resolve(ctx, ref.String())
	if err != nil {
		return "", registryError{discreetError{resolver.explain(err), login}}
	}
	return newest.Digest, nil
}

// logins remembers who may have which build. It is only in memory, since a password can be guessed from its digest.
type logins struct {
	mu       sync.Mutex
	accepted map[[sha256.Size]byte]bool
}

func loginKey(ref reference.Named, build digest.Digest, login *container.Login) [sha256.Size]byte {
	if login == nil {
		login = new(container.Login)
	}
	return sha256.Sum256(fmt.Appendf(nil, "%q %q %q %q", ref, build, login.User, login.Password))
}

func (l *logins) accept(ref reference.Named, build digest.Digest, login *container.Login) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.accepted == nil || len(l.accepted) >= maxLogins {
		l.accepted = map[[sha256.Size]byte]bool{}
	}
	l.accepted[loginKey(ref, build, login)] = true
}

// check asks the registry whether a login could pull an image, unless it has said so since the node got this build.
func (l *logins) check(ctx context.Context, hosts Hosts, ref reference.Named, build digest.Digest, login *container.Login) error {
	l.mu.Lock()
	known := l.accepted[loginKey(ref, build, login)]
	l.mu.Unlock()
	if known {
		return nil
	}
	if _, err := hosts.resolve(ctx, ref, login); err != nil {
		return err
	}
	l.accept(ref, build, login)
	return nil
}

// registryError is the failure of a step that spoke to a registry.
type registryError struct{ error }

// mayPass reports whether a registry failed, as opposed to saying no. A download can break in more ways than
// the client has types for, so it is the refusals that are listed.
func mayPass(err error) bool {
	if failed, ok := errors.AsType[*downloadError](err); ok {
		return failed.MayPass
	}
	failed, ok := errors.AsType[registryError](err)
	if !ok {
		return false
	}
	err = failed.error
	if errors.Is(err, errHostDown) {
		return true
	}
	if reply, ok := errors.AsType[remoteerrors.ErrUnexpectedStatus](err); ok {
		code := reply.StatusCode
		return code >= http.StatusInternalServerError || code == http.StatusTooManyRequests || code == http.StatusRequestTimeout
	}
	if lookup, ok := errors.AsType[*net.DNSError](err); ok {
		return !lookup.IsNotFound
	}
	_, untrusted := errors.AsType[*tls.CertificateVerificationError](err)
	_, notTLS := errors.AsType[tls.RecordHeaderError](err) // A transport's form of ErrSchemeMismatch.
	return !untrusted && !notTLS && !errors.Is(err, docker.ErrInvalidAuthorization) && !errors.Is(err, http.ErrSchemeMismatch) &&
		!errdefs.IsNotFound(err) && !errdefs.IsNotImplemented(err) && !errdefs.IsInvalidArgument(err)
}

// retry paces the tries of one container. Its pauses are random, since a whole fleet meets the same outage.
type retry struct {
	pause time.Duration
	until time.Time // Zero until the first failure, however long the pull had gone well.
}

func newRetry() *retry { return &retry{pause: firstPause} }

// wait reports whether to try again.
func (r *retry) wait(ctx context.Context) bool {
	if r.until.IsZero() {
		r.until = time.Now().Add(retryFor)
	}
	if time.Now().After(r.until) {
		return false
	}
	pause := r.pause/2 + rand.N(r.pause/2)
	r.pause = min(2*r.pause, longestPause)
	return mono.Sleep(ctx, pause) == nil
}
