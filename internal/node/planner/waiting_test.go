package planner

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// queue is a machine whose first container is paused.
type queue struct {
	waiting
	sample     host.Sample
	containers []host.Container
	victim     container.ID
}

func newQueue(gib float64) *queue {
	const start = mono.Time(time.Hour)
	return &queue{
		waiting: newWaiting(), sample: host.Sample{At: start, Capacity: size(32, 256)},
		containers: []host.Container{{ID: "paused", Request: size(1, gib), Started: start, Paused: true, Memory: grant.GiB}},
	}
}

func (q *queue) addCheap() {
	q.containers = append(q.containers, host.Container{
		ID: "cheap", Request: size(1, 1), Started: q.sample.At, Memory: grant.GiB, Huge: grant.GiB, Collapsed: true,
	})
}

// untilEvicted calls each before every step.
func (q *queue) untilEvicted(each func(paused *host.Container)) time.Duration {
	var (
		e     envelope.Envelope
		d     Decision
		start = q.sample.At
	)
	for len(d.Evict) == 0 && q.sample.At.Sub(start) < time.Minute {
		q.sample.At = q.sample.At.Add(host.Step)
		each(&q.containers[0])
		e.Look(&q.sample, q.containers)
		q.step(q.sample.At, q.containers, &e, true, &d)
	}
	for _, evicted := range d.Evict {
		q.victim = evicted.ID
	}
	return q.sample.At.Sub(start)
}

func TestAContainerWhoseCollapseIsFarTooSlowGoesEarlyAndAnotherStays(t *testing.T) {
	for secondsForAGiB, want := range map[float64]time.Duration{2: 9 * time.Second, 1.5: time.Minute} {
		q := newQueue(8)
		q.addCheap()
		got := q.untilEvicted(func(k *host.Container) {
			k.Huge += bytes(host.Step.Seconds() / secondsForAGiB)
			k.Memory, k.Paused = k.Huge+grant.GiB/4, k.Huge < k.Request.Memory
		})
		if got != want {
			t.Errorf("at %v s a GiB it went after %v", secondsForAGiB, got)
		}
	}
}

func TestALargeContainerThatWouldWaitOverTwoThirdsOfAMinuteForItsCollapseGoesEarly(t *testing.T) {
	for secondsForAll, want := range map[float64]time.Duration{41: 9 * time.Second, 36: time.Minute} {
		q := newQueue(24)
		q.addCheap()
		got := q.untilEvicted(func(k *host.Container) {
			k.Huge += bytes(24 * host.Step.Seconds() / secondsForAll)
			k.Memory, k.Paused = k.Huge+grant.GiB/4, k.Huge < k.Request.Memory
		})
		if got != want {
			t.Errorf("with %v s for its collapse it went after %v", secondsForAll, got)
		}
	}
}

func TestASampleOfALargeContainerShowsThatItCannotFit(t *testing.T) {
	for share, want := range map[float64]time.Duration{0.6: 2 * time.Second, 0.97: time.Minute} {
		q := newQueue(24)
		q.addCheap()
		got := q.untilEvicted(func(k *host.Container) {
			if k.Collapsed = q.sampling(k); !k.Collapsed {
				k.Memory += grant.GiB / 4
			}
			k.Huge, k.Paused = grant.Bytes(share*float64(k.Memory)), k.Memory < k.Request.Memory
		})
		if got != want {
			t.Errorf("%v huge, it went after %v", share, got)
		}
	}
}

func TestACostlyContainerMakesWayForCheapOnesSoonerTheLessItHasDone(t *testing.T) {
	for worked, want := range map[time.Duration]time.Duration{0: 400 * time.Millisecond, 10 * time.Second: 5400 * time.Millisecond, time.Hour: 30100 * time.Millisecond} {
		q := newQueue(2)
		q.addCheap()
		got := q.untilEvicted(func(k *host.Container) { k.Collapsed, k.CPU, k.Memory = true, worked, k.Memory+leak/10 })
		if got != want || q.most != unbounded {
			t.Errorf("after %v of work it went in %v, and the offer is at most %v", worked, got, q.most)
		}
	}
}

func TestWhereNoContainerTurnsHugeTheyWaitWhileTheLineMovesAndTheOfferIsShut(t *testing.T) {
	for moves, want := range map[bool]time.Duration{false: 7100 * time.Millisecond, true: 9000 * time.Millisecond} {
		q := newQueue(2)
		got := q.untilEvicted(func(k *host.Container) {
			if k.Collapsed = true; moves {
				q.containers = append(q.containers[:1], host.Container{
					ID: container.ID(fmt.Sprint(q.sample.At)), Phase: host.Gone, Since: q.sample.At, End: container.End{Reason: container.Exited},
				})
			}
		})
		if got != want || q.most != 3*grant.GiB {
			t.Errorf("in a line that moves (%t) it went in %v, and the offer is at most %v", moves, got, q.most)
		}
	}
}

func TestAContainerThatHasWorkedOutlastsANewOneThatIsInItsWayAndNoThirdIsLetIn(t *testing.T) {
	q := newQueue(5)
	q.sample.Capacity = size(8, 16)
	q.sample.Services = []host.Service{{Request: size(8, 16), Memory: 4 * grant.GiB}}
	q.addCheap()
	young := &q.containers[1]
	young.Request, young.Memory, young.Huge = size(1, 7), 7*grant.GiB, 7*grant.GiB
	q.untilEvicted(func(k *host.Container) { k.Collapsed, k.Huge, k.CPU = true, k.Memory, 10*time.Second })
	if most := q.offer(q.sample.At); q.victim != young.ID || most < 5*grant.GiB || most >= 10*grant.GiB {
		t.Errorf("%q went, and the offer is at most %v", q.victim, most)
	}
	if most := q.offer(q.sample.At.Add(time.Hour)); most < 10*grant.GiB {
		t.Errorf("an hour later the offer is at most %v", most)
	}
}
