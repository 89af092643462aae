package adapter

import (
	"context"
	"errors"
	"fmt"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// Only a broker can say that a session is over, and a term that is cut off from the brokers may still reach Kubernetes.
// So each term names its session on the Lease before it touches a pod, and ends when it finds any other there.

// sessionAnnotation has the form of a cursor: the cluster, and the session's number.
const sessionAnnotation = Domain + "session"

var (
	errDeposed  = errors.New("the Node's Lease names another session")
	errRestored = errors.New("the Node's Lease has gone back, as after a restore of etcd")
)

func holderOf(lease *coordinationv1.Lease) grant.Cursor {
	return parseCursor(lease.Annotations[sessionAnnotation])
}

func (t *term) holds(lease *coordinationv1.Lease) bool {
	return holderOf(lease) == grant.Cursor{Cluster: t.session.Cluster, Seq: t.session.Number}
}

// claim names this term's session on a Lease that is about to be written. A new term waits out one that names a later
// session, which nobody renews if a rollback of the ledger has undone it.
func (n *virtualNode) claim(lease *coordinationv1.Lease) error {
	holder, renewed := holderOf(lease), lease.Spec.RenewTime
	if holder.Cluster == n.session.Cluster && holder.Seq > n.session.Number && renewed != nil && time.Since(renewed.Time) < leaseSeconds*time.Second {
		return errDeposed
	}
	metav1.SetMetaDataAnnotation(&lease.ObjectMeta, sessionAnnotation, fmt.Sprintf(cursorFormat, uint64(n.session.Cluster), n.session.Number))
	return nil
}

// checkLease resigns unless the Lease is as this term left it, and must come before that is written over. If it has gone
// back, so have the pods and the versions that they are watched by, and its old cursor tells the next session what to doubt.
func (n *virtualNode) checkLease(lease *coordinationv1.Lease) (err error) {
	switch {
	case n.written == nil:
		return nil
	case !n.holds(lease):
		err = errDeposed
	case lease.Spec.RenewTime.Before(n.written.Spec.RenewTime), cursorOf(lease).Seq < cursorOf(n.written).Seq && cursorOf(lease).Cluster == cursorOf(n.written).Cluster:
		err = errRestored
	default:
		return nil
	}
	n.resign(err.Error(), 0)
	return err
}

// stillLeads comes before a pod is called lost, as every pod that a successor starts looks. The successor's claim came
// before that start, so a read after it can't miss the claim.
func (t *term) stillLeads(ctx context.Context) error {
	lease, err := t.api.NodeLeases().Get(ctx, t.name, metav1.GetOptions{})
	if err == nil && !t.holds(lease) {
		t.resign(errDeposed.Error(), 0)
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
