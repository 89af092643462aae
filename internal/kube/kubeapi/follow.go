package kubeapi

import (
	"context"
	"time"

	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"k8s.io/apimachinery/pkg/runtime"
	"k8s.io/apimachinery/pkg/util/wait"
	"k8s.io/apimachinery/pkg/watch"
	"k8s.io/client-go/tools/cache"
)

// PodSink takes what FollowPods sees, from one goroutine, and may keep the pods. It never sees a pod go back in time.
type PodSink interface {
	// Listed gives every pod. It comes first, and again after a gap.
	Listed(pods []*corev1.Pod)
	Changed(pod *corev1.Pod)
	Deleted(pod *corev1.Pod)
}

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
	pods := c.Pods("")
	source := &cache.ListWatch{
		ListWithContextFunc: func(ctx context.Context, o metav1.ListOptions) (runtime.Object, error) {
			if o.FieldSelector, o.LabelSelector = which.Fields, which.Labels; age == Fresh {
				o.ResourceVersion = ""
			}
			return pods.List(ctx, o)
		},
		WatchFuncWithContext: func(ctx context.Context, o metav1.ListOptions) (watch.Interface, error) {
			o.FieldSelector, o.LabelSelector = which.Fields, which.Labels
			return pods.Watch(ctx, o)
		},
	}
	backoff := &wait.Backoff{Duration: 500 * time.Millisecond, Factor: 2, Jitter: 1, Steps: 100, Cap: patience}
	cache.NewReflectorWithOptions(plainLists{source}, &corev1.Pod{}, store{sink}, cache.ReflectorOptions{
		Name: which.Fields, Backoff: backoff,
	}).RunWithContext(ctx)
}

// plainLists keeps a reflector from streaming its lists, so that there is one way in which a list is made.
type plainLists struct{ *cache.ListWatch }

func (plainLists) IsWatchListSemanticsUnSupported() bool { return true }

// store is a PodSink as a reflector wants it.
type store struct{ sink PodSink }

// slim drops about half of a pod's size. An update that leaves these out keeps the server's.
func slim(object any) *corev1.Pod {
	pod := object.(*corev1.Pod)
	pod.ManagedFields = nil
	return pod
}

func (s store) Add(object any) error    { s.sink.Changed(slim(object)); return nil }
func (s store) Update(object any) error { s.sink.Changed(slim(object)); return nil }
func (s store) Delete(object any) error { s.sink.Deleted(slim(object)); return nil }
func (s store) Resync() error           { return nil }

func (s store) Replace(objects []any, _ string) error {
	pods := make([]*corev1.Pod, len(objects))
	for i, object := range objects {
		pods[i] = slim(object)
	}
	s.sink.Listed(pods)
	return nil
}

// Finished reports whether a pod's phase is final.
func Finished(pod *corev1.Pod) bool {
	return pod.Status.Phase == corev1.PodSucceeded || pod.Status.Phase == corev1.PodFailed
}
