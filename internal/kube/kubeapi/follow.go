package kubeapi

import (
	"context"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/gentype"
	"k8s.io/client-go/tools/cache"
)

// Sink takes what a watch sees, from one goroutine, and may keep the objects. It never sees one go back in time.
type Sink[T any] interface {
	// Listed gives every object. It comes first, and again after a gap.
	Listed(all []T)
	Changed(T)
	Deleted(T)
}

// PodSink takes what FollowPods sees.
type PodSink = Sink[*corev1.Pod]

// ListAge is how old a list of pods may be.
type ListAge bool

const (
	// Fresh is as of a moment after it was asked for. The API server may have to read every pod from etcd for it.
	Fresh ListAge = true
	// Cached is as the API server's cache has it, and the watch then catches up. A whole fleet can ask for that at once.
	Cached ListAge = false
)

// Selector chooses pods, as kubectl's --field-selector and --selector do.
type Selector struct{ Fields, Labels string }

// FollowPods watches some pods, through any outage, until ctx ends. patience is the
// longest pause between two attempts, before jitter.
func (c *Client) FollowPods(ctx context.Context, which Selector, age ListAge, patience time.Duration, sink PodSink) {
	follow[corev1.Pod](ctx, c.Pods(""), which, age, patience, sink)
}

// FollowNodes is FollowPods for every Node.
func (c *Client) FollowNodes(ctx context.Context, patience time.Duration, sink Sink[*corev1.Node]) {
	follow[corev1.Node](ctx, c.Nodes(), Selector{}, Cached, patience, sink)
}

// FollowVolumes is FollowPods for every PersistentVolume.
func (c *Client) FollowVolumes(ctx context.Context, patience time.Duration, sink Sink[*corev1.PersistentVolume]) {
	volumes := gentype.NewClientWithList("persistentvolumes", c.core, c.parameters, "",
		func() *corev1.PersistentVolume { return new(corev1.PersistentVolume) }, func() *corev1.PersistentVolumeList { return new(corev1.PersistentVolumeList) })
	follow[corev1.PersistentVolume](ctx, volumes, Selector{}, Cached, patience, sink)
}

// Evicted is the reason, in an event and in a pod's status, of an eviction by the kubelet.
const Evicted = "Evicted"

// FollowEvictions is FollowPods for the events by which kubelets tell of their evictions.
func (c *Client) FollowEvictions(ctx context.Context, patience time.Duration, sink Sink[*corev1.Event]) {
	follow[corev1.Event](ctx, c.Events(""), Selector{Fields: "source=kubelet,reason=" + Evicted}, Cached, patience, sink)
}

func follow[T any, P object[T], L runtime.Object](
	ctx context.Context, objects *gentype.ClientWithList[P, L], which Selector, age ListAge, patience time.Duration, sink Sink[P],
) {
	source := &cache.ListWatch{
		ListWithContextFunc: func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
			if o.FieldSelector, o.LabelSelector = which.Fields, which.Labels; age == Fresh {
				o.ResourceVersion = ""
			}
			return objects.List(ctx, o)
		},
		WatchFuncWithContext: func(ctx context.Context, o metav1.ListOptions) (watch.Interface, error) {
			o.FieldSelector, o.LabelSelector = which.Fields, which.Labels
			return objects.Watch(ctx, o)
		},
	}
	backoff := &wait.Backoff{Duration: 500 * time.Millisecond, Factor: 2, Jitter: 1, Steps: 100, Cap: patience}
	cache.NewReflectorWithOptions(plainLists{source}, P(new(T)), store[P]{sink}, cache.ReflectorOptions{
		Name: which.Fields, Backoff: backoff,
	}).RunWithContext(ctx)
}

// plainLists keeps a reflector from streaming its lists, so that there is one way in which a list is made.
type plainLists struct{ *cache.ListWatch }

func (plainLists) IsWatchListSemanticsUnSupported() bool { return true }

// store is a Sink as a reflector wants it.
type store[P metav1.Object] struct{ sink Sink[P] }

// slim drops about half of a pod's size. An update that leaves these out keeps the server's.
func (store[P]) slim(object any) P {
	typed := object.(P)
	typed.SetManagedFields(nil)
	return typed
}

func (s store[P]) Add(object any) error    { s.sink.Changed(s.slim(object)); return nil }
func (s store[P]) Update(object any) error { s.sink.Changed(s.slim(object)); return nil }
func (s store[P]) Delete(object any) error { s.sink.Deleted(s.slim(object)); return nil }
func (s store[P]) Resync() error           { return nil }

func (s store[P]) Replace(objects []any, _ string) error {
	all := make([]P, len(objects))
	for i, object := range objects {
		all[i] = s.slim(object)
	}
	s.sink.Listed(all)
	return nil
}

// Finished reports whether a pod's phase is final.
func Finished(pod *corev1.Pod) bool {
	return pod.Status.Phase == corev1.PodSucceeded || pod.Status.Phase == corev1.PodFailed
}
