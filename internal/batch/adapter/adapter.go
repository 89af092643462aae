// Package adapter is `sublet kube`, which puts Kubernetes' pods on a pool's lent capacity. To Sublet it is the pool's batch
// scheduler, on the public client. A lent pod is bound to a real Node, whose kubelet runs it (lent.go). For any other, the pool
// is one virtual Node, and the adapter its kubelet.
//
// A core decides, a term acts for it during one session, and an [Adapter] goes from term to term.
package adapter

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/util/cache"
	"k8s.io/apimachinery/pkg/util/validation"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/upstream"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/webhook"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

// Domain starts the names of Sublet's labels, annotations, taints and conditions.
const Domain = "sublet.example/"

// NameOf returns a pool's schedulerName, which is also the name of its Node.
func NameOf(pool string) string {
	if pool == "default" {
		return "sublet"
	}
	return "sublet-" + pool
}

// Options sets up an Adapter.
type Options struct {
	Client      client.Options
	Kubernetes  *kubeapi.Client
	Logs        net.Listener   // Where the API server's calls for logs are answered. Run closes it.
	Advertise   netip.AddrPort // Where the API server reaches that.
	LogsTLS     LogsTLS
	Credentials *pki.Credentials // Optional. Run tells them which certificates are revoked.
	Logger      *slog.Logger     // Optional.

	ClusterDNS    []netip.Addr // Empty means what each machine's kubelet has.
	ClusterDomain string       // Empty means cluster.local.

	Lent          *LentOptions // Optional.
	NoVirtualNode bool         // Then the options for logs and DNS are not used.
}

// Adapter runs a pool's pods.
type Adapter struct {
	options Options
	name    string
	client  *client.Client
	logs    *logServer
	ctx     context.Context // Of Run.
	terms   sync.WaitGroup
	// These are apiPatience and kubeletsWord, except in tests.
	patience, kubeletsWord time.Duration

	brokers   func() *client.Brokers
	operators upstream.Operators

	term *term // Nil without a session. The client's lock guards it.
}

// New checks the options, and returns an Adapter that does nothing until Run.
func New(o Options) (a *Adapter, err error) {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.Client.Logger = o.Logger
	a = &Adapter{options: o, name: NameOf(o.Client.Pool), patience: apiPatience, kubeletsWord: kubeletsWord}
	if problems := validation.IsDNS1123Label(a.name); len(problems) > 0 {
		return nil, fmt.Errorf("pool: its Node would be %q: %s", a.name, strings.Join(problems, "; "))
	}
	if o.ClusterDomain != "" && len(o.ClusterDNS) == 0 {
		return nil, errors.New("cluster-domain: it needs --cluster-dns. Without that, a pod has the domain of its machine's kubelet")
	}
	a.options.ClusterDomain = cmp.Or(o.ClusterDomain, "cluster.local")
	if problems := validation.IsDNS1123Subdomain(a.options.ClusterDomain); len(problems) > 0 {
		return nil, fmt.Errorf("cluster-domain: %s", strings.Join(problems, "; "))
	}
	if a.client, err = client.New(o.Client, handler{a}); err != nil {
		return nil, err
	}
	a.brokers = upstream.Present(a.client, &a.options.Client, client.NewBrokers)
	a.operators = upstream.Present(a.client, &a.options.Client, client.NewOperators)
	if o.Lent != nil {
		if _, err := o.Lent.tls(); err != nil {
			return nil, fmt.Errorf("webhook-certs: %w", err)
		}
	}
	if !o.NoVirtualNode {
		a.logs, err = newLogServer(&a.options, a.name)
	}
	return a, err
}

// Run serves until ctx ends, which is no error. Containers keep running: a successor finds them.
func (a *Adapter) Run(ctx context.Context) error {
	if c := a.options.Credentials; c != nil {
		following, stop := context.WithCancel(ctx)
		defer stop()
		go upstream.FollowRevoked(following, c.NewList(), a.operators, func() { c.Uninformed.Store(false) })
	}
	if err := a.checkAccess(ctx); err != nil {
		return err
	}
	g, running := errgroup.WithContext(ctx)
	a.ctx = running
	g.Go(func() error { return a.client.Run(running) })
	if a.logs != nil {
		g.Go(func() error { return a.logs.serve(running, a.options.Logs) })
	}
	if a.options.Lent != nil {
		evictions := new(webhook.Evictions)
		g.Go(func() error { a.options.Kubernetes.FollowEvictions(running, relistEventsAfter, evictions); return nil })
		g.Go(func() error { return hooks{a, cache.NewExpiring()}.serve(running, evictions) })
	}
	err := g.Wait()
	if a.terms.Wait(); errors.Is(err, context.Cause(ctx)) {
		return nil
	}
	return err
}

// checkAccess keeps an adapter with the wrong credentials from taking the pool. An API server that is merely away
// does not stop it, because the running containers need its heartbeats. One that has just started refuses everybody
// until it has read the roles, so a refusal must last.
func (a *Adapter) checkAccess(ctx context.Context) error {
	const attempts, pause, answerWithin = 20, 250 * time.Millisecond, 2 * time.Second
	var err error
	for range attempts {
		call, cancel := context.WithTimeout(ctx, answerWithin)
		_, err = a.options.Kubernetes.NodeLeases().Get(call, a.name, metav1.GetOptions{})
		if cancel(); !apierrors.IsUnauthorized(err) && !apierrors.IsForbidden(err) {
			return nil
		}
		time.Sleep(pause)
	}
	return fmt.Errorf("the API server refuses this adapter (deploy/kubernetes has its roles): %w", err)
}

// handler is the Adapter as its client sees it.
type handler struct{ *Adapter }

func (h handler) Opened(now mono.Time, opened *api.Opened) grant.Cursor {
	t := newTerm(h.Adapter, now, opened)
	h.term = t
	h.terms.Go(t.run)
	return grant.Cursor{}
}

func (h handler) Lost(mono.Time) {
	h.options.Logger.Warn(cmp.Or(h.term.resigned, "another scheduler has taken the pool") + ", so this one is now a standby")
	h.term.end()
	h.term = nil
}

func (h handler) Changed(now mono.Time, n *session.Node) {
	if h.term != nil {
		h.term.core.changed(now, n)
	}
}

func (h handler) Answered(now mono.Time, answer *api.Answer) { h.term.core.answered(now, answer) }
func (h handler) Ended(now mono.Time, r *container.Record)   { h.term.core.ended(now, r) }

func (h handler) Ready(now mono.Time, s *session.Core) {
	if h.term.core.ready(now, s) {
		h.term.touchAll()
	}
	s.Confirm(h.term.stored)
}
