package adapter

import (
	"context"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/internal/kube/kubeapi"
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

// checkedLists passes a list of pods on only after a look. One from a restored etcd has pods that have since run, and a term that
// admitted one again would leave its successor to bind it.
type checkedLists struct {
	kubeapi.PodSink
	node *virtualNode
}

func (c checkedLists) Listed(pods []*corev1.Pod) {
	for pause := time.Duration(0); mono.Sleep(c.node.ctx, pause) == nil; pause = tendEvery {
		ctx, cancel := context.WithTimeout(c.node.ctx, kubeapi.CallTimeout)
		err := c.node.look(ctx)
		if cancel(); err == nil {
			c.PodSink.Listed(pods)
			return
		}
		c.node.complain("check the Lease after a list of pods", err)
	}
}
