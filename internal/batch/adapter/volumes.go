package adapter

import (
	"context"
	"slices"
	"time"

	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/types"
	"k8s.io/component-helpers/scheduling/corev1/nodeaffinity"

	"sublet.example/sublet/mono"
)

// A pod whose gate was lifted for a node that its volume can't reach is retried by the scheduler every 8 s, for as long as the right
// node is full. So the adapter's guess takes in the node affinity of bound volumes.

// volumesListedWithin is how long a new leader places nothing for want of the list of volumes.
const volumesListedWithin = 10 * time.Second

// ties says where the volumes of claims can be reached.
type ties struct {
	claims map[string]types.NamespacedName // By volume.
	nodes  map[types.NamespacedName]*nodeaffinity.LazyErrorNodeSelector
}

func newTies() ties {
	return ties{map[string]types.NamespacedName{}, map[types.NamespacedName]*nodeaffinity.LazyErrorNodeSelector{}}
}

// add returns the claim that a volume ties, if any. It leaves out whatever the scheduler reads otherwise, since a pod could then
// wait for ever: that translates the labels of a cloud's older volumes, and matches no fields.
func (t ties) add(v *corev1.PersistentVolume) (claim types.NamespacedName) {
	s := &v.Spec
	switch {
	case v.Status.Phase != corev1.VolumeBound || s.ClaimRef == nil || s.NodeAffinity == nil || s.NodeAffinity.Required == nil:
	case s.Local == nil && s.HostPath == nil && s.CSI == nil:
	case slices.ContainsFunc(s.NodeAffinity.Required.NodeSelectorTerms, func(t corev1.NodeSelectorTerm) bool { return len(t.MatchFields) > 0 }):
	default:
		claim = types.NamespacedName{Namespace: s.ClaimRef.Namespace, Name: s.ClaimRef.Name}
		t.claims[v.Name], t.nodes[claim] = claim, nodeaffinity.NewLazyErrorNodeSelector(s.NodeAffinity.Required)
	}
	return claim
}

// drop returns the claim that a volume had tied, if any.
func (t ties) drop(volume string) types.NamespacedName {
	claim := t.claims[volume]
	delete(t.claims, volume)
	delete(t.nodes, claim)
	return claim
}

func (t ties) allow(claims []types.NamespacedName, node *corev1.Node) bool {
	for _, claim := range claims {
		if nodes := t.nodes[claim]; nodes != nil {
			if matches, err := nodes.Match(node); err == nil && !matches {
				return false
			}
		}
	}
	return true
}

func claimsOf(pod *corev1.Pod) (claims []types.NamespacedName) {
	for _, v := range pod.Spec.Volumes {
		if v.PersistentVolumeClaim != nil {
			claims = append(claims, types.NamespacedName{Namespace: pod.Namespace, Name: v.PersistentVolumeClaim.ClaimName})
		}
	}
	return claims
}

// retied has the classes with some claims look at every node again.
func (c *core) retied(changed func(types.NamespacedName) bool) {
	for _, k := range c.classes {
		if slices.ContainsFunc(k.claims, changed) {
			c.lines.ReconsiderFilter(&k.filter)
		}
	}
}

func (c *core) seenVolume(v *corev1.PersistentVolume) {
	was, is := c.ties.drop(v.Name), c.ties.add(v)
	c.retied(func(claim types.NamespacedName) bool { return claim == was || claim == is })
}

// volumes is a term as the watch of PersistentVolumes sees it.
type volumes struct {
	*term
	known context.CancelFunc
}

func (w volumes) Listed(all []*corev1.PersistentVolume) {
	fresh := newTies()
	for _, v := range all {
		fresh.add(v)
	}
	w.locked(func(mono.Time) {
		w.core.ties = fresh
		w.core.retied(func(types.NamespacedName) bool { return true })
	})
	w.known()
}

func (w volumes) Changed(v *corev1.PersistentVolume) {
	w.locked(func(mono.Time) { w.core.seenVolume(v) })
}

func (w volumes) Deleted(v *corev1.PersistentVolume) {
	w.Changed(&corev1.PersistentVolume{ObjectMeta: v.ObjectMeta})
}
