package planner

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
)

func TestOfTwoNewcomersThatCantBothFitOnlyTheOlderGrows(t *testing.T) {
	q := newQueue(3.5)
	q.containers = append(q.containers, q.containers[0])
	q.containers[1].ID = "younger"
	var e envelope.Envelope
	var d Decision
	w := newBirths()
	e.Look(&Inputs{Sample: &q.sample, Containers: q.containers})
	w.step(q.sample.At, q.containers, &e, true, &d)
	w.limit(q.containers, &d.Limits)
	if l := d.Limits.Containers; len(l) != 1 || l[0] != (host.ContainerLimits{ID: "younger", High: grant.GiB}) || len(d.Evict) > 0 {
		t.Errorf("the limits are %+v, and the evictions %+v", l, d.Evict)
	}
}

func TestAContainerThatIsSentToItsKindsRoomIsLetGrow(t *testing.T) {
	refused := 0
	for seed := range uint64(60) {
		random, q := rand.New(rand.NewPCG(seed, 1)), newQueue(0)
		q.sample.Capacity.Memory, q.sample.Services[0].Request.Memory = 128*grant.GiB, bytes(128-24*random.Float64())
		q.containers = nil
		for range random.IntN(4) {
			request := size(1, 1+random.Float64())
			q.containers = append(q.containers, host.Container{Request: request, Memory: request.Memory, Huge: request.Memory / 10 * 9, Collapsed: true})
		}
		for kind, share := range map[grant.PageKind]float64{grant.StaysSmall: 0.1, grant.TurnsHuge: 0.8, grant.BornHuge: 0.97} {
			for _, times := range []float64{1, 2} {
				var e envelope.Envelope
				var d Decision
				b, others := newBirths(), q.containers
				e.Look(&Inputs{Sample: &q.sample, Containers: others})
				b.step(q.sample.At, others, &e, true, &d)
				request := bytes(times * min(d.Outlook.Room.For(kind), d.Outlook.Alone().For(kind)).GiB())
				if request < 2*toJudge {
					continue
				}
				all := slices.Concat(others, []host.Container{{
					ID: "new", Request: grant.Resources{CPU: 1000, Memory: request}, Memory: toJudge, Huge: bytes(share * toJudge.GiB()), Paused: true, Collapsed: true,
				}})
				b.step(q.sample.At.Add(host.Step), all, &e, true, &d)
				switch reserved := b.pauses["new"].reserved; {
				case times == 1 && !reserved:
					t.Errorf("seed %d: kind %d was sent to a room of %v, and is not let grow", seed, kind, request)
				case !reserved:
					refused++
				}
			}
		}
	}
	if refused < 120 {
		t.Errorf("of 180 containers of twice their room, only %d lack it", refused)
	}
}

func TestAMachineThatCollapsesSlowlyShowsLessRoomForPagesThatMustTurnHuge(t *testing.T) {
	shown := func(perGiB time.Duration) grant.Outlook {
		var e envelope.Envelope
		var d Decision
		q, b := newQueue(2), newBirths()
		q.sample.Capacity.Memory = 128 * grant.GiB
		q.containers[0].Huge, q.containers[0].Swept = bytes(0.8), perGiB
		for range 30 {
			clear(b.pauses)
			q.sample.At = q.sample.At.Add(time.Second)
			e.Look(&Inputs{Sample: &q.sample, Containers: q.containers})
			b.step(q.sample.At, q.containers, &e, true, &d)
		}
		return d.Outlook
	}
	if quick, slow := shown(800*time.Millisecond), shown(4600*time.Millisecond); slow.SweptPages > quick.SweptPages*2/3 || slow.HugePages != quick.HugePages {
		t.Errorf("it shows %+v, and a quick one %+v", slow.Alone(), quick.Alone())
	}
}

func TestARoomFallsAtOnceAndRisesOnlyByTwoSteps(t *testing.T) {
	const mib = grant.MiB
	for _, c := range []struct{ shown, most, want grant.Bytes }{
		{0, 300 * mib, 288 * mib}, {288 * mib, 330 * mib, 288 * mib}, {288 * mib, 360 * mib, 352 * mib}, {288 * mib, 287 * mib, 256 * mib},
		{288 * mib, 31 * mib, leastRoom}, {leastRoom, 64 * mib, 64 * mib}, {288 * mib, 1 << 60, 512 * mib},
	} {
		if got := bisect(c.shown, 512*mib, func(size grant.Bytes) bool { return size <= c.most }); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestAHeapThatCouldNotFitMayStillUseLessThanItRequests(t *testing.T) {
	var e envelope.Envelope
	var d Decision
	q, b := newQueue(12), newBirths()
	e.Look(&Inputs{Sample: &q.sample, Containers: q.containers})
	b.step(q.sample.At, q.containers, &e, true, &d)
	if b.limit(q.containers, &d.Limits); len(d.Evict) > 0 || d.Limits.Containers[0].High != largeHeap {
		t.Errorf("the limits are %+v, and the evictions %+v", d.Limits.Containers, d.Evict)
	}
	q.containers[0].Memory, q.containers[0].StaysSmall = largeHeap, true
	if q.untilEvicted(nil); q.victim.Why.Cause != container.CauseStaysSmall {
		t.Errorf("once it holds a large heap: %+v", q.victim)
	}
}

func TestUshersMakeRoomForALargerHeapThatMustTurnHuge(t *testing.T) {
	shown := func(ushered bool, cores float64) grant.Bytes {
		var e envelope.Envelope
		var d Decision
		q, b := newQueue(1), newBirths()
		q.sample.Capacity.Memory, q.containers = 128*grant.GiB, []host.Container{{Request: size(cores, 0.1)}}
		for range 120 {
			q.sample.At = q.sample.At.Add(time.Second)
			e.Look(&Inputs{Sample: &q.sample, Containers: q.containers})
			e.Load.Ushered, e.Load.Usual = ushered, 0.35*e.Node.Tolerance.Cores
			b.step(q.sample.At, q.containers, &e, true, &d)
		}
		return d.Outlook.SweptPages
	}
	if none, spare, crowded := shown(false, 0.1), shown(true, 0.1), shown(true, 100); spare < none*5/4 || crowded != none {
		t.Errorf("it shows %v without ushers, %v with them, and %v with them beside many threads", none, spare, crowded)
	}
}

// A scheduler fills a room with several tasks at once, so a room that counts on huge pages would have some of them killed.
func TestTheRoomForSmallPagesCountsOnNoHugeOnes(t *testing.T) {
	var e envelope.Envelope
	var d Decision
	q, b := newQueue(1), newBirths()
	q.sample.Capacity.Memory, q.sample.Services[0].Request.Memory = 128*grant.GiB, 64*grant.GiB
	e.Look(&Inputs{Sample: &q.sample})
	b.step(q.sample.At, nil, &e, true, &d)
	if o := d.Outlook; o.Room.Small > o.SmallPages {
		t.Errorf("it shows room for %v in small pages, where one container may hold %v", o.Room.Small, o.SmallPages)
	}
}
