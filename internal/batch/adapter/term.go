package adapter

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"
	corev1 "k8s.io/api/core/v1"
	"k8s.io/apimachinery/pkg/util/cache"
	"k8s.io/client-go/util/workqueue"
	scheduling "k8s.io/component-helpers/scheduling/corev1"
	"k8s.io/utils/lru"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/mono"
)

const (
	// workers bounds the calls about pods that are in flight.
	workers = 32
	// A pod whose call failed is tried again after a pause that doubles from firstRetry to lastRetry.
	firstRetry = 100 * time.Millisecond
	lastRetry  = 10 * time.Second
	// spentFor is how long the watch has to show a write. One that a webhook undid would never show.
	spentFor = 20 * time.Second
	// watchPatience is the longest pause before the pods are watched again.
	watchPatience = 2 * time.Second
	// Events are a courtesy, and the status has the same words. Past these rates they are left out.
	eventsPerSecond = 50
	eventBurst      = 500
	// maxShared bounds the Secrets and ConfigMaps whose bytes are remembered, so that pods can share them.
	maxShared = 128
)

// term acts on Kubernetes for one session. Nothing is carried from one term to the next.
type term struct {
	*Adapter
	api      *kubeapi.Client
	session  api.Session
	ctx      context.Context
	end      context.CancelFunc
	queue    workqueue.TypedRateLimitingInterface[uid] // It holds each pod at most once.
	shared   *lru.Cache
	services *cache.Expiring
	events   map[string]*rate.Limiter // By type, so that starts can't crowd out warnings.
	warn     rate.Sometimes
	found    grant.Cursor // What was stored when the term began.
	node     *virtualNode
	notices  chan notice

	// The client's lock guards the rest.
	core     *core
	objects  map[uid]*object // The pods that may still need a call.
	stored   grant.Cursor
	resigned string // Why, if it has.

	hasLent, hasVirtual bool // Those pods were listed, or there are none.
}

// object is a pod as the watch last showed it.
type object struct {
	*corev1.Pod
	// Until then, this version is taken to be old: it was written over, and the watch will bring the next.
	spentUntil mono.Time
	builtFrom  []corev1.Container // Those of the version from which its spec was last built.
}

func newTerm(a *Adapter, now mono.Time, opened *api.Opened) *term {
	t := &term{
		Adapter: a, session: opened.Session, api: a.options.Kubernetes, objects: map[uid]*object{}, shared: lru.New(maxShared), services: cache.NewExpiring(),
		queue: workqueue.NewTypedRateLimitingQueue(workqueue.NewTypedItemExponentialFailureRateLimiter[uid](firstRetry, lastRetry)),
		warn:  rate.Sometimes{First: 3, Interval: 5 * time.Second},
		events: map[string]*rate.Limiter{
			corev1.EventTypeNormal: rate.NewLimiter(eventsPerSecond, eventBurst), corev1.EventTypeWarning: rate.NewLimiter(eventsPerSecond, eventBurst),
		},
	}
	t.ctx, t.end = context.WithCancel(a.ctx)
	t.core = newCore(now, opened, t.queue.Add)
	t.hasLent, t.hasVirtual = a.options.Lent == nil, a.options.NoVirtualNode
	t.notices, t.core.tell = make(chan notice, maxNotices), t.tell
	t.node = &virtualNode{term: t, renewedAt: time.Now()}
	return t
}

func (t *term) run() {
	var parts sync.WaitGroup
	defer parts.Wait()
	defer t.queue.ShutDown()
	if !t.node.open() {
		return
	}
	parts.Go(t.node.keepAlive)
	if !t.askAboutGap() {
		return
	}
	for range workers {
		parts.Go(t.work)
	}
	if !t.options.NoVirtualNode {
		parts.Go(t.skipDaemonPods)
		parts.Go(t.rejectStrayPods)
		parts.Go(t.keepCheckingEgress)
		parts.Go(func() { t.follow(kubeapi.Selector{Fields: "spec.schedulerName=" + t.name}, t) })
	}
	if t.options.Lent != nil && t.learnTeams() {
		parts.Go(t.followTeams)
		for range tellers {
			parts.Go(t.keepTelling)
		}
		listing, known := context.WithTimeout(t.ctx, volumesListedWithin)
		defer known()
		parts.Go(func() { t.api.FollowVolumes(t.ctx, watchPatience, volumes{t, known}) })
		parts.Go(func() {
			<-listing.Done() // No pod is offered a Node that is not known.
			t.api.FollowNodes(t.ctx, watchPatience, realNodes{t})
		})
		parts.Go(func() { t.follow(LentPods, lentPods{t}) })
	}
	<-t.ctx.Done()
}

// LentPods selects every lent pod.
var LentPods = kubeapi.Selector{Fields: "spec.schedulerName=" + lentpod.SchedulerName, Labels: lentpod.Label + "=true"}

func (t *term) follow(which kubeapi.Selector, sink kubeapi.PodSink) {
	t.api.FollowPods(t.ctx, which, kubeapi.Fresh, watchPatience, checkedLists{sink, t.node})
}

// locked runs f under the client's lock.
func (t *term) locked(f func(now mono.Time)) {
	t.client.Do(func(now mono.Time, _ *session.Core) { f(now) })
}

func (t *term) complain(what string, err error, args ...any) {
	if t.ctx.Err() == nil {
		t.warn.Do(func() { t.options.Logger.Warn("could not "+what+", and will try again", append(args, "error", err)...) })
	}
}

// Listed implements [kubeapi.PodSink].
func (t *term) Listed(pods []*corev1.Pod) { t.listed(pods, false) }

// listed takes all of the lent pods, or all of the virtual Node's.
func (t *term) listed(pods []*corev1.Pod, lent bool) {
	listed := make(map[uid]bool, len(pods))
	for _, pod := range pods {
		listed[uid(pod.UID)] = true
		t.Changed(pod)
	}
	t.locked(func(now mono.Time) {
		for id, o := range t.objects {
			if !listed[id] && isLent(o.Pod) == lent {
				t.forget(now, id)
			}
		}
		t.hasLent, t.hasVirtual = t.hasLent || lent, t.hasVirtual || !lent
		if t.hasLent && t.hasVirtual {
			t.core.allSeen(t.found)
		}
	})
}

// Changed implements [kubeapi.PodSink].
func (t *term) Changed(pod *corev1.Pod) {
	if isLent(pod) {
		t.changedLent(pod)
		return
	}
	id, bound := uid(pod.UID), pod.Spec.NodeName == t.name
	deleting := pod.DeletionTimestamp != nil
	t.locked(func(now mono.Time) {
		if finished := kubeapi.Finished(pod); finished || !bound && pod.Spec.NodeName != "" {
			if t.forget(now, id); !bound || !lingers(pod) {
				return
			}
		} else {
			t.core.seen(now, id, facts{
				bound: bound, running: pod.Status.Phase == corev1.PodRunning, deleting: deleting, priority: scheduling.PodPriority(pod), work: workOf(pod),
			})
		}
		t.objects[id] = &object{Pod: pod, builtFrom: cmp.Or(t.objects[id], new(object)).builtFrom}
		t.queue.Add(id)
	})
}

// lingers reports whether a pod's deletion waits for its kubelet's word.
func lingers(pod *corev1.Pod) bool {
	return pod.DeletionGracePeriodSeconds != nil && *pod.DeletionGracePeriodSeconds > 0
}

// Deleted implements [kubeapi.PodSink].
func (t *term) Deleted(pod *corev1.Pod) {
	t.locked(func(now mono.Time) { t.forget(now, uid(pod.UID)) })
}

func (t *term) forget(now mono.Time, id uid) {
	delete(t.objects, id)
	t.core.gone(now, id)
}

// oldestFirst returns every pod. The client's lock is held.
func (t *term) oldestFirst() []*object {
	return slices.SortedFunc(maps.Values(t.objects), func(a, b *object) int {
		return cmp.Or(a.CreationTimestamp.Compare(b.CreationTimestamp.Time), cmp.Compare(a.Name, b.Name))
	})
}

// touchAll has every pod looked at, oldest first. The client's lock is held.
func (t *term) touchAll() {
	t.options.Logger.Info("scheduling pods", "schedulerName", t.name, "unfinished", len(t.objects))
	for _, o := range t.oldestFirst() {
		if p := t.core.pods[uid(o.UID)]; p != nil {
			t.core.enqueue(p)
		}
		t.queue.Add(uid(o.UID))
	}
}

func (t *term) work() {
	for {
		id, over := t.queue.Get()
		if over {
			return
		}
		if err := t.sync(id); err == nil {
			t.queue.Forget(id)
		} else {
			if t.queue.AddRateLimited(id); !errors.Is(err, errShown) {
				t.complain("update a pod", err, "uid", id)
			}
		}
		t.queue.Done(id)
	}
}
