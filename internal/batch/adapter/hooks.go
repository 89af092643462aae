package adapter

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httputil"
	"net/netip"
	"path/filepath"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/apimachinery/pkg/util/cache"
	certutil "k8s.io/client-go/util/cert"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/internal/kube/extender"
	"sublet.example/sublet/internal/kube/podspec"
	"sublet.example/sublet/internal/kube/webhook"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

const (
	// addressAnnotation, on the Lease, is where the adapter that leads serves the extender.
	addressAnnotation = Domain + "extender"
	// addressLife is how long a standby goes by one reading of that.
	addressLife = time.Second
	// relayedHeader keeps two standbys from passing a call back and forth.
	relayedHeader = "Sublet-Relayed"
	// filterWithin bounds a relayed filter. The scheduler does nothing else meanwhile, and the leader may be frozen.
	filterWithin = 3 * time.Second
	// relistEventsAfter is the longest pause between two tries to list the events. The API server reads all of them from etcd for that.
	relistEventsAfter = 5 * time.Second
)

var (
	errNoLeader = errors.New("no adapter holds the pool just now")
	errNotBound = errors.New("it is not bound yet, as when it waits for the rest of its group")
)

// LentOptions has an adapter serve the webhook and the scheduler's extender, and so run lent pods.
type LentOptions struct {
	webhook.Webhook
	Listener  net.Listener   // Run closes it.
	Advertise netip.AddrPort // Where another adapter reaches that.
	// Certs is a folder with tls.crt, tls.key and ca.crt, which is read at each handshake. Only a caller with a certificate of
	// that CA may use the extender.
	Certs string
}

// hooks serves the API server and kube-scheduler. Either may reach any adapter, so a standby relays the scheduler's calls.
type hooks struct {
	*Adapter
	addresses *cache.Expiring
}

func (o *LentOptions) tls() (*tls.Config, error) {
	pair, err := tls.LoadX509KeyPair(filepath.Join(o.Certs, pki.CertFile), filepath.Join(o.Certs, pki.KeyFile))
	if err != nil {
		return nil, err
	}
	roots, err := certutil.NewPool(filepath.Join(o.Certs, pki.CAFile))
	if err != nil {
		return nil, err
	}
	if len(pair.Leaf.DNSNames) == 0 {
		return nil, fmt.Errorf("%s has no DNS name, by which the adapters would know each other", pki.CertFile)
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS12, Certificates: []tls.Certificate{pair},
		ClientAuth: tls.VerifyClientCertIfGiven, ClientCAs: roots, RootCAs: roots, ServerName: pair.Leaf.DNSNames[0],
	}, nil
}

func (h hooks) serve(ctx context.Context, evictions *webhook.Evictions) error {
	o := h.options.Lent
	mux := http.NewServeMux()
	mux.Handle("POST /mutate", o.Webhook)
	mux.Handle("POST /ends", webhook.Ends)
	mux.Handle("POST /evictions", evictions)
	mux.Handle("POST /probes", webhook.Probes)
	mux.Handle("/extender/", h.leaderOnly(http.StripPrefix("/extender", extender.Handler(h))))
	mux.HandleFunc("GET /healthz", func(http.ResponseWriter, *http.Request) {})
	server := &http.Server{
		Handler: mux, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: 2 * time.Minute, // Past that of Go's clients.
		TLSConfig: &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return o.tls() }},
		ErrorLog:  slog.NewLogLogger(h.options.Logger.Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ServeTLS(o.Listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve the webhook: %w", err)
	}
	return nil
}

func (h hooks) leaderOnly(local http.Handler) http.HandlerFunc {
	relay := &httputil.ReverseProxy{
		Rewrite:      func(r *httputil.ProxyRequest) { r.Out.Header.Set(relayedHeader, "1") },
		Transport:    &http.Transport{DialTLSContext: h.dial, MaxIdleConnsPerHost: maxAwaited, IdleConnTimeout: time.Minute},
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { extender.Refuse(w, errNoLeader) },
	}
	return func(w http.ResponseWriter, r *http.Request) {
		if len(r.TLS.VerifiedChains) == 0 {
			http.Error(w, "the extender needs a client certificate of the webhook's CA", http.StatusForbidden)
			return
		}
		if h.withTerm(func(mono.Time, *session.Core, *term) {}) != nil {
			local.ServeHTTP(w, r)
			return
		}
		within := filterWithin
		if r.URL.Path == "/extender/bind" {
			within += bindWithin
		}
		ctx, cancel := context.WithTimeout(r.Context(), within)
		defer cancel()
		r = r.Clone(ctx)
		r.URL.Scheme, r.URL.Host = "https", h.leader(ctx)
		if r.URL.Host == "" || r.Header.Get(relayedHeader) != "" {
			extender.Refuse(w, errNoLeader)
			return
		}
		relay.ServeHTTP(w, r)
	}
}

func (h hooks) dial(ctx context.Context, network, address string) (net.Conn, error) {
	config, err := h.options.Lent.tls()
	if err != nil {
		return nil, err
	}
	return (&tls.Dialer{NetDialer: &net.Dialer{Timeout: filterWithin}, Config: config}).DialContext(ctx, network, address)
}

// leader returns the address of the adapter that leads, or nothing if that is not known.
func (h hooks) leader(ctx context.Context) string {
	if known, ok := h.addresses.Get(addressAnnotation); ok {
		return known.(string)
	}
	lease, err := h.options.Kubernetes.NodeLeases().Get(ctx, h.name, metav1.GetOptions{})
	if err != nil {
		return ""
	}
	h.addresses.Set(addressAnnotation, lease.Annotations[addressAnnotation], addressLife)
	return lease.Annotations[addressAnnotation]
}

// withTerm runs f under the client's lock, and returns the term, unless this adapter does not lead.
func (h hooks) withTerm(f func(mono.Time, *session.Core, *term)) (t *term) {
	h.client.Do(func(now mono.Time, s *session.Core) {
		if h.term != nil && h.term.ctx.Err() == nil {
			t = h.term
			f(now, s, t)
		}
	})
	return t
}

// Choose implements [extender.Extender].
func (h hooks) Choose(_ context.Context, pod *corev1.Pod, nodes []string) (chosen []string, err error) {
	if _, err := podspec.BuildLent(pod); err != nil {
		return nil, err
	}
	err = errNoLeader
	h.withTerm(func(now mono.Time, s *session.Core, t *term) {
		var node string
		node, err = t.core.choose(now, s, uid(pod.UID), pod.Status.NominatedNodeName, nodes)
		if err == nil {
			chosen = append([]string{node}, t.core.alternatives(now, s, uid(pod.UID), nodes)...)
		}
	})
	return chosen, err
}

// Bind implements [extender.Extender].
func (h hooks) Bind(ctx context.Context, pod types.UID, node string) error {
	answer := make(chan error, 1)
	t := h.withTerm(func(now mono.Time, _ *session.Core, t *term) {
		t.core.bind(now, uid(pod), node, func(err error) { answer <- err })
	})
	if t == nil {
		return errNoLeader
	}
	ctx, cancel := context.WithTimeout(ctx, bindWithin)
	defer cancel()
	select {
	case err := <-answer:
		return err
	case <-t.ctx.Done():
		return errNoLeader
	case <-ctx.Done():
		return errNotBound
	}
}
