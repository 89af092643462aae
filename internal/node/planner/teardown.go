package planner

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// fullShare is the part of a machine that is expected to stay idle at the top of a surge.
const fullShare = 0.05

// longestQueue is the most seconds of teardown that are begun at once, unless a kill is overdue. More victims would free
// no faster. They would all go at the same late moment, and their requests stay allocated until then.
const longestQueue = 1.0

// victimCores is what dying containers can count on between them: a part of the idle cores, and half a core by weight.
func victimCores(idle float64) float64 { return 0.5 + idle/2 }

// freed returns the memory that victims give back with so many core-seconds.
func freed(coreSeconds float64) grant.Bytes { return grant.Bytes(coreSeconds * float64(freeRate)) }

// teardown estimates how fast victims give memory back between them. That takes CPU, and a surge in memory often
// comes with one in CPU. The zero value expects a full machine.
type teardown struct {
	idle, earlier float64 // In cores: now, and a moment ago.
	// The cores that the services leave to victims: now, of late, and in a second if a fall goes on.
	room, usual, ahead float64

	seen    bool
	brink   bool // The services miss their targets for as long as any victim is dying.
	muffled bool // They have been kept from running, so their use says too little of their demand.
}

// see takes the machine as it was in a step of so many seconds.
func (t *teardown) see(machine crowd, brink bool, span float64) {
	const lag = 0.3
	if t.muffled {
		machine.demand = max(machine.demand, machine.capacity-t.idle)
	}
	t.idle, t.room = max(0, machine.capacity-machine.demand), machine.room()
	if !t.seen {
		t.usual = machine.capacity
	}
	t.seen, t.brink, t.muffled = true, brink, false
	ease(&t.earlier, t.idle, span, lag)
	ease(&t.usual, t.room, span, lag)
	machine.demand = machine.capacity - max(t.idle-max(0, t.earlier-t.idle)/lag, min(t.idle, fullShare*machine.capacity))
	t.ahead = machine.room()
}

// cores is what victims get between them now, unless they are hurried.
func (t *teardown) cores() float64 { return victimCores(0) + t.room }

// usualCores is the same, but doesn't fall for one bad reading.
func (t *teardown) usualCores() float64 { return victimCores(0) + max(t.room, t.usual) }

// flow is the bytes a second that they can count on giving back in the next second.
func (t *teardown) flow() float64 { return float64(freed(victimCores(0) + t.ahead)) }

// takes returns how long they need for so much.
func (t *teardown) takes(memory grant.Bytes) time.Duration {
	return KillTime(grant.Bytes(float64(memory) / (victimCores(0) + t.ahead)))
}

// headStart returns the memory that must be free already, where the services take so many bytes a second and victims
// can't keep up. That may go on until batch has given back all that it holds, or the services have what they wanted.
func (t *teardown) headStart(growth float64, held, wanted grant.Bytes) grant.Bytes {
	flow := t.flow()
	if growth <= flow {
		return 0
	}
	return grant.Bytes((growth - flow) * min(float64(held)/flow, float64(wanted)/growth))
}

// paced returns the first of the victims, as many as keep so many cores busy beside those that are dying already.
// However large they are, there is one for each core, and one more.
func paced(containers []host.Container, victims []int, cores float64, d *Decision) []int {
	count, memory := d.queue(containers)
	for n, i := range victims {
		if count, memory = count+1, memory+containers[i].Memory; count > cores+1 && KillTime(memory).Seconds() > longestQueue*cores {
			return victims[:n]
		}
	}
	return victims
}
