package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// saturate keeps the window full for some seconds, against a broker that is so far away and takes so many requests a second.
// It returns the last second's answers, and the time of its slowest.
func (r *rig) saturate(seconds int, away time.Duration, perSecond int) (answered int, slowest time.Duration) {
	type pending struct {
		id        container.ID
		sent, due mono.Time
	}
	var queue []pending
	var busyUntil mono.Time
	for ms := range seconds * 1000 {
		if r.now = r.now.Add(time.Millisecond); ms%1000 == 0 {
			answered, slowest, r.sent, r.told = 0, 0, nil, nil
			r.feed("a", api.Feed{})
		}
		for ; len(queue) > 0 && queue[0].due <= r.now; queue = queue[1:] {
			r.Answers(r.now, r.tagOf("a"), []api.Answer{{ID: queue[0].id, Outcome: api.Refused, Refusal: container.Withdrawn}})
			answered, slowest = answered+1, max(slowest, r.now.Sub(queue[0].sent))
		}
		for i := range r.Window() {
			id := container.ID(fmt.Sprint(r.now, "-", i))
			if err := r.Allocate(r.now, id, r.Node("n"), oneCore); err != nil {
				r.t.Fatal(err)
			}
			busyUntil = max(busyUntil, r.now).Add(time.Second / time.Duration(perSecond))
			queue = append(queue, pending{id, r.now, busyUntil.Add(away)})
		}
		r.Step(r.now)
	}
	for p := range slices.Values(queue) {
		r.Answers(r.now, r.tagOf("a"), []api.Answer{{ID: p.id, Outcome: api.Refused, Refusal: container.Withdrawn}})
	}
	return answered, slowest
}

func TestTheWindowFindsWhatAFarBrokerCanTakeAndKeepsItsQueueShort(t *testing.T) {
	const perSecond = 50_000
	for _, away := range []time.Duration{20 * time.Millisecond, 80 * time.Millisecond} {
		answered, slowest := openRig(t).saturate(5, away, perSecond)
		if answered < perSecond*95/100 || slowest > away+2*queueingAllowed {
			t.Errorf("%v away: %d answers a second of %d, the slowest in %v", away, answered, perSecond, slowest)
		}
	}
}

func TestAWindowThatWidensNeverSlowsAVeryFarScheduler(t *testing.T) {
	const leastPace = minWindow * int(time.Second/(windowSpan+Tick/2))
	if answered, _ := openRig(t).saturate(4, time.Second, 1_000_000); answered <= leastPace {
		t.Errorf("%d answers a second, where the least window allows %d", answered, leastPace)
	}
}

func TestOtherRequestsCannotShutOutNewWork(t *testing.T) {
	for name, sendOthers := range map[string]func(r *rig, round int){
		"made outside Ready": func(r *rig, round int) { r.allocateMany(fmt.Sprint("other", round), minWindow) },
		"retries": func(r *rig, round int) {
			if round == 0 {
				r.allocateMany("other", 20*minWindow)
				r.Failed(r.now, r.tagOf("a"))
				r.pass(2 * firstRetry)
				r.feed("b", api.Feed{Grants: []grant.Grant{r.Node("n").Grant}})
			}
		},
	} {
		r, placed := openRig(t), 0
		for round := range int(time.Second / Tick) {
			sendOthers(r, round)
			r.place = func() {
				room := r.Window()
				r.allocateMany(fmt.Sprint("new", r.now), room)
				placed += room
			}
			r.pass(Tick)
		}
		if want := int(time.Second/windowSpan) * minWindow / 2; placed != want {
			t.Errorf("beside requests that were %s, %d were placed, want %d", name, placed, want)
		}
	}
}

func (r *rig) allocateMany(prefix string, count int) {
	for i := range count {
		if err := r.Allocate(r.now, container.ID(fmt.Sprint(prefix, "-", i)), r.Node("n"), oneCore); err != nil {
			r.t.Fatal(err)
		}
	}
}

func TestAWindowThatIsNoLongerFilledShrinksAgain(t *testing.T) {
	r := openRig(t)
	r.saturate(2, 40*time.Millisecond, 50_000)
	if r.Window() <= minWindow {
		t.Fatal("the window did not grow")
	}
	for i := range 50 {
		id := container.ID(fmt.Sprint("calm-", i))
		r.allocate(id)
		r.answer(id, api.Refused, container.Withdrawn)
		r.pass(windowSpan)
	}
	if r.Window() != minWindow {
		t.Fatalf("the window is still %d", r.Window())
	}
}

func TestSomeSlowNodesDoNotHoldALargePoolToTheLeastWindow(t *testing.T) {
	var g congestion
	for i := range 10_000 {
		now, took := mono.Time(0).Add(time.Duration(i+1000)*time.Millisecond), 10*time.Millisecond
		if i%10 == 0 {
			took += 2 * queueingAllowed
		}
		g.limiting = true
		g.observe(now, now.Add(-took), 10*time.Millisecond, 250_000)
	}
	if g.wholeWindow() != 2500 {
		t.Errorf("the window is %d", g.wholeWindow())
	}
}

func TestAnOpenIsGivenUpOnlyOnceItsReplyStopsComing(t *testing.T) {
	r := newRig(t)
	for range 10 {
		r.pass(silence - time.Second)
		r.Opening(r.now, r.openTag)
	}
	if len(r.openCalls) != 1 {
		t.Fatalf("%d opens, while the first was being answered", len(r.openCalls))
	}
	r.pass(silence + time.Second)
	if len(r.openCalls) != 2 {
		t.Fatalf("%d opens, after the first fell silent", len(r.openCalls))
	}
}
