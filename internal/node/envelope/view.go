package envelope

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/headroom"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/internal/node/unit"
	"sublet.example/sublet/mono"
)

// view is all that the envelope knows at one moment of a reading. The envelope's own state is copied into it, so the rules that
// are its methods can't change that. This file has the ones that say what victims would do to the services.
type view struct {
	now        mono.Time
	sample     *host.Sample
	containers []host.Container
	sharing    grant.Sharing
	deadline   Deadline
	timetable  reclaim.Timetable

	node      *reclaim.Node
	memory    *reclaim.Memory    // This is the node's,
	tolerance *reclaim.Tolerance // and so is this.
	load      *headroom.Load

	breaker breaker
	surges  surges
	past    past
	atRisk  unit.CoreSeconds
}

func (e *Envelope) view(in *Inputs) *view {
	return &view{
		now: in.Sample.At, sample: in.Sample, containers: in.Containers, sharing: in.Sharing, deadline: in.Deadline, timetable: in.Timetable,
		node: &e.Node, memory: &e.Node.Memory, tolerance: &e.Node.Tolerance, load: &e.Load,
		breaker: e.breaker, surges: e.surges, past: e.past, atRisk: e.atRisk,
	}
}

// inViolation reports whether the services have been slowed so lately that any more harm would be part of the same SLO violation.
func (v *view) inViolation() bool { return v.breaker.violation.ongoing(v.now) }

// timeLeft returns how long harm that begins now may last.
func (v *view) timeLeft() time.Duration {
	if v.inViolation() {
		return reclaim.Recovery + host.Step - v.now.Sub(v.breaker.violation.began)
	}
	return reclaim.Recovery
}

// sinceKills returns how long ago a victim was last dying, as far as that is known.
func (v *view) sinceKills() time.Duration { return v.now.Sub(max(v.past.killedAt, v.past.tookOverAt)) }

// violates reports whether the services would miss their latency targets, if victims took so many cores.
func (v *view) violates(cores unit.Cores) bool {
	asleep := v.breaker.idle > v.tolerance.Cores*(1-asleepUnder)
	tooFewSpare := !asleep && v.breaker.idle-cores < 2*v.load.Needs.Spare
	return tooFewSpare || v.memory.Stalled() || v.breaker.backlog > 0
}

// bearable returns the teardown that the services can bear in one batch of kills, at their present load.
func (v *view) bearable() unit.CoreSeconds {
	return max(v.tolerance.Budget, (bearableShare * min(v.breaker.idle, v.load.Usual)).For(reclaim.CatchUp))
}

// bearableIn returns what services that leave so many cores idle could lose, with so little of their time left.
func (v *view) bearableIn(left time.Duration, idle unit.Cores) unit.CoreSeconds {
	harmless := v.harmless(idle).For(host.Step)
	if left <= host.Step {
		return harmless
	}
	return max(harmless, idle.For(left)+v.tolerance.Queue(idle))
}

// harmless returns the cores that victims can take unnoticed, from services that leave so many idle.
func (v *view) harmless(idle unit.Cores) unit.Cores {
	if idle < v.load.Needs.Spare { // They only just meet their targets as it is.
		return 0
	}
	return max(idle/8, idle-2*v.load.Needs.Spare)
}

// slowFor returns how long services that leave so many cores idle would miss their targets, were some victims boosted now,
// behind a backlog of requests.
func (v *view) slowFor(victims reclaim.Batch, backlog unit.CoreSeconds, idle unit.Cores) time.Duration {
	if victims.Busy <= v.harmless(idle) && backlog == 0 {
		return 0
	}
	cost := v.tolerance.CostOf(victims)
	tooMany := unit.Cores(math.Floor(float64(max(0, idle-2*v.load.Needs.Spare) + 1))) // So many victims crowd the services.
	crowded := min(victims.Longest.On(1), cost.On(tooMany))
	catchingUp := (backlog + cost - v.tolerance.Queue(idle)).On(idle)
	return max(crowded, catchingUp) + reclaim.KillLatency + host.Step
}

// slowWith is slowFor for the dying and the chosen containers, behind the present backlog, on the cores that are surely idle.
func (v *view) slowWith(chosen []reclaim.Victim) time.Duration {
	return v.slowFor(v.dyingWith(chosen).batch, v.breaker.backlog, v.breaker.surelyIdle())
}

// idlePace returns the part of a core that a victim gets at idle priority, beside services that leave so many idle.
func (v *view) idlePace(idle unit.Cores) unit.Cores {
	return unit.Cores(headroom.PerThread(1 - idle.ShareOf(v.tolerance.Cores)))
}

// dying sums up the containers that are giving their memory back.
type dying struct {
	batch  reclaim.Batch
	killed int           // So many of them did not exit by themselves.
	oldest time.Duration // One has been dying for so long.
}

// dyingWith sums up the containers that are dying, and those of the chosen that get no notice.
func (v *view) dyingWith(chosen []reclaim.Victim) (d dying) {
	for i := range v.containers {
		if k := &v.containers[i]; k.Phase == host.Dying {
			d.batch, d.oldest = d.batch.With(reclaim.PagesOf(k)), max(d.oldest, v.now.Sub(k.Since))
			if k.End.Reason.Kill() {
				d.killed++
			}
		}
	}
	for _, k := range chosen {
		if min(k.For.Notice, k.Notice) <= 0 {
			d.batch, d.killed = d.batch.With(reclaim.PagesOf(k.Container)), d.killed+1
		}
	}
	return d
}
