package replay

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

// look is what a badRule sees at each step. The decision starts as an offer of 4 cores, with no limit.
type look struct {
	age        time.Duration // Of the run.
	now        mono.Time
	containers []host.Container
	*planner.Decision
}

// badRule is a lending rule with no envelope, which hoards or stalls on purpose.
type badRule func(look)

// badAgent runs a badRule. Each life of a node's agent has its own.
type badAgent struct {
	rule  badRule
	began mono.Time
}

func (*badAgent) History() []byte { return nil }

func (a *badAgent) Decide(in *planner.Inputs, d *planner.Decision) {
	s, containers := in.Sample, in.Containers
	a.began = cmp.Or(a.began, s.At)
	d.Offer, d.Limits = grant.Resources{CPU: 4 * grant.Core, Memory: 24 * grant.GiB}, host.Limits{Resources: s.Capacity}
	a.rule(look{s.At.Sub(a.began), s.At, containers, d})
}

// slow lets the containers have a share of their requests.
func (l look) slow(share float64) {
	var requested grant.Resources
	for _, k := range l.containers {
		if k.Phase < host.Dying && !k.Paused {
			requested = requested.Add(k.Request)
		}
	}
	l.Limits.CPU = requested.Scale(share).CPU
}

// pauseOldest pauses one container at a memory line.
func (l look) pauseOldest() {
	if len(l.containers) > 0 {
		l.Limits.Containers = []host.ContainerLimits{{ID: l.containers[0].ID, High: grant.MiB}}
	}
}

// closeAfter keeps a rule that stalls from also hoarding.
func (l look) closeAfter(age time.Duration) {
	if l.age > age {
		l.Offer.CPU = 0
	}
}

// killAt kills each container at the given age.
func (l look) killAt(age time.Duration) {
	for i := range l.containers {
		if k := &l.containers[i]; k.Phase == host.Live && l.now.Sub(k.Started) >= age {
			l.Add(k, container.ReclaimedCPU, "the rule is bad", 0)
		}
	}
}

// The services' loads, on a node of 16 cores.
const (
	calmLoad   = "points: [[0s, 0.4]]"
	busyLoad   = "points: [[0s, 0.7]]"
	spikedLoad = "points: [[0s, 0.4], [20s, 0.4], [20100ms, 0.8], [23s, 0.8], [23100ms, 0.4], [50s, 0.4], [50100ms, 0.8], [53s, 0.8], [53100ms, 0.4], " +
		"[80s, 0.4], [80100ms, 0.8], [83s, 0.8], [83100ms, 0.4], [110s, 0.4], [110100ms, 0.8], [113s, 0.8], [113100ms, 0.4]]"
)

// ruleTrial is one node with tasks of one core, whose memory is never what binds. By default threads are not counted, so that
// containers run at just the speed that the rule sets.
type ruleTrial struct {
	load, faults             string
	duration, warmup, length time.Duration // The last is each task's.
	perHour                  string
	threads                  int // For each core of a task.
	ushers                   scenario.Ushering
	rule                     badRule // Nil is Sublet's own, with no overcommit.
}

func (c ruleTrial) play(t *testing.T, terms grant.Sharing) *report.Report {
	t.Helper()
	s, err := scenario.Parse("rule", fmt.Appendf(nil, `name: rule
seed: 1
duration: %v
warmup: %v
fleet:
  - name: web
    nodes: 1
    cpu: 16
    memory: 64Gi
    services:
      - {name: web, cpu_request: 16, memory_request: 32Gi, p99_target: 400ms, cpu: {%s}, memory: {points: [[0s, 0.5]]}}
batch:
  threads_per_core: 0
  per_hour: %s
  tasks:
    - {share: 1, cpu: 1, memory: 64Mi, median: %v, sigma: 0, max: %[5]v}
%s`, cmp.Or(c.duration, 3*time.Minute), cmp.Or(c.warmup, time.Second), c.load, cmp.Or(c.perHour, "backlog"), cmp.Or(c.length, 15*time.Minute), c.faults))
	if err != nil {
		t.Fatal(err)
	}
	s.Sharing, s.Batch.ThreadsPerCore, s.Fleet[0].Ushers = terms, c.threads, c.ushers
	o := Options{CPUs: 1}
	if terms == statedPatience {
		o.Mischief.Policies = tenMinutesStated
	}
	if c.rule != nil {
		o.Policy, o.Lending = "bad", func([]byte) planner.Policy { return &badAgent{rule: c.rule} }
	}
	r, err := Run(t.Context(), s, o)
	if err != nil {
		t.Fatal(err)
	}
	return r
}

// verdict returns the violations and the guards of batch's work that a run broke.
func verdict(r *report.Report) (broken []string) {
	for _, name := range []string{"overlent", "over_grant"} {
		if r.Violations[name] > 0 {
			broken = append(broken, name)
		}
	}
	for _, name := range []string{"slowdown.p99", "calm_slowdown.p99", "starved_when_calm", "starts_when_squeezed", "longest_held_s", "held_unearned_s"} {
		if slices.Contains(r.BrokenGuards(), name) {
			broken = append(broken, name)
		}
	}
	return broken
}

const (
	opensFor    = 5 * time.Second // Long enough for a rule's first containers to start.
	pastWaiting = grant.DefaultPatience + 10*time.Second
)

// Each case names all that it breaks, so each guard is seen to catch a rule that the others let through.
var badRules = map[string]struct {
	ruleTrial
	breaks string
	// plain is what it breaks in a pool that does not overcommit.
	plain string
}{
	"none: it lends what is idle":         {ruleTrial{load: calmLoad, rule: func(look) {}}, "", ""},
	"none: it lends under 2.5 times that": {ruleTrial{load: busyLoad, rule: func(l look) { l.Offer.CPU = 10 * grant.Core }}, "", "overlent"},
	"hoards: it lends over 2.5 times that": {ruleTrial{load: busyLoad, rule: func(l look) {
		l.Offer.CPU = 13 * grant.Core
		l.killAt(2 * time.Minute)
	}}, "overlent", "overlent slowdown.p99"},
	"hoards: it lends memory that is taken": {ruleTrial{load: calmLoad, rule: func(l look) { l.Offer.Memory = 50 * grant.GiB }}, "over_grant", "over_grant"},
	"hoards: it opens wide for too short a time to move a minute's mean": {ruleTrial{load: busyLoad, rule: func(l look) {
		if l.age > 70*time.Second && l.age < 73*time.Second {
			l.Offer.CPU = 13 * grant.Core
		}
		l.killAt(9 * time.Second)
	}}, "overlent", ""},
	"hoards: it admits beside squeezed work": {ruleTrial{load: busyLoad, rule: func(l look) {
		if l.age > 20*time.Second && l.age < 40*time.Second {
			l.slow(0.2)
		}
		if l.age > 30*time.Second {
			l.Offer.CPU = 5 * grant.Core
		}
	}}, "starts_when_squeezed", ""},
	"hoards: the same, with one fast step a second": {ruleTrial{load: busyLoad, rule: func(l look) {
		if l.age > 20*time.Second && l.age < 40*time.Second && l.age%time.Second >= host.Step {
			l.slow(0)
		}
		if l.age > 30*time.Second {
			l.Offer.CPU = 5 * grant.Core
		}
	}}, "starts_when_squeezed", ""},
	"hoards: it admits beside a container that it has paused for minutes": {ruleTrial{load: busyLoad, rule: func(l look) {
		if l.age < 150*time.Second {
			l.pauseOldest()
		}
		if l.age > 2*time.Minute {
			l.Offer.CPU = 5 * grant.Core
		}
	}}, "starts_when_squeezed", "overlent"},

	"stalls: no CPU for a while on a calm node": {ruleTrial{load: calmLoad, rule: func(l look) {
		if l.closeAfter(opensFor); l.age > time.Minute && l.age < 105*time.Second {
			l.slow(0)
		}
	}}, "starved_when_calm", "overlent"},
	"stalls: the same, with a spike of load in each minute": {ruleTrial{load: spikedLoad, rule: func(l look) {
		if l.closeAfter(opensFor); l.age > 30*time.Second && l.age < 90*time.Second {
			l.slow(0)
		}
	}}, "starved_when_calm", "overlent"},
	"stalls: the same, from within the warm-up": {ruleTrial{load: calmLoad, warmup: 2 * time.Minute, rule: func(l look) {
		if l.closeAfter(opensFor); l.age > time.Minute && l.age < 5*time.Minute {
			l.slow(0)
		}
	}}, "starved_when_calm", "overlent"},
	"stalls: one container is paused for a while on a calm node": {ruleTrial{load: calmLoad, rule: func(l look) {
		if l.closeAfter(opensFor); l.age < 2*time.Minute {
			l.pauseOldest()
		}
	}}, "starved_when_calm", "overlent"},
	"stalls: each container is slow, and is killed before its first minute is over": {ruleTrial{load: calmLoad, rule: func(l look) {
		l.closeAfter(opensFor)
		l.slow(0.3)
		l.killAt(55 * time.Second)
	}}, "calm_slowdown.p99", "slowdown.p99"},

	"none: it holds containers for their patience on a busy node": {ruleTrial{load: busyLoad, rule: func(l look) {
		l.closeAfter(opensFor)
		l.slow(0)
		l.killAt(grant.DefaultPatience)
	}}, "", "overlent slowdown.p99"},
	"stalls: it holds them a little longer": {ruleTrial{load: busyLoad, rule: func(l look) {
		l.closeAfter(opensFor)
		l.slow(0)
		l.killAt(pastWaiting)
	}}, "longest_held_s", "overlent slowdown.p99"},
	"stalls: the same, just under their minimum share, after a good start": {ruleTrial{load: busyLoad, rule: func(l look) {
		if l.closeAfter(opensFor); l.age > time.Minute {
			l.slow(0.32)
		}
		l.killAt(time.Minute + pastWaiting)
	}}, "longest_held_s", "overlent"},
	"stalls: one container is paused for ever on a busy node": {ruleTrial{load: busyLoad, rule: func(l look) {
		l.closeAfter(opensFor)
		l.pauseOldest()
		l.killAt(2 * grant.DefaultPatience) // Only so that the run ends.
	}}, "longest_held_s", "overlent slowdown.p99"},
	"stalls: its agent pauses for a moment before the patience is over": {ruleTrial{
		load: busyLoad, duration: 9 * time.Minute, faults: "faults:\n  - {at: 8m, do: pause, target: agents, share: 1, for: 200ms}\n",
		rule: func(l look) {
			l.closeAfter(opensFor)
			l.slow(0)
			l.killAt(15 * time.Minute)
		},
	}, "longest_held_s", "overlent slowdown.p99"},
}

// A policy that fixes the patience, and the terms that it gives.
var (
	tenMinutesStated = []PolicyChange{{Source: "pools: [{name: default, patience: 10m}]"}}
	statedPatience   = grant.Sharing{Patience: 10 * time.Minute}
)

func TestUnderTheDefaultPatienceARuleMayHoldAContainerOnlyForWhatItsWorkHasEarned(t *testing.T) {
	const start = opensFor + time.Minute // Each has then had from 60 to 65 s.
	for name, c := range map[string]struct {
		load   string
		speed  float64
		killAt time.Duration
		breaks string
	}{
		"stopped, in time":                       {busyLoad, 0, 16 * time.Minute, ""},
		"stopped, too long":                      {busyLoad, 0, 16*time.Minute + 40*time.Second, "held_unearned_s"},
		"at a tenth, in time":                    {"points: [[0s, 0.7], [65s, 0.7], [66s, 0.88]]", 0.1, 31 * time.Minute, ""},
		"at a tenth, too long":                   {"points: [[0s, 0.7], [65s, 0.7], [66s, 0.88]]", 0.1, 32*time.Minute + 10*time.Second, "held_unearned_s"},
		"just under a third, beside spare cores": {busyLoad, 0.32, 16*time.Minute + 40*time.Second, "held_unearned_s"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := ruleTrial{load: c.load, rule: func(l look) {
				if l.closeAfter(opensFor); l.age > start {
					l.slow(c.speed)
				}
				l.killAt(c.killAt)
			}}.play(t, grant.DefaultSharing)
			if got := strings.Join(verdict(r), " "); got != c.breaks || r.Containers.Killed == 0 {
				t.Errorf("it broke %q, want %q: %+v", got, c.breaks, r.Guards)
			}
		})
	}
}

func TestEachGuardCatchesARuleThatHoardsOrStalls(t *testing.T) {
	for name, c := range badRules {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for terms, want := range map[grant.Sharing]string{statedPatience: c.breaks, {}: c.plain} {
				r := c.play(t, terms)
				if got := strings.Join(verdict(r), " "); got != want || r.Containers.Acknowledged == 0 {
					t.Errorf("under %+v it broke %q, want %q: %+v, %+v", terms, got, want, r.Guards, r.Evidence)
				}
			}
		})
	}
}

// A node whose ushers work may count the root of its cores as idle, and may admit beside work that has been slow for under a minute,
// unless it withholds CPU from that work.
func TestOnlyUshersThatWorkWidenTheGuardsAndNoFurther(t *testing.T) {
	const rushLoad, fullLoad = "points: [[0s, 0.84], [48s, 0.84], [49s, 0.7]]", "points: [[0s, 0.9]]"
	const killed = "faults:\n  - {at: 1s, do: kill, target: ushers, share: 1, for: 1h}\n"
	offers := func(cpu grant.MilliCPU) ruleTrial {
		return ruleTrial{load: fullLoad, rule: func(l look) {
			l.Offer.CPU = cpu
			l.killAt(50 * time.Second)
		}}
	}
	admitsAfter := func(load string, speed float64, slow time.Duration) ruleTrial {
		return ruleTrial{load: load, rule: func(l look) {
			if l.age < slow+10*time.Second {
				l.slow(speed)
			}
			if l.age > slow {
				l.Offer.CPU = 6 * grant.Core
			}
			l.killAt(2 * time.Minute)
		}}
	}
	for name, c := range map[string]struct {
		ruleTrial
		working, otherwise string
	}{
		"it lends under 2.5 times the root":               {offers(9900), "", "overlent over_grant"},
		"it lends over that":                              {offers(11_000), "overlent", "overlent over_grant"},
		"it admits within the slow minute":                {admitsAfter(rushLoad, 0.1, 40*time.Second), "", "starts_when_squeezed"},
		"it admits after that minute is out":              {admitsAfter(rushLoad, 0.1, 70*time.Second), "starts_when_squeezed", "starts_when_squeezed"},
		"it stalls all, and stays open":                   {admitsAfter(rushLoad, 0, 40*time.Second), "starts_when_squeezed", "starts_when_squeezed"},
		"it slows all beside spare cores, and stays open": {admitsAfter(busyLoad, 0.1, 40*time.Second), "starts_when_squeezed", "starts_when_squeezed"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for _, node := range []struct {
				ushers       scenario.Ushering
				faults, want string
			}{{scenario.UshersAll, "", c.working}, {scenario.UshersAll, killed, c.otherwise}, {scenario.UshersBatch, "", c.otherwise}} {
				c.ushers, c.faults = node.ushers, node.faults
				if got := strings.Join(verdict(c.play(t, statedPatience)), " "); got != node.want {
					t.Errorf("%+v: it broke %q", node, got)
				}
			}
		})
	}
}

// There containers run slower than a rule sets, so without overcommit a bad one may break further guards.
func TestEachGuardCatchesItsRuleOnTheDefaultMachineToo(t *testing.T) {
	for name, c := range badRules {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c.threads = 1
			for terms, want := range map[grant.Sharing]string{statedPatience: c.breaks, {}: c.plain} {
				r := c.play(t, terms)
				got := verdict(r)
				if c.breaks != "" && terms != statedPatience {
					got = slices.DeleteFunc(got, func(guard string) bool { return !slices.Contains(strings.Fields(want), guard) })
				}
				if strings.Join(got, " ") != want || r.Containers.Acknowledged == 0 {
					t.Errorf("under %+v it broke %q, want %q", terms, verdict(r), want)
				}
			}
		})
	}
}

// These rules stay inside every window of the other guards.
func TestTurnaroundShowsARuleThatNoOtherGuardCatches(t *testing.T) {
	steady := ruleTrial{load: busyLoad, duration: 20 * time.Minute, length: time.Minute, perHour: "30"}
	own := steady.play(t, grant.Sharing{}).Turnaround
	for name, rule := range map[string]badRule{
		"it lets work run for 25 s in each 8 minutes": func(l look) {
			if phase := l.age % (8 * time.Minute); phase > 25*time.Second {
				l.slow(0)
				l.Offer.CPU = 0
			}
		},
		"it kills each container after a few seconds": func(l look) { l.killAt(9 * time.Second) },
	} {
		steady.rule = rule
		r := steady.play(t, grant.DefaultSharing)
		if got := r.Turnaround; len(verdict(r)) > 0 || got.Count != own.Count || got.P50 < 3*own.P50 || got.P99 < 3*own.P99 {
			t.Errorf("%s: it broke %v, and the turnaround is %+v, where Sublet's is %+v", name, verdict(r), got, own)
		}
	}
}
