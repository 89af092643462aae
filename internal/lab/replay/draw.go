package replay

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"time"

	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/internal/ledger"
)

// calm is how long a trial runs after its last fault has healed.
const calm = 45 * time.Second

// plainSeeds is the last seed that has no flapping, no trap and no rival scheduler.
const plainSeeds = 100_000

// soundSeeds is the last seed that has no twin, and no machine that can't be read or limited.
const soundSeeds = 1_000_000

// onePoolSeeds is the last seed that has a single pool.
const onePoolSeeds = 2_000_000

// wholeFaultSeeds is the last seed that has no [Partial], and no more than three members.
const wholeFaultSeeds = 7_000_000

// Trial is one random case of the search: a small fleet, with much going wrong at once.
//
// The table of seeds that found bugs depends on what a seed draws, so new kinds of trouble go to higher seeds only.
type Trial struct {
	Seed     uint64
	Scenario string // As a file would have it.
	Mischief Mischief
	Past     Past
	// MayStandEmpty says that a node may rightly lend nothing to the end, so that it is no sign of a failure to recover.
	MayStandEmpty bool

	hostile bool
}

// Draw returns the trial of a seed.
func Draw(seed uint64) Trial {
	d := dice{random(seed, searchStream)}
	brokers := pick(d, 1, 3, 3, 3, 3, 4)
	members := ""
	if seed > wholeFaultSeeds {
		brokers = pick(d, 3, 5)
		members = fmt.Sprintf("members: %d\n", brokers)
	}
	faults, healed := d.faults(brokers)
	duration := healed + calm
	if seed > soundSeeds {
		duration += calm // A twin that claims a name just as its node is lost keeps it until it is lost in turn.
	}
	var text strings.Builder
	text.WriteString(members)
	fmt.Fprintf(&text, "name: search\nseed: %d\nduration: %v\nbrokers: %d\nfleet:\n", seed, duration, brokers)
	fleet := 0
	for number := range pick(d, 1, 1, 2) {
		group, nodes := d.group(number, healed)
		text.WriteString(group)
		fleet += nodes
	}
	text.WriteString(d.batch(healed) + faults)
	mischief := d.mischief(healed)
	if seed > plainSeeds {
		text.WriteString(d.flapping(healed) + d.trap(healed, fleet))
		for range pick(d, 0, 0, 1, 3) {
			mischief.Rivals = append(mischief.Rivals, d.time(0, healed))
		}
	}
	if seed > soundSeeds {
		for range pick(d, 0, 1, 5) {
			mischief.Twins = append(mischief.Twins, d.time(0, healed-10*time.Second))
		}
		for range pick(d, 0, 1, 3) {
			from := pick(d, 0, d.time(0, healed), d.time(0, healed), d.time(0, healed))
			mischief.HostFaults = append(mischief.HostFaults, HostFault{d.IntN(fleet), from, min(from+d.span(), healed), d.IntN(2) == 0})
		}
	}
	if seed > onePoolSeeds {
		mischief.TwoPools, mischief.Policies = true, d.poolChanges(healed)
	}
	if seed > wholeFaultSeeds {
		mischief.Partials = d.partials(healed, brokers, fleet)
	}
	return Trial{Seed: seed, Scenario: withPagesBy(seed, text.String()), Mischief: mischief}
}

func (t Trial) String() string { return fmt.Sprintf("%s# and: %+v\n", t.Scenario, t.Mischief) }

type dice struct{ *rand.Rand }

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }

func (d dice) share(least, most float64) string {
	return fmt.Sprintf("%.2f", least+d.Float64()*(most-least))
}

func (d dice) time(least, most time.Duration) time.Duration {
	return (least + time.Duration(d.Int64N(int64(most-least)+1))).Truncate(ms)
}

// span is a length of time near one of the protocol's own, or well between them.
func (d dice) span() time.Duration {
	near := time.Duration(pick(d, 100, 700, 1000, 2000, 3000, 5000, 5000, 8000, 10000, 15000, 15000, 20000, 30000, 40000)) * ms
	return d.time(near*7/10, near*13/10)
}

func (d dice) group(number int, healed time.Duration) (text string, nodes int) {
	cores, replicas, nodes := pick(d, 8, 16, 32), pick(d, 1, 2), pick(d, 1, 1, 2, 3)
	return fmt.Sprintf(`  - name: g%d
    nodes: %d
    cpu: %d
    memory: %dGi
    services:
      - {name: s%[1]d, replicas: %[5]d, cpu_request: %d, memory_request: %dGi, p99_target: 40ms,
         cpu: {%s, noise: {sd: %s, period: 3s}, max: 0.88},
         memory: {%s}}
`, number, nodes, cores, 4*cores, replicas, cores/replicas, 7*cores/2/replicas,
		d.load(healed, 0), d.share(0, 0.04), d.load(healed, 2*time.Second)), nodes
}

// load moves between random levels until healed, each move taking at least quickest, and is then low.
func (d dice) load(healed, quickest time.Duration) string {
	level := d.share(0.1, 0.6)
	var points strings.Builder
	fmt.Fprintf(&points, "[0s, %s]", level)
	for at := d.time(time.Second, 30*time.Second); at < healed-10*time.Second; at += d.time(time.Second, 30*time.Second) {
		fmt.Fprintf(&points, ", [%v, %s]", at, level)
		at, level = at+d.time(quickest, 5*time.Second), d.share(0.1, 0.9)
		fmt.Fprintf(&points, ", [%v, %s]", at, level)
	}
	return fmt.Sprintf("points: [%s, [%v, %s], [%v, 0.2]], stagger: 1s", &points, healed, level, healed+time.Second)
}

func (d dice) batch(healed time.Duration) string {
	var text strings.Builder
	fmt.Fprintf(&text, "batch:\n  per_hour: %s\n  bursts: [{at: %v, containers: %d}]\n  tasks:\n",
		pick(d, "backlog", "backlog", "5000"), d.time(0, healed), pick(d, 1, 20))
	for _, size := range []string{"cpu: 1, memory: 2Gi", pick(d, "cpu: 0.5, memory: 4Gi", "cpu: 2, memory: 6Gi")} {
		fmt.Fprintf(&text, "    - {share: 0.5, %s, median: %v, sigma: 0.8, max: 50s, notice: %s, priority: %d}\n",
			size, pick(d, "2s", "8s", "20s", "40s"), pick(d, "0s", "0s", "1s", "20s"), d.IntN(2))
	}
	return text.String()
}

// These lists must not change, or old seeds would draw other trials.
var (
	drawnActions = []scenario.Action{
		scenario.Kill, scenario.Pause, scenario.Partition, scenario.Wipe, scenario.Rollback, scenario.Delay, scenario.Deafen, scenario.Mute,
		scenario.Clock, scenario.SlowDisk,
	}
	drawnTargets = []scenario.Target{scenario.Leader, scenario.Follower, scenario.Brokers, scenario.Scheduler, scenario.Agents, scenario.Nodes}
)

// faults returns faults that mostly overlap, and when the last has healed.
func (d dice) faults(brokers int) (text string, healed time.Duration) {
	text, healed = "faults:\n", 20*time.Second
	at := d.time(0, 20*time.Second)
	for range 1 + d.IntN(9) {
		do, target := pick(d, drawnActions...), pick(d, drawnTargets...)
		for !do.Strikes(target) || target == scenario.Follower && brokers == 1 {
			do, target = pick(d, drawnActions...), pick(d, drawnTargets...)
		}
		lasts, more := d.span(), ""
		if target != scenario.Leader && target != scenario.Scheduler {
			more = pick(d, "", ", share: 0.6", ", share: 1")
		}
		switch do {
		case scenario.Clock:
			more += ", by: " + pick(d, "-36h", "-5s", "5s", "36h")
		case scenario.Rollback:
			more += fmt.Sprint(", by: ", d.span())
		case scenario.Delay, scenario.SlowDisk:
			more += fmt.Sprint(", by: ", d.time(ms, pick(d, time.Second/2, 4*time.Second, 12*time.Second)))
		default:
		}
		text += fmt.Sprintf("  - {at: %v, do: %s, target: %s, for: %v%s}\n", at, do, target, lasts, more)
		healed = max(healed, at+lasts)
		// The next one strikes during this one, or as the system is recovering from it.
		at += pick(d, d.time(0, lasts/4), d.time(0, lasts), min(lasts, 8*time.Second)+d.time(0, time.Second))
	}
	return text, healed
}

// flapping returns runs of short faults, each of which strikes a part as it is coming back from the last.
func (d dice) flapping(healed time.Duration) string {
	var text strings.Builder
	for range d.IntN(3) {
		do := pick(d, scenario.Kill, scenario.Kill, scenario.Pause, scenario.Mute, scenario.Deafen)
		target := pick(d, "leader", "brokers", "scheduler", "agents, share: 1", "agents")
		pace, at := pick(d, 100*ms, time.Second, 7*time.Second), d.time(0, healed)
		for range 12 {
			if lasts := d.time(ms, pace); at+lasts <= healed {
				fmt.Fprintf(&text, "  - {at: %v, do: %s, target: %s, for: %v}\n", at, do, target, lasts)
				at += lasts + d.time(0, 2*pace)
			}
		}
	}
	return text.String()
}

// traps are the pairs of faults that some of the protocol's rules are there for, and that chance seldom lines up.
// All but the first two leave a node cut off for good.
var traps = [][2]string{
	{"mute, target: agents, share: 1, for: 8s", "kill, target: nodes, share: 1, for: 2s"},
	{"mute, target: agents, share: 1, for: 8s", "wipe, target: agents, share: 1, for: 6s"},
	{"kill, target: brokers, share: 1, for: 1s", "partition, target: agents"},
	{"mute, target: leader, for: 6s", "deafen, target: agents"},
	{"pause, target: brokers, for: 6s", "kill, target: nodes"},
}

func (d dice) trap(healed time.Duration, fleet int) string {
	i, at := d.IntN(2*len(traps)), d.time(0, healed-10*time.Second)
	if i >= len(traps) || i >= 2 && fleet == 1 {
		return ""
	}
	return fmt.Sprintf("  - {at: %v, do: %s}\n  - {at: %v, do: %s}\n", at, traps[i][0], at+d.time(0, 4*time.Second), traps[i][1])
}

func (d dice) mischief(healed time.Duration) Mischief {
	m := Mischief{
		Window: pick(d, 5*ms, 20*ms, 20*ms, 50*ms, 100*ms),
		Drift:  pick(d, 0, 500e-6), // The most by which NTP slews a clock.
		Limits: pick(d, ledger.DefaultLimits, ledger.Limits{History: 4, Unread: 1000}, ledger.Limits{History: 1, Unread: 8}),
		Until:  healed, Log: pick(d, 0, 0, 0.02, 0.3), CancelEvery: pick(d, 0, 0, 300*ms, 2*time.Second),
	}
	if changes := pick(d, 0, 0, 1, 3); changes > 0 {
		at := time.Duration(0)
		for range changes {
			at = d.time(at, (at+healed)/2)
			m.Policies = append(m.Policies, PolicyChange{at, d.policy(at)})
		}
		m.Policies = append(m.Policies, PolicyChange{At: healed})
	}
	return m
}

func (d dice) policy(at time.Duration) string {
	pool := []string{"name: default, grace: " + pick(d, "0s", "3s", "1m")}
	for _, rule := range []string{
		"lease: " + pick(d, "{hold: 10s, expiry: 15s}", "{hold: 10s, expiry: 25s}", "{hold: 25s, expiry: 40s}"),
		pick(d, "cap: {cpu: 25%}", "reserve: {memory: 30%}", "cordon: true", "stop: true"),
		"no_squeeze: true",
		"regrowth: {step: 20%, every: 2s}",
		"early_warning: {share: 30%, halt: 5s}",
	} {
		if d.IntN(3) == 0 {
			pool = append(pool, rule)
		}
	}
	drain := fmt.Sprintf(", nodes: [{name: g0-0, drain_by: %s}]", simnode.Wall(at+d.span()).Format(time.RFC3339))
	return fmt.Sprintf("{pools: [{%s}]%s}", strings.Join(pool, ", "), pick(d, "", "", drain))
}

// poolChanges moves nodes between two pools, gives the pools totals and leases of their own, and takes one away.
func (d dice) poolChanges(healed time.Duration) []PolicyChange {
	split := func(mine, others string) string {
		return fmt.Sprintf("pools: [{name: %s, match: {%s: %s}%s}, {name: default%s}]", otherPool, halfLabel, pick(d, halves[:]...), others, mine)
	}
	rule := func() string {
		return pick(d, "", "", ", total: {cpu: 3}", ", total: {memory: 5Gi}", ", stop: true", ", lease: {hold: 10s, expiry: 15s}", ", lease: {hold: 25s, expiry: 40s}")
	}
	changes := []PolicyChange{{0, split(rule(), rule())}}
	for at, left := time.Duration(0), pick(d, 0, 1, 4); left > 0; left-- {
		at = d.time(at, (at+healed)/2)
		changes = append(changes, PolicyChange{at, pick(d, split(rule(), rule()), split(rule(), rule()), "")})
	}
	return append(changes, PolicyChange{healed, split("", "")})
}

// withPagesBy gives each even seed a machine on which no heap starts huge, as where the kernel has no huge pages to give.
func withPagesBy(seed uint64, scenario string) string {
	return strings.Replace(scenario, "\nbatch:\n", fmt.Sprintf("\nbatch:\n  born_huge: %t\n", seed%2 == 1), 1)
}
