package adapter

import (
	"context"
	"errors"
	"fmt"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/mono"
)

// Only a broker can say that a session is over, and a term that is cut off from the brokers may still reach Kubernetes.
// So each term names its session on the Lease before it touches a pod, and ends when it finds a later one there.

// sessionAnnotation has the form of a cursor: the cluster, and the session's number.
const sessionAnnotation = Domain + "session"

var errDeposed = errors.New("the Node's Lease names a later session")

func (t *term) deposedBy(lease *coordinationv1.Lease) bool {
	holder := parseCursor(lease.Annotations[sessionAnnotation])
	return holder.Cluster == t.session.Cluster && holder.Seq > t.session.Number
}

// claim names this term's session on a Lease that is about to be written. A new term waits out one that names a later
// session, which nobody renews if a rollback of the ledger has undone it.
func (n *virtualNode) claim(lease *coordinationv1.Lease) error {
	switch renewed := lease.Spec.RenewTime; {
	case !n.deposedBy(lease):
	case n.claimed:
		n.stepDown()
		return errDeposed
	case renewed != nil && time.Since(renewed.Time) < leaseSeconds*time.Second:
		return errDeposed
	}
	metav1.SetMetaDataAnnotation(&lease.ObjectMeta, sessionAnnotation, fmt.Sprintf(cursorFormat, uint64(n.session.Cluster), n.session.Number))
	return nil
}

// stillLeads comes before a pod is called lost, as every pod that a successor starts looks. The successor's claim came
// before that start, so a read after it can't miss the claim.
func (t *term) stillLeads(ctx context.Context) error {
	lease, err := t.api.NodeLeases().Get(ctx, t.name, metav1.GetOptions{})
	if err == nil && t.deposedBy(lease) {
		t.stepDown()
		return errDeposed
	}
	return err
}

// resign ends the session too, so that a new one begins: a standby's, or else this adapter's after the pause.
func (t *term) resign(why string, pause time.Duration) {
	t.client.Do(func(now mono.Time, s *session.Core) {
		t.resigned = why
		s.Resign(now, t.session, pause)
	})
	t.end()
}

func (t *term) stepDown() {
	t.options.Logger.Warn("another adapter has taken the pool, so this one leaves the pods alone")
	t.end()
}
