// Package enrolment gives the chart's pods their certificates. A pod shows its service account's token, and gets a join token for the
// one identity that this proves. So no lasting secret is shared, and an agent can speak only for its own Node.
package enrolment

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"strings"
	"time"

	authenticationv1 "k8s.io/api/authentication/v1"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/authority"
)

const (
	// Audience is that of a pod's token, which is thus of no use against the API server.
	Audience = "sublet.example"
	// Host is a name in the server's certificate, whatever its address.
	Host = "tokens.sublet.invalid"

	joinWithin = 5 * time.Minute
	// An adapter has a new name in each pod, and each that is on record holds up a replacement of the CA.
	adapterLifetime = 14 * 24 * time.Hour

	podKey  = "authentication.kubernetes.io/pod-name"
	nodeKey = "authentication.kubernetes.io/node-name"
)

// Reviewer is a cluster's API server. See [kubeapi.Client.ReviewToken].
type Reviewer interface {
	ReviewToken(ctx context.Context, token, audience string) (authenticationv1.UserInfo, error)
}

// Tokens is the server.
type Tokens struct {
	Store     *authority.Store
	Namespace string              // Of the chart, in every cluster.
	Home      string              // The pool of the cluster that runs the brokers.
	Clusters  map[string]Reviewer // By pool.
	Log       *slog.Logger
}

var errRefused = errors.New("refused")

func (t *Tokens) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	ctx, cancel := context.WithTimeout(r.Context(), kubeapi.CallTimeout)
	defer cancel()
	query := r.URL.Query()
	request, err := t.identify(ctx, query.Get("pool"), strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer "))
	var token authority.Token
	if err == nil {
		token, err = t.Store.Invite(request, joinWithin, query.Get("authority"))
	}
	switch {
	case errors.Is(err, errRefused), errors.Is(err, kubeapi.ErrBadToken), errors.As(err, new(authority.RefusalError)):
		http.Error(w, err.Error(), http.StatusForbidden)
	case err != nil:
		http.Error(w, err.Error(), http.StatusServiceUnavailable)
	default:
		t.Log.Info("gave a join token", "identity", request.Identity)
		fmt.Fprint(w, token.Text())
	}
}

func (t *Tokens) identify(ctx context.Context, pool, proof string) (r pki.Request, err error) {
	cluster := t.Clusters[pool]
	if cluster == nil {
		return r, fmt.Errorf("%w: the control plane has no kubeconfig for the cluster of pool %q", errRefused, pool)
	}
	user, err := cluster.ReviewToken(ctx, proof, Audience)
	if err != nil {
		return r, err
	}
	pod, node := strings.Join(user.Extra[podKey], ""), strings.Join(user.Extra[nodeKey], "")
	if pool != t.Home && node != "" {
		node = lentpod.InPool(node, pool)
	}
	switch prefix := "system:serviceaccount:" + t.Namespace + ":sublet-"; {
	case user.Username == prefix+"agent":
		r.Identity = pki.Identity{Role: pki.Node, Name: node, Pools: []string{pool}}
	case user.Username == prefix+"adapter":
		r.Identity, r.Lifetime = pki.Identity{Role: pki.Scheduler, Name: pod, Pools: []string{pool}}, adapterLifetime
	case user.Username == prefix+"broker" && pool == t.Home:
		r.Identity = pki.Identity{Role: pki.Broker, Name: pod}
	}
	if r.Name == "" { // With none, a node's token would be good for any name.
		return r, fmt.Errorf("%w: this token of %s is not that of one of Sublet's pods in the namespace %s", errRefused, user.Username, t.Namespace)
	}
	return r, nil
}
