//go:build linux

package kube_test

import (
	"context"
	"flag"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/procfs"
	corev1 "k8s.io/api/core/v1"
	metav1 "k8s.io/apimachinery/pkg/apis/meta/v1"
	"sigs.k8s.io/yaml"

	"sublet.example/sublet/internal/kube/kubeapi"
	"sublet.example/sublet/internal/kube/kubetest"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/mono"
)

var (
	lentNodes = flag.Int("lent-nodes", 20, "the Nodes of the test of late grants; 5000 makes it the benchmark")
	lentRate  = flag.Float64("lent-rate", 0, "the pods a second that must start in that test")
	lentCap   = flag.String("lent-cap", "2Gi", "what each node lends in it; 100Mi holds one pod, so that the pool is full")
)

// load keeps some pods waiting.
type load struct {
	*lentRig
	made   atomic.Int64
	cancel context.CancelFunc
	makers sync.WaitGroup
}

func (r *lentRig) startLoad(backlog int, life time.Duration) *load {
	var template corev1.Pod
	kubetest.Must(r.t, yaml.Unmarshal([]byte(lentPod("load", "64Mi", fmt.Sprintf("annotations: {%s: %v},", runFor, life), "")), &template))
	ctx, cancel := context.WithCancel(r.t.Context())
	l := &load{lentRig: r, cancel: cancel}
	var names atomic.Int64
	for range min(backlog, 16) {
		l.makers.Go(func() {
			for pause := time.Duration(0); mono.Sleep(ctx, pause) == nil; {
				if pause = 20 * time.Millisecond; int(l.made.Load())-l.bound() >= backlog {
					continue
				}
				pod := template.DeepCopy()
				pod.Name = fmt.Sprint("load-", names.Add(1))
				if _, err := r.API.Pods("default").Create(r.t.Context(), pod, metav1.CreateOptions{}); err == nil { // The webhook may be down.
					l.made.Add(1)
					pause = 0
				}
			}
		})
	}
	r.t.Cleanup(l.makers.Wait)
	return l
}

func (l *load) bound() int {
	l.kubelets.mu.Lock()
	defer l.kubelets.mu.Unlock()
	return len(l.kubelets.boundAt)
}

func (l *load) awaitMore(pods int) {
	l.t.Helper()
	goal := l.bound() + pods
	kubetest.Await(l.t, fmt.Sprint(goal, " pods to be bound"), func() bool { return l.bound() >= goal })
}

// finish checks that each pod has succeeded, unless its machine killed it, and then that it was deleted with that reason. It returns the kills.
func (l *load) finish() map[string]int {
	l.t.Helper()
	l.cancel()
	l.makers.Wait()
	kubetest.Await(l.t, "every pod to end", func() bool {
		return l.Kubectl("get", "pods", "--field-selector=status.phase!=Succeeded", "-o", "name") == ""
	})
	l.awaitEmpty()
	l.kubelets.mu.Lock()
	names := slices.Collect(maps.Keys(l.kubelets.byName))
	l.kubelets.mu.Unlock()
	kills := map[string]int{}
	for _, name := range names {
		kubetest.Await(l.t, "the end of "+name, func() bool {
			return kubeapi.Finished(l.kubelets.last(name)) || l.kubelets.last(name).DeletionTimestamp != nil
		})
		pod := l.kubelets.last(name)
		if pod.DeletionTimestamp == nil {
			continue
		}
		_, end := l.machines.of(string(pod.UID))
		if reason := l.awaitDisrupted(name); !end.Reason.Kill() || reason != kubeapi.ReasonOf(end.Reason) {
			l.t.Errorf("%s was deleted with the reason %s, and its machine has the end %v", name, reason, end.Reason)
		}
		kills[kubeapi.ReasonOf(end.Reason)]++
	}
	return kills
}

// cpuByProgram returns the seconds of CPU that the test, and each program that it has started, have used.
func cpuByProgram(t *testing.T) map[string]float64 {
	all, err := procfs.AllProcs()
	kubetest.Must(t, err)
	used := map[string]float64{}
	for _, p := range all {
		if stat, err := p.Stat(); err == nil && (stat.PID == os.Getpid() || stat.PPID == os.Getpid()) {
			used[stat.Comm] += stat.CPUTime()
		}
	}
	return used
}

func TestLentPodsAreBoundOnlyToRoomWhileNodesShrinkAndGrantsAreLate(t *testing.T) {
	takeTurn(t, 1)
	const late, before, after, slice = 3 * time.Second, 20 * time.Second, 20 * time.Second, 5 * time.Second
	surging, surgeAt := *lentNodes*3/10, before+15*time.Second+time.Duration(*lentNodes)*4*time.Millisecond
	r, gate := newLentRig(t, lendingFleet(*lentNodes-surging, surging, surgeAt), 1), new(netfault.Gate) // A second broker would double the open files.
	r.operate("pools: [{name: default, cap: {memory: "+*lentCap+"}}]", "policy", "set", "-")
	adapter := r.runAdapterBehind(gate)
	l := r.startLoad(*lentNodes/2, 10*time.Second)
	l.awaitMore(1)
	gate.Set(netfault.Conditions{Delay: late})
	surge := r.sublet.Origin.Add(surgeAt)
	time.Sleep(time.Until(surge.Add(-before))) // The scenario goes by the clock.
	usedBefore := cpuByProgram(t)
	time.Sleep(time.Until(surge.Add(after)))
	used := cpuByProgram(t)
	gate.Set(netfault.Conditions{})
	kills := l.finish()

	rates, mean := make([]float64, (before+after)/slice), 0.0
	r.kubelets.mu.Lock()
	defer r.kubelets.mu.Unlock()
	for _, at := range r.kubelets.boundAt {
		if since := at.Sub(surge) + before; since >= 0 && since < before+after {
			rates[since/slice] += 1 / slice.Seconds()
			mean += 1 / (before + after).Seconds()
		}
	}
	counts, err := testutil.CollectAndFormat(adapter, expfmt.TypeTextPlain, "sublet_kube_containers_total")
	kubetest.Must(t, err)
	t.Logf("%s%d nodes, of which %d shrank; %d pods; kills: %v", counts, *lentNodes, surging, len(r.kubelets.byName), kills)
	for _, program := range slices.Sorted(maps.Keys(used)) {
		t.Logf("%s used %.1f cores", program, (used[program]-usedBefore[program])/(before+after).Seconds())
	}
	t.Logf("%.0f pods a second; in each %v, from %v before the surge: %.0f", mean, slice, before, rates)
	if mean < *lentRate || *lentRate > 0 && len(kills) == 0 {
		t.Errorf("want %v pods a second, and a surge that kills some", *lentRate)
	}
}

func TestLentPodsOutliveFaultsOfTheAdaptersTheSchedulerAndTheLedger(t *testing.T) {
	takeTurn(t, 1)
	r := newLentRig(t, lendingFleet(10, 0, 0), 3)
	r.setPolicy("")
	far := r.startAdapter("--webhook-listen=127.0.0.1:0")
	r.awaitActive(far)
	near := r.startAdapter("--standby") // Kubernetes calls only this one, so it must relay.
	l := r.startLoad(20, time.Second)
	l.awaitMore(40)

	far.Signal(syscall.SIGSTOP)
	r.awaitActive(near)
	l.awaitMore(40)
	far.Signal(syscall.SIGCONT)
	l.awaitMore(40)

	near.Kill()
	r.startAdapter("--standby")
	l.awaitMore(40)

	r.sublet.Stop(leader(r.rig))
	l.awaitMore(40)

	r.Scheduler.Kill()
	r.StartLendingScheduler(r.Lending)
	l.awaitMore(40)
	if kills := l.finish(); len(kills) > 0 {
		t.Errorf("faults killed pods: %v", kills)
	}
}

// The scheduler runs on, though its watches may never show what has gone back.
func TestLentPodsDoNotRunAgainAfterARestoreOfEtcd(t *testing.T) {
	restoreUnderLentPods(t, (*lentRig).Restore)
}

func TestLentPodsDoNotRunAgainAfterARestoreOfEtcdAndARestartOfTheScheduler(t *testing.T) {
	restoreUnderLentPods(t, func(r *lentRig, snapshot string) {
		r.Scheduler.Kill()
		r.Restore(snapshot)
		r.StartLendingScheduler(r.Lending)
	})
}

func restoreUnderLentPods(t *testing.T, restore func(r *lentRig, snapshot string)) {
	r, _ := newLentPool(t, 1)
	r.Apply(lentPod("first", large, "", "") + lentPod("second", large, "", "") + lentPod("long", "10Mi", "", ""))
	r.awaitRunning("first")
	r.awaitRunning("long")
	snapshot := r.Snapshot()
	renewal := func() string {
		return r.Kubectl("-n", "kube-node-lease", "get", "lease/sublet", "-o", "jsonpath={.spec.renewTime}")
	}
	saved := renewal()
	kubetest.Await(t, "the Lease to be renewed", func() bool { return renewal() != saved })
	r.Kubectl("delete", "pod/first")
	r.awaitRunning("second")
	r.kubelets.show(r.kubelets.last("second"), corev1.PodSucceeded) // Only once, so that its admission lasts if it is bound again.
	r.AwaitValue("pod/second", phase, "Succeeded")
	restore(r, snapshot)
	for _, name := range []string{"first", "second"} { // The machines fail the test if either is admitted again.
		kubetest.Await(t, name+" to be deleted, or bound to the admission that it has", func() bool {
			pod := r.kubelets.last(name)
			_, end := r.machines.of(string(pod.UID))
			return r.Get("pod/"+name, ".metadata.uid") == "" || r.Get("pod/"+name, ".metadata.deletionTimestamp") != "" ||
				end.Reason == 0 && r.Get("pod/"+name, ".spec.nodeName") == r.admissions.nodeOf(pod)
		})
	}
	if _, end := r.machines.of(r.Get("pod/long", ".metadata.uid")); end.Reason != 0 || r.Get("pod/long", ".metadata.deletionTimestamp") != "" {
		t.Errorf("the pod that ran throughout was ended, as %v", end.Reason)
	}
}

func TestLentPodsOfALostNodeAreFailedForTheirJob(t *testing.T) {
	r, _ := newLentPool(t, 1)
	r.setPolicy("lease: {hold: 10s, expiry: 11s}")
	r.Apply(lentPod("stranded", "10Mi", "finalizers: [test/as-a-job-would],", ""))
	node := r.awaitRunning("stranded")
	r.kubelets.mu.Lock()
	r.kubelets.down = node
	r.kubelets.mu.Unlock()
	r.sublet.Fleet.Stop()
	if reason := r.awaitDisrupted("stranded"); reason != "NodeLost" {
		t.Errorf("it was deleted as %s", reason)
	}
	r.AwaitValue("pod/stranded", phase+"} {.metadata.deletionGracePeriodSeconds", "Failed 0")
}
