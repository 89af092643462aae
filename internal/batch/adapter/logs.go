package adapter

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"net"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	authorizationv1 "k8s.io/api/authorization/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/client-go/rest"
	certutil "k8s.io/client-go/util/cert"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/kube/kubeapi"
)

const (
	// maxReaders bounds the calls for logs that are under way.
	maxReaders = 256
	// logPatience is how long a reply that has begun waits for its node or the brokers to come back.
	logPatience = time.Minute
	// remarksWithin is how long an adapter that stops waits for its replies to say that they are not whole.
	remarksWithin = 3 * time.Second
)

var errStopping = errors.New("the adapter is stopping")

// LogsTLS is how the adapter and the API server know each other. The zero value does as a default kubelet does.
type LogsTLS struct {
	Certificate *tls.Certificate // Nil means a self-signed one.
	ClientCAs   *x509.CertPool   // Nil means the CA of the API server's own certificate.
}

// logServer is the part of the kubelet's API that is behind `kubectl logs`. Like the kubelet, it takes a caller's name
// from its certificate, and asks the cluster whether it may use the Node's proxy.
type logServer struct {
	api     *kubeapi.Client
	node    string
	brokers *client.Brokers
	tls     *tls.Config
	log     *slog.Logger
	readers chan struct{}
}

func newLogServer(o *Options, node string) (*logServer, error) {
	config := &tls.Config{MinVersion: tls.VersionTLS12, ClientAuth: tls.RequireAndVerifyClientCert, ClientCAs: o.LogsTLS.ClientCAs}
	if config.ClientCAs == nil {
		cluster := rest.CopyConfig(o.Kubernetes.Config)
		config.ClientCAs = x509.NewCertPool()
		if rest.LoadTLSFiles(cluster) != nil || !config.ClientCAs.AppendCertsFromPEM(cluster.CAData) {
			return nil, errors.New("client-ca: it is required, as the kubeconfig has no certificate authority")
		}
	}
	pair := o.LogsTLS.Certificate
	if pair == nil {
		cert, key, err := certutil.GenerateSelfSignedCertKey(o.Advertise.Addr().String(), nil, nil)
		if err != nil {
			return nil, err
		}
		pair = new(tls.Certificate)
		if *pair, err = tls.X509KeyPair(cert, key); err != nil {
			return nil, err
		}
	}
	config.Certificates = []tls.Certificate{*pair}
	return &logServer{
		api: o.Kubernetes, node: node, brokers: client.NewBrokers(o.Client.Brokers, o.Client.TLS, o.Client.Dial), tls: config,
		log: o.Logger, readers: make(chan struct{}, maxReaders),
	}, nil
}

func (s *logServer) serve(ctx context.Context, listener net.Listener) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /containerLogs/{namespace}/{pod}/{container}", s.containerLogs)
	mux.HandleFunc("/", func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, "a pod on Sublet has logs, but no exec, attach, port-forward or metrics", http.StatusNotImplemented)
	})
	calls, endCalls := context.WithCancelCause(context.WithoutCancel(ctx))
	defer endCalls(nil)
	server := &http.Server{
		BaseContext: func(net.Listener) context.Context { return calls },
		Handler:     mux, TLSConfig: s.tls, ReadHeaderTimeout: 5 * time.Second, IdleTimeout: time.Minute,
		ErrorLog: slog.NewLogLogger(s.log.Handler(), slog.LevelDebug),
	}
	defer server.Close()
	failed := make(chan error, 1)
	go func() { failed <- server.ServeTLS(listener, "", "") }()
	select {
	case err := <-failed:
		return fmt.Errorf("serve logs: %w", err)
	case <-ctx.Done():
	}
	endCalls(errStopping)
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), remarksWithin)
	defer cancel()
	_ = server.Shutdown(last) // A reader that takes nothing for so long can't be told.
	return nil
}

func (s *logServer) containerLogs(w http.ResponseWriter, r *http.Request) {
	select {
	case s.readers <- struct{}{}:
		defer func() { <-s.readers }()
	default:
		http.Error(w, fmt.Sprintf("%d logs are being read already", maxReaders), http.StatusTooManyRequests)
		return
	}
	if err := s.authorize(r); err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	out := &logWriter{w: w}
	w.Header().Set("Content-Type", "text/plain")
	w.Header().Set("X-Content-Type-Options", "nosniff")
	switch err := s.copy(r, out); {
	case err == nil || errors.Is(err, errEnough):
	case !out.began: // The API server passes on the text of this code, and of few others.
		http.Error(w, err.Error(), http.StatusBadRequest)
	default:
		panic(http.ErrAbortHandler) // Only a caller that comes here directly sees this.
	}
}

func (s *logServer) authorize(r *http.Request) error {
	ctx, cancel := context.WithTimeout(r.Context(), kubeapi.CallTimeout)
	defer cancel()
	caller := r.TLS.PeerCertificates[0].Subject
	allowed, err := s.api.Allows(ctx, authorizationv1.SubjectAccessReviewSpec{
		User: caller.CommonName, Groups: caller.Organization,
		ResourceAttributes: &authorizationv1.ResourceAttributes{Verb: "get", Resource: "nodes", Subresource: "proxy", Name: s.node},
	})
	if err == nil && !allowed {
		err = fmt.Errorf("%q may not get nodes/proxy of %s", caller.CommonName, s.node)
	}
	return err
}

func (s *logServer) copy(r *http.Request, out *logWriter) error {
	query, err := parseLogQuery(r.URL.Query())
	if err != nil {
		return err
	}
	logs, ended, err := s.logsOf(r.Context(), r.PathValue("namespace"), r.PathValue("pod"))
	if err != nil {
		return err
	}
	return sendLog(r.Context(), logs, ended, query, out, logPatience)
}

func (s *logServer) logsOf(ctx context.Context, namespace, name string) (_ *client.Logs, ended bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, kubeapi.CallTimeout)
	defer cancel()
	pod, err := s.api.Pods(namespace).Get(ctx, name, metav1.GetOptions{})
	if err != nil {
		return nil, false, err
	}
	for _, status := range pod.Status.ContainerStatuses {
		id := container.ID(strings.TrimPrefix(status.ContainerID, runtimePrefix))
		if owner, ok := podOf(id); ok && owner == uid(pod.UID) {
			return &client.Logs{Brokers: s.brokers, ID: id, Node: nodeOf(pod)}, kubeapi.Finished(pod), nil
		}
	}
	if kubeapi.Finished(pod) {
		return nil, false, fmt.Errorf("pod %q has no output: %s", name, pod.Status.Message)
	}
	return nil, false, fmt.Errorf("pod %q is waiting to start", name)
}

type logQuery struct {
	follow      bool
	tail, limit int64
}

func parseLogQuery(values url.Values) (q logQuery, err error) {
	q = logQuery{tail: -1, limit: math.MaxInt64}
	for key := range values {
		switch value := values.Get(key); {
		case key == "follow":
			q.follow, err = strconv.ParseBool(value)
		case key == "tailLines":
			q.tail, err = strconv.ParseInt(value, 10, 64)
		case key == "limitBytes":
			q.limit, err = strconv.ParseInt(value, 10, 64)
		case key != "stream" || value != "All":
			err = errors.New("a pod on Sublet runs once, and its output is one stream with no times")
		}
		if err != nil {
			return q, fmt.Errorf("%s: %w", key, err)
		}
	}
	return q, nil
}
