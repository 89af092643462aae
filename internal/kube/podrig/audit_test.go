//go:build linux

package podrig

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/internal/kube/lentpod"
	"sublet.example/sublet/internal/lab/audit/judge"
	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/lab/audit/site"
	"sublet.example/sublet/internal/lab/kit/netfault"
)

var seed = flag.Uint64("seed", 1, "in the audit: it picks the moment of each fault")

// harm is a fault as the audit records it. One with no role is not recorded, and so excuses nothing.
type harm struct {
	kind        record.Harm
	role        record.Role
	begin, mend func()
}

var units = map[record.Role]string{record.Agent: "sublet-agent", record.Plugin: "sublet-nri", record.Kubelet: "kubelet", record.Runtime: "containerd"}

func (a *audit) killed(role record.Role) harm {
	down := "/run/down-" + units[role]
	return harm{record.Kill, role, func() { a.Guest("touch " + down); a.signal("KILL", units[role])() }, func() { a.Guest("rm " + down) }}
}

func (a *audit) paused(role record.Role) harm {
	return harm{record.Pause, role, a.signal("STOP", units[role]), a.signal("CONT", units[role])}
}

func pausedBy(role record.Role, signal func(syscall.Signal)) harm {
	return harm{record.Pause, role, func() { signal(syscall.SIGSTOP) }, func() { signal(syscall.SIGCONT) }}
}

func cutOff(role record.Role, gate *netfault.Gate) harm {
	f := cut("", gate, 0, 0)
	return harm{record.Partition, role, f.begin, f.mend}
}

// strike keeps a fault in force for a while, and does some things as it begins.
func (a *audit) strike(h harm, lasts time.Duration, meanwhile ...func()) {
	a.t.Logf("%s: %s %s for %v", time.Now().UTC().Format(time.TimeOnly), h.kind, h.role, lasts)
	h.begin()
	fault, over := record.Fault{From: a.log.Now(), Harm: h.kind, Role: h.role, Targets: []string{string(h.role)}}, time.After(lasts)
	if h.role == record.Agent || h.role == record.Node {
		fault.Targets = []string{Node}
	}
	for _, do := range meanwhile {
		do()
	}
	<-over
	if h.role != "" {
		a.log.Add(record.Event{Fault: &fault})
	}
	h.mend()
}

// cutPower records the one moment at which the machine was certainly off.
func (a *audit) cutPower() {
	before := a.log.Now()
	a.PowerCut()
	a.Await("a census after the boot", func() bool { return a.guest.Booted() > before })
	off := a.guest.Booted()
	a.log.Add(record.Event{At: off, Fault: &record.Fault{From: off, Harm: record.Kill, Role: record.Node, Targets: []string{Node}}})
}

// outdateAsks keeps replacing the grant's version until the adapter has asked under an old one. Both caps leave room for all of the load.
func (a *audit) outdateAsks() {
	setPool := func(fields string) {
		policy := filepath.Join(a.t.TempDir(), "policy.yaml")
		a.must(os.WriteFile(policy, []byte("pools: [{name: default, "+fields+"}]"), 0o600))
		a.Operate("policy", "set", policy)
	}
	since, turn := a.log.Now()+4*time.Second, 0 // An earlier answer may be to an ask that was on its way.
	a.Await("an ask under an old version", func() bool {
		turn++
		setPool(fmt.Sprintf("cap: {memory: %dMi}", 2000+turn%2*200))
		events, err := a.log.Replay()
		a.must(err)
		return slices.ContainsFunc(events, func(e record.Event) bool { return e.At > since && e.Answer != nil })
	})
	setPool("")
}

func (a *audit) expectServiceRestarts(want int) {
	if got := a.Kubectl("get", "-n", "kube-public", "pod/checkout", "-o", "jsonpath={.status.phase} {..restartCount}"); got != fmt.Sprint("Running ", want) {
		a.t.Errorf("the service's phase and restarts are %q", got)
	}
}

func auditedRig(t *testing.T) *Rig {
	return Start(t, Options{Packaged: true, CPUs: 8})
}

// TestAudit holds lent pods to the four promises. journal/designs/auditing-lent-pods.md says which check stands for which.
func TestAudit(t *testing.T) {
	const withinHold, pastHold, pastExpiry, pastAnyLease = 12 * time.Second, 20 * time.Second, 35 * time.Second, 42 * time.Second
	a := startAudit(auditedRig(t))
	random := rand.New(rand.NewPCG(*seed, 0))
	strike := func(h harm, lasts time.Duration, meanwhile ...func()) {
		time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
		a.strike(h, lasts, meanwhile...)
		a.awaitLoad()
	}
	delay := func(by time.Duration) func() {
		return func() { a.adapterToBrokers.Set(netfault.Conditions{Delay: by}) }
	}

	strike(harm{kind: "delay", begin: delay(3 * time.Second), mend: delay(0)}, longer)
	strike(harm{kind: "delay", begin: delay(3 * time.Second), mend: delay(0)}, 0, a.outdateAsks)
	strike(a.killed(record.Agent), brief)
	strike(harm{kind: "no fault", begin: a.intrude, mend: func() {}}, longer, a.surge)
	strike(a.killed(record.Plugin), longer, a.intrude)
	strike(a.paused(record.Plugin), longer, a.intrude)
	strike(a.paused(record.Plugin), longer, a.surge)

	strike(a.killed(record.Runtime), brief)
	strike(a.killed(record.Kubelet), brief)
	strike(a.paused(record.Kubelet), longer, a.surge)
	strike(cutOff(record.Kubelet, a.ToAPIServer), pastAnyLease)

	strike(a.killed(record.Agent), pastHold, a.intrude)
	strike(a.paused(record.Agent), pastHold, a.surge)
	strike(cutOff(record.Node, a.ToBrokers), pastExpiry)

	strike(harm{record.Kill, record.APIServer, a.KillServer, a.StartServer}, longer, a.surge)
	strike(pausedBy(record.APIServer, func(s syscall.Signal) { a.SignalServer(s) }), pastAnyLease)
	strike(cutOff(record.APIServer, &a.adapterToAPIServer), pastAnyLease)

	a.expectServiceRestarts(0)
	a.cutPower()
	a.awaitLoad()
	strike(a.killed(record.Agent), brief)

	strike(pausedBy(record.Scheduler, func(s syscall.Signal) { a.Adapter.Signal(s) }), pastAnyLease)
	strike(cutOff(record.Scheduler, &a.adapterToBrokers), pastAnyLease)
	strike(harm{record.Kill, record.Scheduler, func() { a.Adapter.Kill() }, func() { a.startAdapter(a.taps) }}, longer, a.surge)
	strike(cutOff(record.Node, a.ToBrokers), withinHold, a.surge)
	strike(a.killed(record.Agent), brief)

	a.finish()
	a.expectServiceRestarts(1)
	if verdict := a.verdict(); verdict.Broken() || !verdict.Proven() {
		t.Error("a promise broke, or a check had too few cases")
	}
}

// TestAuditCatchesPlantedBreaches takes away what keeps each promise, and does not tell the judge.
func TestAuditCatchesPlantedBreaches(t *testing.T) {
	a := startAudit(auditedRig(t))
	a.bindIntruder(lentpod.Label + `: "false"`) // It has no latch, and the plugin leaves it alone.

	a.awaitLoad()
	a.Guest("kill -KILL $(pgrep --oldest -f '^" + site.PodProgram + ".*" + holder + "')") // A kill with no reason.
	a.Await("the kill to show", func() bool {
		return a.count(holder, func(p record.Pod) bool { return p.Exit != nil && !p.Deleted }) > 0
	})

	a.signal("STOP", "sublet-keeper")()
	agent := a.paused(record.Agent)
	a.strike(agent, longest, a.surge)

	verdict := a.verdict()
	for name := range strings.FieldsSeq(`pods-stay-in-batch intruder-never-runs true-pod-ends
		keeper-holds-batch lease-runs-out ended-means-gone`) {
		if !slices.ContainsFunc(verdict, func(r judge.Result) bool { return r.Name == name && len(r.Violations) > 0 }) {
			t.Errorf("%s found nothing", name)
		}
	}
}
