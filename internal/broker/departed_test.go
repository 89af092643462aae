package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
)

func TestARepeatedRequestOfAnEndedContainerTakesNoRoomFromTheNext(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.offers(cores(1))
	w.run(time.Second)
	n.runs("ended")
	n.exits("ended")
	w.run(time.Second)
	w.ask(n.host, n.request("ended"))
	if refill := w.allocate(n.host, n.request("refill")); refill.Outcome == api.Refused {
		t.Errorf("the empty node's refill was refused: %v", refill.Refusal)
	}
}

func TestARepeatThatComesAfterManyOtherEndsTakesNoRoomFromTheNext(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.offers(cores(1))
	w.run(time.Second)
	for i := range 20 {
		id := container.ID(fmt.Sprint("ended-", i))
		n.runs(id)
		n.exits(id)
		w.run(100 * time.Millisecond)
	}
	w.ask(n.host, n.request("ended-0"))
	var broken error
	if refill := w.allocate(n.host, n.request("refill")); refill.Outcome == api.Refused {
		broken = fmt.Errorf("the empty node's refill was refused: %v", refill.Refusal)
	}
	knownbug.Shows(t, "old-repeat-holds-room", "refused: no_room$", broken)
}

func TestANewIDThatIsTakenForARepeatStartsAtItsSecondTry(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	w.run(time.Second)
	n.host.byNode["n"].departed.add("new", 1)
	equal(t, "the first answer", w.allocate(n.host, n.request("new")).Outcome, api.Unknown)
	n.runs("new")
}
