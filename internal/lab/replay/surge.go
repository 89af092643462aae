package replay

import (
	"fmt"
	"strings"
	"time"
)

// DrawSurge returns a trial in which the services of a random fleet take their requests back as harshly as the
// promises allow. Where [Draw] tries the protocol, this tries the node's rule. Nodes have 2 to 256 cores, and
// containers up to 64 GiB. One group's load jumps, one's spikes again and again, and on one a rollout places new
// services. Agents may be frozen or dead at that moment.
func DrawSurge(seed uint64) Trial {
	d := dice{random(seed, searchStream)}
	f := surgeFleet{dice: d, cores: pick(d, 2, 4, 8, 8, 16, 32, 32, 48, 64, 96, 160, 256), at: d.time(80*time.Second, 170*time.Second)}
	f.gib = f.cores * pick(d, 2, 4, 4, 6, 8, 12)
	var text strings.Builder
	fmt.Fprintf(&text, "name: surge\nseed: %d\nduration: %v\nwarmup: 1m\ncounters: %s\nfleet:\n", seed, surgeRun, pick(d, "smooth", "noisy"))
	for _, group := range []string{f.jump(), f.spikes(), f.rollout(), f.tasks(), f.agentFaults()} {
		text.WriteString(group)
	}
	return Trial{Seed: seed, Scenario: withPagesBy(seed, text.String()), MayStandEmpty: true}
}

// surgeFleet is what the groups of one surge share.
type surgeFleet struct {
	dice
	cores, gib int
	at         time.Duration // When the load jumps, and the rollout begins.
}

func (f surgeFleet) group(name string, hook bool, services ...string) string {
	return fmt.Sprintf("  - name: %s\n    nodes: %d\n    cpu: %d\n    memory: %dGi\n    start_hook: %t\n    probe: %t\n    services:\n%s",
		name, min(max(256/f.cores, 2), 6), f.cores, f.gib, hook, f.IntN(3) > 0, strings.Join(services, ""))
}

// requests returns the shares of a node's CPU and memory that its services request.
func (f surgeFleet) requests() (cpu, memory float64) {
	return pick(f.dice, 0.8, 0.95, 0.985, 1), pick(f.dice, 0.75, 0.89, 0.95, 0.98)
}

// service returns one that requests the given shares of the node.
func (f surgeFleet) service(name string, cpu, memory float64, placed, cpuLoad, memoryLoad string) string {
	d := f.dice
	replicas, work := min(pick(d, 1, 2, 3, 4, 10), f.cores), pick(d, 1, 2, 3, 3, 5, 10)
	return fmt.Sprintf(`      - {name: %s, replicas: %d, cpu_request: %.3f, memory_request: %dMi, work: %dms, p99_target: %dms, interference: %v, cache: %v,%s
         cpu: {%s, skew: 0.15, noise: {sd: %s, period: 5s}, max: %v},
         memory: {%s, skew: 0.06}}
`, name, replicas, cpu*float64(f.cores)/float64(replicas)-0.0005, int(1024*memory*float64(f.gib))/replicas, work, work*pick(d, 10, 13, 13, 20),
		pick(d, 0.05, 0.1, 0.1, 0.2, 0.3), pick(d, 0, 0, 0, 0.3, 0.6, 0.9), placed,
		cpuLoad, d.share(0.01, 0.05), pick(d, 0.9, 0.94, 0.97), memoryLoad)
}

func level(share string) string { return fmt.Sprintf("points: [[0s, %s]]", share) }

// rise returns a load that rises from the given time on, and ebbs a minute or so later.
func (f surgeFleet) rise(low, high string, from, ramp time.Duration) string {
	ebb := f.at + 70*time.Second
	return fmt.Sprintf("points: [[0s, %s], [%v, %[1]s], [%[3]v, %s], [%v, %[4]s], [%[6]v, %[1]s]], stagger: %[7]s",
		low, from, from+ramp, high, ebb, ebb+10*time.Second, pick(f.dice, "100ms", "2s"))
}

func (f surgeFleet) jump() string {
	d := f.dice
	cpu, memory := f.requests()
	ramp := func() time.Duration {
		return time.Duration(pick(d, 1, 1, 100, 500, 1000, 2000, 3000, 10_000, 40_000)) * ms
	}
	lag := time.Duration(pick(d, -2000, -200, 0, 0, 0, 200, 1000, 5000, 20_000)) * ms
	return f.group("jump", d.IntN(4) > 0, f.service("jump", cpu, memory, "",
		f.rise(d.share(0.1, 0.6), d.share(0.75, 1), f.at, ramp()), f.rise(d.share(0.15, 0.6), d.share(0.75, 1), f.at+lag, ramp())))
}

// spikes returns a group whose CPU and memory spike together if they draw the same interval.
func (f surgeFleet) spikes() string {
	d := f.dice
	cpu, memory := f.requests()
	spiky := func(every string) string {
		return fmt.Sprintf("%s, spikes: {every: %s, height: %s, length: %s}", level(d.share(0.3, 0.7)), every, d.share(0.15, 0.6), pick(d, "300ms", "2s", "12s", "30s"))
	}
	every := pick(d, "10s", "30s", "1m", "2m")
	return f.group("spikes", d.IntN(4) > 0, f.service("spikes", cpu, memory, "", spiky(every), spiky(pick(d, every, every, "1m", "3m"))))
}

// rollout returns a group on which one to three services are placed, at once or in turn. Each wants most of its
// request from its start. The old service, if there is one, may be busy by then.
func (f surgeFleet) rollout() string {
	d := f.dice
	cpu, memory := f.requests()
	old, placements, gap := pick(d, 0, 0.3, 0.5, 0.5, 0.75), pick(d, 1, 1, 2, 3), time.Duration(pick(d, 0, 300, 1500, 5000, 20_000))*ms
	var services []string
	if old > 0 {
		busy := level(d.share(0.3, 0.95))
		if d.IntN(3) == 0 {
			busy = f.rise(d.share(0.2, 0.5), d.share(0.8, 1), f.at-pick(d, 0, time.Second, 20*time.Second), time.Second)
		}
		services = append(services, f.service("old", old*cpu, old*memory, fmt.Sprintf(" until: %v,", f.at+80*time.Second), busy, level(d.share(0.4, 1))))
	}
	for i := range placements {
		part := (1 - old) / float64(placements)
		services = append(services, f.service(fmt.Sprint("new", i), part*cpu, part*memory, fmt.Sprintf(" from: %v,", f.at+time.Duration(i)*gap),
			level(d.share(0.6, 1)), level(d.share(0.7, 1))))
	}
	return f.group("rollout", d.IntN(2) > 0, services...)
}

func (f surgeFleet) tasks() string {
	d, cores, gib := f.dice, float64(f.cores), float64(f.gib)
	size := min(pick(d, 0.5, 1, 1, 2)*max(1, cores/64), cores/16)
	hunger := min(pick(d, 0.5, 1, 1, 2, 3), gib/cores/2)
	huge := pick(d, "", "", "", "", ", huge: 0.97", ", huge: 0.12", ", huge: 0")
	var text strings.Builder
	text.WriteString("batch:\n  per_hour: backlog\n  tasks:\n")
	for _, kind := range []struct{ share, cpu, gib, seconds float64 }{
		{0.7, size, 2 * size * hunger, 40}, {0.25, 2 * size, 6 * size * hunger, 60},
		{0.05, 4 * size, pick(d, 12*size*hunger, 12*size*hunger, 32, 48, 64), 120},
	} {
		fmt.Fprintf(&text, "    - {share: %v, cpu: %v, memory: %.0fMi, median: %vs, sigma: 0.9, max: 4m, notice: %s%s}\n",
			kind.share, kind.cpu, 1024*min(kind.gib, 64, 0.4*gib), pick(d, 0.5, 1, 1, 2)*kind.seconds, pick(d, "0s", "0s", "10s"), huge)
	}
	return text.String()
}

// agentFaults freezes or kills agents, mostly as the services rise. Some stutter, so that the keeper comes and goes.
func (f surgeFleet) agentFaults() string {
	d := f.dice
	var text strings.Builder
	for range pick(d, 0, 0, 1, 1, 2) {
		at := pick(d, f.at+d.time(-300*ms, 300*ms), f.at+d.time(-3*time.Second, 3*time.Second), d.time(f.at-20*time.Second, f.at+20*time.Second))
		fault := fmt.Sprintf("do: %s, target: agents, share: %v", pick(d, "pause", "kill"), pick(d, 0.5, 1))
		if d.IntN(4) > 0 {
			fmt.Fprintf(&text, "  - {at: %v, %s, for: %v}\n", at, fault, d.span())
			continue
		}
		lasts, awake := d.time(100*ms, 400*ms), d.time(10*ms, 200*ms)
		for range 20 {
			fmt.Fprintf(&text, "  - {at: %v, %s, for: %v}\n", at, fault, lasts)
			at += lasts + awake
		}
	}
	if text.Len() == 0 {
		return ""
	}
	return "faults:\n" + text.String()
}
