package replay

import (
	"fmt"
	"strings"
	"time"
)

// The shape of every rush: it begins once the nodes are full, and ebbs in time for them to fill again.
const (
	surgeAt   = 100 * time.Second
	surgeEnds = 190 * time.Second
	surgeRun  = 5 * time.Minute
)

// DrawRush returns a milder trial than [DrawSurge]: one rush and no faults. On 8 to 96 cores with 2 to 12 GiB each, the services rise to
// as much as 97% of the CPU, and to all of their memory in as little as 2 s.
func DrawRush(seed uint64) Trial {
	d := dice{random(seed, searchStream)}
	cores, perCore := pick(d, 8, 16, 32, 32, 48, 64, 96), pick(d, 2, 4, 4, 6, 8, 12)
	var text strings.Builder
	fmt.Fprintf(&text, "name: surge\nseed: %d\nduration: %v\nwarmup: 1m\ncounters: %s\nfleet:\n", seed, surgeRun, pick(d, "smooth", "smooth", "smooth", "noisy"))
	text.WriteString(d.surging("sudden", cores, perCore, pick(d, 100*ms, time.Second, time.Second, 3*time.Second, 10*time.Second), pick(d, 2, 2, 3, 3, 5, 10)))
	text.WriteString(d.surging("gradual", cores, perCore, pick(d, 5*time.Second, 30*time.Second, time.Minute), pick(d, 5, 20, 60)))
	text.WriteString("batch:\n  per_hour: backlog\n  tasks:\n")
	size, hunger := min(pick(d, 0.5, 1, 1, 2), float64(cores)/16), min(pick(d, 0.5, 1, 1, 2, 3), float64(perCore)/2)
	for _, kind := range []struct{ share, cpu, gib, seconds float64 }{{0.7, 1, 2, 40}, {0.25, 2, 6, 60}, {0.05, 4, 12, 120}} {
		fmt.Fprintf(&text, "    - {share: %v, cpu: %v, memory: %.0fMi, median: %vs, sigma: 0.9, max: 4m}\n",
			kind.share, size*kind.cpu, 1024*min(size*hunger*kind.gib, 32), pick(d, 0.5, 1, 1, 2)*kind.seconds)
	}
	return Trial{Seed: seed, Scenario: withPagesBy(seed, text.String())}
}

// surging returns a group whose services take so long to reach their peak of CPU, and so many seconds to reach that of memory.
func (d dice) surging(name string, cores, perCore int, cpuRamp time.Duration, memoryRamp int) string {
	replicas, work := pick(d, 1, 2, 3, 4), pick(d, 1, 2, 3, 3, 5, 10)
	cpu, memory := float64(cores)*pick(d, 0.8, 0.95, 0.985, 1), float64(cores*perCore)*pick(d, 0.75, 0.89, 0.89, 0.95)
	rush := func(low, high string, from, ramp time.Duration) string {
		return fmt.Sprintf("points: [[0s, %s], [%v, %[1]s], [%[3]v, %s], [%v, %[4]s], [%[6]v, %[1]s]], stagger: 2s",
			low, from, from+ramp, high, surgeEnds, surgeEnds+10*time.Second)
	}
	lag := time.Duration(pick(d, -2, 0, 0, 0, 1, 5, 20)) * time.Second
	return fmt.Sprintf(`  - name: %s
    nodes: 12
    cpu: %d
    memory: %dGi
    services:
      - {name: %[1]s, replicas: %[4]d, cpu_request: %.3f, memory_request: %.0fMi, work: %dms, p99_target: %dms, interference: %v,
         cpu: {%s, skew: 0.15, noise: {sd: %s, period: 5s}, max: %v},
         memory: {%s, skew: 0.06}}
`, name, cores, cores*perCore, replicas, cpu/float64(replicas)-0.0005, 1024*memory/float64(replicas), work, work*pick(d, 10, 13, 13, 20), pick(d, 0.05, 0.1, 0.1, 0.2, 0.3),
		rush(d.share(0.25, 0.55), d.share(0.75, 0.95), surgeAt, cpuRamp), d.share(0.01, 0.05), pick(d, 0.9, 0.94, 0.97),
		rush(d.share(0.3, 0.6), d.share(0.75, 0.95), surgeAt+lag, time.Duration(memoryRamp)*time.Second))
}
