package adapter

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	coordinationv1 "k8s.io/api/coordination/v1"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	apierrors "k8s.io/apimachinery/pkg/api/errors"
	"k8s.io/apimachinery/pkg/api/resource"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/mono"
)

const (
	// tendEvery is how often the Node is looked at, and its Lease renewed.
	tendEvery = 2 * time.Second
	// resizeEvery is the least time between two changes of the Node's capacity, which every watcher of Nodes hears.
	resizeEvery  = 10 * time.Second
	leaseSeconds = 40
	// apiPatience is how long a term may fail to renew the Lease before a standby gets its turn. With one call's timeout
	// and the takeover, that is within the Lease.
	apiPatience = 20 * time.Second
	// standbysTurn is how long the pool is then left: past the 5 s that a standby needs, and no longer than grants are
	// renewed without a heartbeat. So containers run on when the API server is down for everybody.
	standbysTurn = 8 * time.Second

	// cursorAnnotation, on the Lease, is the place up to which the pods show every end. No more is ever confirmed,
	// so a ledger that has been confirmed further was read by somebody else.
	cursorAnnotation = Domain + "handled"
	cursorFormat     = "v1 %x %d"
)

// virtualNode keeps the pool's Node alive. Without one, Kubernetes deletes the running pods within a minute.
type virtualNode struct {
	*term
	begun  sync.Once
	taints atomic.Pointer[[]corev1.Taint] // Those that bar pods, as last read. It is set once open has returned.

	mu        sync.Mutex // Held across each look, so that an older one can't undo a newer.
	resizedAt time.Time
	renewedAt time.Time             // Or when the term began.
	lookedAt  time.Time             // When the last look that succeeded began.
	written   *coordinationv1.Lease // After the last renewal. Nil before the first.
}

// open reads what the last term stored. It returns false if this term ends first.
func (n *virtualNode) open() bool {
	for pause := firstRetry; ; pause = min(2*pause, tendEvery) {
		var err error
		if n.found, err = n.tend(); err == nil {
			return true
		}
		if !n.rest(pause, err) {
			return false
		}
	}
}

// begin stores a cursor before the term's first pod is bound. Until one is stored, a successor must doubt every pod.
func (n *virtualNode) begin() {
	n.begun.Do(func() { _, _ = n.tend() }) // keepAlive tries again.
}

func (n *virtualNode) keepAlive() {
	for err := error(nil); n.rest(tendEvery, err); {
		_, err = n.tend()
	}
}

func (n *virtualNode) rest(pause time.Duration, after error) bool {
	if after != nil && !apierrors.IsConflict(after) { // Kubernetes' controllers write to the Node too.
		n.complain("update the Node", after, "node", n.name)
	}
	n.mu.Lock()
	lapsed := time.Since(n.renewedAt)
	n.mu.Unlock()
	if after != nil && !errors.Is(after, errDeposed) && lapsed > n.patience {
		n.resign("the API server takes no renewal of the Node's Lease from this adapter", standbysTurn)
	}
	return mono.Sleep(n.ctx, pause) == nil
}

// tend brings the Node and its Lease up to date, and returns the cursor that the Lease now has.
func (n *virtualNode) tend() (grant.Cursor, error) {
	ctx, cancel := context.WithTimeout(n.ctx, kubeapi.CallTimeout)
	defer cancel()
	n.mu.Lock()
	defer n.mu.Unlock()
	node, err := n.ensure(ctx)
	if err != nil {
		return grant.Cursor{}, err
	}
	n.setTaints(node.Spec.Taints)
	var lent grant.Resources
	var handled grant.Cursor
	n.client.Do(func(_ mono.Time, s *session.Core) {
		n.core.paused, handled = node.Spec.Unschedulable, n.core.handled()
		for _, node := range s.Nodes() {
			lent = lent.Add(node.Grant.Target)
		}
	})
	stored, err := n.renew(ctx, handled)
	if err != nil {
		return grant.Cursor{}, err
	}
	n.renewedAt = time.Now()
	n.locked(func(now mono.Time) {
		n.stored = handled
		n.core.needs.expire(now)
		n.core.lines.programs.expire(now)
		n.core.kept(stored)
	})
	if n.options.NoVirtualNode {
		return stored, nil
	}
	return stored, n.describe(ctx, node, lent)
}

// ensure returns the Node, which it makes if need be. An adapter that has none keeps only the Lease, and gets an empty one.
func (n *virtualNode) ensure(ctx context.Context) (*corev1.Node, error) {
	if n.options.NoVirtualNode {
		return new(corev1.Node), nil
	}
	node, err := n.api.Nodes().Get(ctx, n.name, metav1.GetOptions{})
	if apierrors.IsNotFound(err) {
		node, err = n.api.Nodes().Create(ctx, n.newNode(), metav1.CreateOptions{})
	}
	if err == nil && node.Labels[Domain+"pool"] != n.options.Client.Pool {
		return nil, fmt.Errorf("it lacks the label %spool=%s, so it may be a real machine's", Domain, n.options.Client.Pool)
	}
	return node, err
}

// newNode has no kubernetes.io/os label, and has virtual-kubelet's, because most DaemonSets go by one of those.
func (n *virtualNode) newNode() *corev1.Node {
	return &corev1.Node{
		ObjectMeta: metav1.ObjectMeta{Name: n.name, Labels: map[string]string{
			Domain + "pool": n.options.Client.Pool, "type": "virtual-kubelet", corev1.LabelNodeExcludeBalancers: "true",
		}},
		Spec: corev1.NodeSpec{Taints: []corev1.Taint{{Key: lentTaint, Effect: corev1.TaintEffectNoSchedule}}},
	}
}

func (n *virtualNode) describe(ctx context.Context, node *corev1.Node, lent grant.Resources) error {
	status, now := node.Status.DeepCopy(), metav1.Now()
	if now.Sub(n.resizedAt) >= resizeEvery || status.Capacity.Cpu().IsZero() {
		n.resizedAt = now.Time
		status.Capacity = corev1.ResourceList{
			corev1.ResourceCPU:    *resource.NewMilliQuantity(int64(lent.CPU), resource.DecimalSI),
			corev1.ResourceMemory: *resource.NewQuantity(int64(lent.Memory), resource.BinarySI),
			corev1.ResourcePods:   {}, // So that no other scheduler finds room here, whatever a pod tolerates.
		}
		status.Allocatable = status.Capacity
	}
	status.Addresses = []corev1.NodeAddress{{Type: corev1.NodeInternalIP, Address: n.options.Advertise.Addr().String()}}
	status.DaemonEndpoints.KubeletEndpoint.Port = int32(n.options.Advertise.Port())
	status.Conditions = withReady(status.Conditions, n.options.Client.Pool, now)
	if equality.Semantic.DeepEqual(status, &node.Status) {
		return nil
	}
	node.Status = *status
	_, err := n.api.Nodes().UpdateStatus(ctx, node, metav1.UpdateOptions{})
	return err
}

// withReady makes a Node's conditions say that it is ready, and leaves those of other writers. It drops the pressures
// that the node controller marks as unknown after a lapse, which only a kubelet would report.
func withReady(conditions []corev1.NodeCondition, pool string, now metav1.Time) []corev1.NodeCondition {
	kubelets := []corev1.NodeConditionType{corev1.NodeMemoryPressure, corev1.NodeDiskPressure, corev1.NodePIDPressure}
	isReady := func(c corev1.NodeCondition) bool { return c.Type == corev1.NodeReady }
	conditions = slices.DeleteFunc(conditions, func(c corev1.NodeCondition) bool {
		return isReady(c) && c.Status != corev1.ConditionTrue || slices.Contains(kubelets, c.Type) && c.Status == corev1.ConditionUnknown
	})
	if slices.ContainsFunc(conditions, isReady) {
		return conditions
	}
	return append(conditions, corev1.NodeCondition{
		Type: corev1.NodeReady, Status: corev1.ConditionTrue, LastHeartbeatTime: now, LastTransitionTime: now,
		Reason: "SubletReady", Message: "sublet kube holds pool " + pool,
	})
}

// renew is the Node's heartbeat, and stores a cursor. The cursor never goes back, though a deposed term may write late.
func (n *virtualNode) renew(ctx context.Context, handled grant.Cursor) (grant.Cursor, error) {
	leases := n.api.NodeLeases()
	lease, err := leases.Get(ctx, n.name, metav1.GetOptions{})
	if apierrors.IsNotFound(err) {
		lease, err = leases.Create(ctx, &coordinationv1.Lease{ObjectMeta: metav1.ObjectMeta{Name: n.name}}, metav1.CreateOptions{})
	}
	if err != nil {
		return grant.Cursor{}, err
	}
	if err := n.checkLease(lease); err != nil {
		return grant.Cursor{}, err
	}
	if err := n.claim(lease); err != nil {
		return grant.Cursor{}, err
	}
	stored := cursorOf(lease)
	if handled != (grant.Cursor{}) && (handled.Cluster != stored.Cluster || handled.Seq > stored.Seq) {
		stored = handled
		metav1.SetMetaDataAnnotation(&lease.ObjectMeta, cursorAnnotation, fmt.Sprintf(cursorFormat, uint64(stored.Cluster), stored.Seq))
	}
	if lent := n.options.Lent; lent != nil {
		metav1.SetMetaDataAnnotation(&lease.ObjectMeta, addressAnnotation, lent.Advertise.String())
		n.locked(func(now mono.Time) {
			if n.written == nil {
				n.core.groups.recallPeers(now, lease.Annotations[peersAnnotation])
			}
			lease.Annotations[peersAnnotation] = n.core.groups.storedPeers(now)
		})
	}
	lease.OwnerReferences = nil // The cursor must outlast the Node, or every waiting pod would be in doubt.
	lease.Spec = coordinationv1.LeaseSpec{HolderIdentity: &n.name, LeaseDurationSeconds: new(int32(leaseSeconds)), RenewTime: new(metav1.NowMicro())}
	if lease, err = leases.Update(ctx, lease, metav1.UpdateOptions{}); err == nil {
		n.written = lease
		n.locked(n.core.peersKept)
	}
	return stored, err
}

func cursorOf(lease *coordinationv1.Lease) grant.Cursor {
	return parseCursor(lease.Annotations[cursorAnnotation])
}

// parseCursor returns zero for anything that it can't read, which is the safe side.
func parseCursor(text string) (c grant.Cursor) {
	if _, err := fmt.Sscanf(text, cursorFormat, &c.Cluster, &c.Seq); err != nil {
		return grant.Cursor{}
	}
	return c
}
