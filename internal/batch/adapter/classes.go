package adapter

import (
	"encoding/json"
	"slices"
	"strings"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/api/equality"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/types"
	scheduling "k8s.io/component-helpers/scheduling/corev1"
	"k8s.io/component-helpers/scheduling/corev1/nodeaffinity"
	"k8s.io/klog/v2"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/mono"
)

// Only kube-scheduler knows where a pod may run, but a gate can be lifted only once. So the adapter guesses: it applies selectors,
// taints and volumes itself, and remembers for a while what the scheduler said of a like pod. A wrong guess costs time, and nothing else.

// verdictLife is how long the scheduler's list of nodes stands for a class. It outlasts the scheduler's podMaxBackoffSeconds.
const verdictLife = 15 * time.Second

// machine is one real Node, from both sides.
type machine struct {
	lender *session.Node // Nil until it has had a grant.
	object *corev1.Node  // Nil if Kubernetes has none. See outline.
	slots  int           // For lent pods.
	pods   int           // Those with an offer or an admission.
}

// hasCRIO bars a node. That runtime looks for a container's figures beneath its sandbox's cgroup, and the latch has not been shown to stop it.
func (m *machine) hasCRIO() bool {
	return m.object != nil && strings.HasPrefix(m.object.Status.NodeInfo.ContainerRuntimeVersion, "cri-o://")
}

// realName and realNode return a node's name in Kubernetes.
func realName(n *session.Node) string { return lentpod.NodeOf(n.Grant.Node) }
func (f *fate) realNode() string      { return lentpod.NodeOf(f.node) }

// outline returns as much of a Node as decides which pods may use it.
func outline(node *corev1.Node) *corev1.Node {
	taints := node.Spec.Taints
	if node.Spec.Unschedulable { // A controller adds the taint later.
		taints = append(slices.Clip(taints), corev1.Taint{Key: corev1.TaintNodeUnschedulable, Effect: corev1.TaintEffectNoSchedule})
	}
	return &corev1.Node{
		ObjectMeta: metav1.ObjectMeta{Name: node.Name, Labels: node.Labels}, Spec: corev1.NodeSpec{Taints: taints},
		Status: corev1.NodeStatus{
			Allocatable: corev1.ResourceList{corev1.ResourcePods: *node.Status.Allocatable.Pods()},
			NodeInfo:    corev1.NodeSystemInfo{ContainerRuntimeVersion: node.Status.NodeInfo.ContainerRuntimeVersion},
		},
	}
}

func (c *core) machine(name string) *machine {
	m := c.machines[name]
	if m == nil {
		m = new(machine)
		c.machines[name] = m
	}
	return m
}

// seenLender takes the grant of a node that takes pods.
func (c *core) seenLender(n *session.Node) { c.machine(realName(n)).lender = n }

// seenNode takes the outline of a Node, or nil if it is deleted.
func (c *core) seenNode(name string, object *corev1.Node) {
	m := c.machine(name)
	if equality.Semantic.DeepEqual(m.object, object) {
		return
	}
	if m.object = object; object != nil {
		// A service can preempt a lent pod for its slot or its address, but not within the 2 s of a restore.
		m.slots = int(object.Status.Allocatable.Pods().Value()) / 2
	}
	switch {
	case m.lender != nil:
		c.lines.ReconsiderNode(m.lender.Index)
	case object == nil && m.pods == 0:
		delete(c.machines, name)
	}
}

// wishes is what a pod asks of its node, besides room.
type wishes struct {
	key    string // The same for pods that pass the same nodes, as far as their specs can say.
	claims bool   // It has volumes that the scheduler may have to bind.
	pod    *corev1.Pod
}

func wishesOf(pod *corev1.Pod) wishes {
	s, w := &pod.Spec, wishes{pod: pod}
	parts := []any{s.NodeSelector, s.Affinity, s.Tolerations, s.TopologySpreadConstraints, pod.Namespace}
	for _, c := range slices.Concat(s.InitContainers, s.Containers) { // Such as a GPU, or disk.
		parts = append(parts, c.Resources.Requests)
	}
	for _, v := range s.Volumes {
		switch {
		case v.PersistentVolumeClaim != nil:
			parts, w.claims = append(parts, v.PersistentVolumeClaim.ClaimName), true
		case v.Ephemeral != nil:
			parts, w.claims = append(parts, pod.UID), true
		}
	}
	if len(s.ResourceClaims) > 0 {
		parts, w.claims = append(parts, pod.UID), true
	}
	key, _ := json.Marshal(parts) // They came as JSON could have.
	w.key = string(key)
	return w
}

// class is the waiting pods that have the same wishes.
type class struct {
	key    string
	filter placement.Filter
	suits  func(*session.Node) bool // The part of filter that no pod's end can change.
	claims []types.NamespacedName
	pods   int
	newest *pod
	hint   hint
	passed []bool // By the node's index. Nil unless the scheduler has lately turned down an offer.
	until  mono.Time
}

func (c *core) classify(p *pod) {
	w := p.lent.wishes
	if was := p.lent.class; was != nil && was.key == w.key {
		return
	}
	c.declassify(p)
	k := c.classes[w.key]
	if k == nil {
		k = c.newClass(w)
		c.classes[w.key] = k
	}
	k.pods++
	k.newest, p.lent.class = p, k
}

func (c *core) declassify(p *pod) {
	if k := p.lent.class; k != nil {
		k.pods--
		p.lent.class = nil
	}
}

func (c *core) newClass(w wishes) *class {
	k, affinity, tolerations := &class{key: w.key, claims: claimsOf(w.pod)}, nodeaffinity.GetRequiredNodeAffinity(w.pod), w.pod.Spec.Tolerations
	bars := func(t *corev1.Taint) bool { return t.Effect != corev1.TaintEffectPreferNoSchedule }
	k.filter = func(n *session.Node) bool {
		m, failed := c.machines[realName(n)], n.Index < len(k.passed) && !k.passed[n.Index]
		return !failed && m != nil && m.pods < m.slots && k.suits(n)
	}
	k.suits = func(n *session.Node) bool {
		m := c.machines[realName(n)]
		if !n.Grant.TakesPods || m == nil || m.object == nil || m.hasCRIO() {
			return false
		}
		_, barred := scheduling.FindMatchingUntoleratedTaint(klog.Logger{}, m.object.Spec.Taints, tolerations, bars, true)
		matches, _ := affinity.Match(m.object) // The scheduler too takes a bad selector to match nothing.
		return matches && !barred && c.ties.allow(k.claims, m.object)
	}
	return k
}

// narrow keeps a class to the nodes that have passed the scheduler's filters for one of its pods.
func (c *core) narrow(now mono.Time, k *class, passed []string) {
	k.passed, k.until = make([]bool, len(c.lines.nodes)), now.Add(verdictLife)
	for _, name := range passed {
		if m := c.machines[name]; m != nil && m.lender != nil {
			k.passed[m.lender.Index] = true
		}
	}
	c.lines.ReconsiderFilter(&k.filter)
}

func (c *core) tendClasses(now mono.Time) {
	for key, k := range c.classes {
		c.hintClass(now, k)
		if k.passed != nil && k.until <= now {
			k.passed = nil
			c.lines.ReconsiderFilter(&k.filter)
		}
		if k.pods == 0 && k.passed == nil {
			delete(c.classes, key)
		}
	}
}
