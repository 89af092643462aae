package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// queue is a machine with 5 GiB that no service has requested. Its first container is paused, with a GiB in small pages.
type queue struct {
	sample     host.Sample
	containers []host.Container
	busy       bool
	victim     envelope.Eviction
}

// pauseAtLoad is the longest pause beside the queue's service.
const pauseAtLoad = 29 * time.Second

func newQueue(gib float64) *queue {
	const start = mono.Time(time.Hour)
	return &queue{
		sample:     host.Sample{At: start, Capacity: size(32, 64), Services: []host.Service{{Request: size(32, 59), Memory: 40 * grant.GiB}}},
		containers: []host.Container{{ID: "paused", Request: size(1, gib), Started: start, Paused: true, Collapsed: true, Memory: grant.GiB}},
	}
}

// crowd adds a running container that takes the rest of the room.
func (q *queue) crowd() *host.Container {
	q.containers = append(q.containers, host.Container{ID: "other", Request: size(1, 4.5), Memory: bytes(4.5), Collapsed: true, CPU: time.Hour})
	return &q.containers[1]
}

// untilEvicted calls each, if it is set, before every step. It gives up after a minute.
func (q *queue) untilEvicted(each func(paused *host.Container)) time.Duration {
	var e envelope.Envelope
	var d Decision
	w, start := newBirths(), q.sample.At
	for len(d.Evict) == 0 && q.sample.At.Sub(start) < time.Minute {
		if each != nil {
			each(&q.containers[0])
		}
		q.sample.At = q.sample.At.Add(host.Step)
		q.sample.Services[0].CPU += 10 * host.Step
		e.Look(&Inputs{Sample: &q.sample, Containers: q.containers})
		w.step(q.sample.At, q.containers, &e, !q.busy, &d)
	}
	if len(d.Evict) > 0 {
		q.victim = d.Evict[0]
	}
	return q.sample.At.Sub(start).Round(time.Second)
}

func TestAContainerWaitsForRoomLongerTheMoreItHasDone(t *testing.T) {
	for worked, want := range map[time.Duration]time.Duration{0: roomWait, 10 * time.Second: roomWait + 5*time.Second, time.Hour: pauseAtLoad} {
		q := newQueue(2)
		q.crowd()
		q.containers[0].CPU = worked
		got := q.untilEvicted(func(k *host.Container) { k.Memory += grant.MiB / 2 })
		if end := q.victim.Why; got != want || q.victim.ID != "paused" || end.Cause != container.CauseMightFitAlone || end.SmallPages != 2*grant.GiB {
			t.Errorf("after %v of work it went in %v: %+v", worked, got, q.victim)
		}
	}
}

func TestAContainerWaitsForRoomAsLongAsTheServicesAreBusy(t *testing.T) {
	q := newQueue(2)
	q.crowd()
	q.busy = true
	if got := q.untilEvicted(nil); got < time.Minute {
		t.Errorf("it went after %v", got)
	}
}

func TestOfContainersThatWaitForEachOtherTheYoungestGoesAtOnce(t *testing.T) {
	q := newQueue(2)
	other := q.crowd()
	other.Paused, other.Request.Memory = true, bytes(4.7)
	if got := q.untilEvicted(nil); got > time.Second || q.victim.ID != other.ID {
		t.Errorf("after %v: %+v", got, q.victim)
	}
}

func TestAContainerThatCouldNotFitAloneGoesAtOnceAndSaysSoToAnySchedulerSince030(t *testing.T) {
	q := newQueue(12)
	got, end := q.untilEvicted(nil), q.victim.Why
	if got > time.Second || end.Cause != container.CauseSlowToFree || end.SmallPages < 5*grant.GiB {
		t.Errorf("after %v: %+v", got, end)
	}
	if told := (container.End{Reason: end.Reason, Detail: end.Detail}).Typed(); told != end {
		t.Errorf("its detail says %+v", told)
	}
}

func TestAContainerStaysWhileItsCollapseCanEndInTime(t *testing.T) {
	for secondsForAll, want := range map[float64]time.Duration{45: roomWait, 20: time.Minute} {
		q := newQueue(4)
		got := q.untilEvicted(func(k *host.Container) {
			k.Huge = min(k.Request.Memory, k.Huge+bytes(4*host.Step.Seconds()/secondsForAll))
			k.Memory, k.Paused, k.Collapsed = min(k.Request.Memory, k.Huge+grant.GiB/4), k.Huge < k.Request.Memory, false
		})
		if got != want {
			t.Errorf("with %v s for its collapse it went after %v", secondsForAll, got)
		}
	}
}

func TestALowerPriorityOrFarLessWorkMakesWayForAPausedContainer(t *testing.T) {
	for name, outrank := range map[string]func(paused, other *host.Container){
		"priority": func(paused, _ *host.Container) { paused.Priority = 1 },
		"work":     func(paused, other *host.Container) { paused.CPU, other.CPU = 10*time.Second, time.Second },
	} {
		q := newQueue(2)
		other := q.crowd()
		outrank(&q.containers[0], other)
		if q.untilEvicted(nil); q.victim.ID != other.ID {
			t.Errorf("%s: %+v", name, q.victim)
		}
	}
}

func TestAPausedContainerThatCouldNotFitAnywayKillsNoNeighbour(t *testing.T) {
	q := newQueue(12)
	q.crowd()
	q.containers[0].Priority = 1
	if q.untilEvicted(nil); q.victim.ID != "paused" {
		t.Errorf("%+v went", q.victim)
	}
}

func TestNewcomersWhoseSamplesLeaveNoneItsRoomDoNotAllWait(t *testing.T) {
	q := newQueue(4)
	for _, id := range []container.ID{"second", "youngest"} {
		q.containers = append(q.containers, q.containers[0])
		q.containers[len(q.containers)-1].ID = id
	}
	if got := q.untilEvicted(nil); got > time.Second || q.victim.ID != "youngest" {
		t.Errorf("after %v: %+v", got, q.victim)
	}
}
