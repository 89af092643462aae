package adapter

import (
	"context"
	"errors"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

var errRestored = errors.New("the Node's Lease has gone back, as after a restore of etcd")

// look comes before a pod is put in line, so that no pod starts behind a cordon or a restore of etcd that came before
// it was seen. Callers that wait together share one.
func (n *virtualNode) look(ctx context.Context) error {
	asked := time.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lookedAt.After(asked) {
		return nil
	}
	began := time.Now()
	node, err := n.api.Nodes().Get(ctx, n.name, metav1.GetOptions{})
	if err != nil {
		return err
	}
	lease, err := n.api.NodeLeases().Get(ctx, n.name, metav1.GetOptions{})
	if err != nil {
		return err
	}
	if err := n.checkRestore(lease); err != nil {
		return err
	}
	n.lookedAt = began
	n.locked(func(mono.Time) { n.core.paused = node.Spec.Unschedulable })
	return nil
}

// checkRestore resigns if the Lease's cursor has gone back, and must come before that is written over. The pods have
// gone back too, and the old cursor is what tells the next session to doubt them.
func (n *virtualNode) checkRestore(lease *coordinationv1.Lease) error {
	stored := parseCursor(lease.Annotations[cursorAnnotation])
	if stored == (grant.Cursor{}) && metav1.HasAnnotation(lease.ObjectMeta, sessionAnnotation) { // Not one that was just made anew.
		stored.Cluster = n.written.Cluster
	}
	if stored.Cluster != n.written.Cluster || stored.Seq >= n.written.Seq {
		return nil
	}
	n.resign(errRestored.Error(), 0)
	return errRestored
}
