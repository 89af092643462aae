package adapter

import (
	"context"
	"time"

	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/mono"
)

// look comes before a pod is put in line, or a lent one is bound, so that no pod starts behind a cordon or a restore of etcd that came before
// it was seen. Callers that wait together share one.
func (n *virtualNode) look(ctx context.Context) error {
	asked := time.Now()
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lookedAt.After(asked) {
		return nil
	}
	began := time.Now()
	var cordoned bool
	if !n.options.NoVirtualNode {
		node, err := n.api.Nodes().Get(ctx, n.name, metav1.GetOptions{})
		if err != nil {
			return err
		}
		cordoned = node.Spec.Unschedulable
		n.setTaints(node.Spec.Taints)
	}
	lease, err := n.api.NodeLeases().Get(ctx, n.name, metav1.GetOptions{})
	if err != nil {
		return err
	}
	if err := n.checkLease(lease); err != nil {
		return err
	}
	n.lookedAt = began
	n.locked(func(mono.Time) { n.core.paused = cordoned })
	return nil
}
