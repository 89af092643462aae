package kubecmd

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"path/filepath"

	"golang.org/x/sync/errgroup"
	certutil "k8s.io/client-go/util/cert"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/base/metrics"
	"sublet.example/sublet/internal/batch/adapter"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/webhook"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
)

type kubeCmd struct {
	Run    kubeRunCmd    `cmd:"" default:"withargs" help:"Run Kubernetes pods on a pool, as its batch scheduler. It is what 'sublet kube' does."`
	Tokens kubeTokensCmd `cmd:"" help:"Give join tokens to the Helm chart's pods, by their service accounts."`
	Enrol  kubeEnrolCmd  `cmd:"" help:"Get an identity for one of those pods."`
	Remove kubeRemoveCmd `cmd:"" help:"Delete the webhook and every lent pod, as 'helm uninstall' does first."`
}

type apiServer struct {
	Kubeconfig string `placeholder:"FILE" help:"How to reach the API server (default: as the pod that this runs in)."`
}

func (s apiServer) connect() (*kubeapi.Client, error) {
	api, err := kubeapi.New(s.Kubeconfig)
	if err != nil {
		return nil, fmt.Errorf("--kubeconfig: %w", err)
	}
	return api, nil
}

type kubeRunCmd struct {
	config.Cluster
	apiServer

	Pool    string `default:"default" help:"The pool to schedule. Its pods have schedulerName sublet-POOL, or sublet for the default pool."`
	Standby bool   `help:"Wait until the pool's scheduler is dead, then take over."`
	Metrics string `default:"127.0.0.1:7439" placeholder:"HOST:PORT" help:"Where to serve /metrics and /healthz; off loopback, to viewers over TLS (default: ${default})."`

	WebhookCerts   string   `group:"Lent pods" placeholder:"DIR" help:"Run lent pods, and serve their webhook and their scheduler's extender with this folder's tls.crt and tls.key. The scheduler needs a certificate of its ca.crt."`
	WebhookListen  string   `group:"Lent pods" default:":7431" placeholder:"HOST:PORT" help:"Where to serve those (default: ${default})."`
	RuntimeClasses []string `group:"Lent pods" placeholder:"NAME" help:"The RuntimeClasses that a lent pod may name. Each must run on runc, and have no overhead."`
	NoVirtualNode  bool     `group:"Lent pods" help:"Run only lent pods."`

	ClusterDNS    []netip.Addr `group:"Pods" name:"cluster-dns" placeholder:"IP" help:"The nameservers of pods with dnsPolicy ClusterFirst (default: those of their machine's kubelet)."`
	ClusterDomain string       `group:"Pods" placeholder:"NAME" help:"With --cluster-dns, the domain that those pods search (default: cluster.local)."`

	Listen    string     `group:"Logs" default:":7430" placeholder:"HOST:PORT" help:"Where to answer the API server's calls for logs (default: ${default})."`
	Advertise netip.Addr `group:"Logs" placeholder:"IP" help:"Where the API server and other adapters reach this one (default: the host that it listens on)."`
	ClientCA  string     `group:"Logs" name:"client-ca" placeholder:"FILE" help:"The CA of the API server's --kubelet-client-certificate (default: the cluster's CA)."`
	LogsCerts string     `group:"Logs" placeholder:"DIR" help:"A folder with tls.crt and tls.key to serve logs with (default: self-signed, like a kubelet's)."`
}

func (c *kubeRunCmd) Run(ctx context.Context, log *slog.Logger) error {
	kubeapi.LogTo(log)
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	options, err := c.options(credentials)
	if err != nil {
		return badInput(err)
	}
	options.Logger = log
	local, err := metrics.Listen(c.Metrics, credentials)
	if err != nil {
		return badInput(fmt.Errorf("--metrics: %w", err))
	}
	a, err := adapter.New(options)
	if err != nil {
		return badInput(fmt.Errorf("--%w", err))
	}
	log.Info("adapter started", "pool", c.Pool, "standby", c.Standby, "logs", options.Advertise, "metrics", local.Addr())
	g, ctx := errgroup.WithContext(ctx)
	g.Go(func() error { return a.Run(ctx) })
	g.Go(func() error { return metrics.Serve(ctx, local, nil, a, metrics.Certificate(credentials)) })
	go authority.KeepFresh(ctx, credentials, log)
	return g.Wait()
}

// options checks the flags, and opens the port for logs.
func (c *kubeRunCmd) options(credentials *pki.Credentials) (o adapter.Options, err error) {
	if id := credentials.Identity(); !id.HasPool(c.Pool) {
		return o, fmt.Errorf("--certs: %v is not a scheduler of pool %s", id, c.Pool)
	}
	o.Client = client.Options{Pool: c.Pool, Brokers: c.Brokers, TLS: credentials.ClientTLS(), Standby: c.Standby}
	o.Credentials = credentials
	credentials.Uninformed.Store(true)
	o.ClusterDNS, o.ClusterDomain = c.ClusterDNS, c.ClusterDomain
	if o.Kubernetes, err = c.connect(); err != nil {
		return o, err
	}
	if c.WebhookCerts != "" {
		o.Lent = &adapter.LentOptions{Certs: c.WebhookCerts, Webhook: webhook.Webhook{RuntimeClasses: c.RuntimeClasses}}
		if o.Lent.Listener, o.Lent.Advertise, err = c.listen("--webhook-listen", c.WebhookListen); err != nil {
			return o, err
		}
	}
	o.NoVirtualNode = c.NoVirtualNode
	switch {
	case c.NoVirtualNode && o.Lent == nil:
		return o, errors.New("--no-virtual-node: without --webhook-certs, there would be no pods to run")
	case c.NoVirtualNode:
		return o, nil
	}
	if o.LogsTLS, err = c.logsTLS(); err != nil {
		return o, err
	}
	o.Logs, o.Advertise, err = c.listen("--listen", c.Listen)
	return o, err
}

// listen opens a port, and returns it with the address at which others reach it.
func (c *kubeRunCmd) listen(flag, address string) (net.Listener, netip.AddrPort, error) {
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, netip.AddrPort{}, fmt.Errorf("%s: %w", flag, err)
	}
	reached := listener.Addr().(*net.TCPAddr).AddrPort()
	if c.Advertise.IsValid() {
		reached = netip.AddrPortFrom(c.Advertise, reached.Port())
	}
	if reached.Addr().IsUnspecified() {
		err = errors.New("--advertise: give the address at which the API server reaches this machine")
	}
	return listener, reached, err
}

func (c *kubeRunCmd) logsTLS() (t adapter.LogsTLS, err error) {
	if c.ClientCA != "" {
		if t.ClientCAs, err = certutil.NewPool(c.ClientCA); err != nil {
			return t, fmt.Errorf("--client-ca: %w", err)
		}
	}
	if c.LogsCerts != "" {
		pair, err := tls.LoadX509KeyPair(filepath.Join(c.LogsCerts, pki.CertFile), filepath.Join(c.LogsCerts, pki.KeyFile))
		if err != nil {
			return t, fmt.Errorf("--logs-certs: %w", err)
		}
		t.Certificate = &pair
	}
	return t, nil
}
