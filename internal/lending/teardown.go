package lending

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

// fullShare is the part of a machine that is expected to stay idle at the top of a surge.
const fullShare = 0.05

// longestQueue is the most seconds of teardown that kills for CPU begin at once. More victims would free no faster. They would
// all go at the same late moment, and their requests stay allocated until then.
const longestQueue = 1.0

// victimCores is what dying containers can count on between them: a part of the idle cores, and half a core by weight.
func victimCores(idle float64) float64 { return 0.5 + idle/2 }

// teardown estimates how fast victims give memory back between them. That takes CPU, and a surge in memory often
// comes with one in CPU. The zero value expects a full machine.
type teardown struct {
	used          time.Duration // By everything but batch, at the last sample.
	idle, earlier float64       // In cores: now, and a moment ago.
	ahead         float64       // In a second, if a fall goes on.
	// interference is the services', where it is known. Victims disturb them too, and so get less of what is idle.
	interference float64

	batch    grant.Bytes // Held at the last sample.
	flowedAt mono.Time   // When that last fell fast.
}

func (t *teardown) add(s *host.Sample, span time.Duration) {
	const lag = 0.3
	used, capacity := s.OtherCPU, s.Capacity.CPU.Cores()
	for i := range s.Services {
		used += s.Services[i].CPU
	}
	if used >= t.used && span <= longestSpan { // Counters fall when a service leaves.
		ease(&t.idle, max(0, capacity-float64(used-t.used)/float64(span)), span.Seconds(), 0.1)
		ease(&t.earlier, t.idle, span.Seconds(), lag)
		t.ahead = max(t.idle-max(0, t.earlier-t.idle)/lag, min(t.idle, fullShare*capacity))
		usual := crowd{capacity: capacity, demand: capacity - t.ahead, interference: usualInterference}
		actual := usual
		actual.interference = max(usualInterference, t.interference)
		t.ahead *= fill(actual.room(), usual.room())
	}
	if float64(t.batch-s.BatchMemory) > float64(freeRate)/10*span.Seconds() {
		t.flowedAt = s.At
	}
	t.used, t.batch = used, s.BatchMemory
}

// takes returns how long victims need to give back so much between them.
func (t *teardown) takes(memory grant.Bytes) time.Duration {
	return KillTime(grant.Bytes(float64(memory) / victimCores(t.ahead)))
}

// headStart returns the memory that must be free already, where the services take so many bytes a second and victims
// can't keep up. That may go on until batch has given back all that it holds, or the services have their requests.
func (t *teardown) headStart(s *host.Sample, growth float64, held grant.Bytes) grant.Bytes {
	flow := victimCores(t.ahead) * float64(freeRate)
	if growth <= flow {
		return 0
	}
	var wanted grant.Bytes
	for i := range s.Services {
		wanted += max(0, s.Services[i].Request.Memory-s.Services[i].Memory)
	}
	return grant.Bytes((growth - flow) * min(float64(held)/flow, float64(wanted)/growth))
}

// paced returns the first of the victims, as many as keep so many cores busy beside those that are dying already.
// However large they are, there is one for each core, and one more.
func paced(containers []host.Container, victims []int, cores float64, d *Decision) []int {
	var count float64
	var memory grant.Bytes
	for i := range containers {
		if k := &containers[i]; d.going(k) {
			count, memory = count+1, memory+k.Memory
		}
	}
	for n, i := range victims {
		if count, memory = count+1, memory+containers[i].Memory; count > cores+1 && KillTime(memory).Seconds() > longestQueue*cores {
			return victims[:n]
		}
	}
	return victims
}
