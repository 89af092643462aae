package session

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
)

// fill asks for n containers, and returns their ids.
func (r *rig) fill(n int) (ids []container.ID) {
	for i := range n {
		ids = append(ids, container.ID(fmt.Sprint(len(r.sent), "-", i)))
		if err := r.Allocate(r.now, ids[i], r.Node("n"), oneCore); err != nil {
			r.t.Fatal(err)
		}
	}
	return ids
}

func (r *rig) acknowledge(ids []container.ID) {
	for _, id := range ids {
		r.Answers(r.now, r.tagOf(r.last().address), []api.Answer{{ID: id, Outcome: api.Acknowledged}})
	}
}

func TestOnlyASmallRoundIsFollowedByAPause(t *testing.T) {
	r := openRig(t)
	if r.NextRound() > r.now || r.Pressed() {
		t.Fatal("an idle session pauses, or is pressed")
	}
	if r.fill(1); !r.Pressed() {
		t.Error("a request that was made between steps waits")
	}
	if r.Step(r.now); r.NextRound() != r.now.Add(roundEvery) || r.Pressed() {
		t.Errorf("after one request, the next round is in %v", r.NextRound().Sub(r.now))
	}
	r.pass(time.Second)
	ids := r.fill(r.Window())
	if r.Step(r.now); r.NextRound() > r.now {
		t.Error("it pauses after a whole window")
	}
	if r.acknowledge(ids[:10]); r.Pressed() {
		t.Error("ten answers are worth a round")
	}
	if r.acknowledge(ids[10:]); !r.Pressed() {
		t.Error("a scheduler that the window held back waits, though it is open")
	}
}

func TestALargeWindowIsFilledInSeveralSteps(t *testing.T) {
	r := openRig(t)
	r.config.MaxRound = 300
	var rounds []int
	for again := true; again; again = r.Pressed() {
		rounds = append(rounds, len(r.fill(r.Window())))
		r.Step(r.now)
	}
	if fmt.Sprint(rounds) != "[300 300 200]" {
		t.Errorf("the rounds were %v", rounds)
	}
}

func TestARoundThatIsNearlyFullIsFollowedAtOnce(t *testing.T) {
	r := openRig(t)
	r.config.MaxRound = 100
	r.fill(r.Window() - 5)
	if r.Step(r.now); r.NextRound() > r.now || !r.Pressed() {
		t.Error("it pauses")
	}
}
