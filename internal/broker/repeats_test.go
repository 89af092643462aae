package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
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
	w.allocate(n.host, n.request("refill"))
	equal(t, "the last start", n.starts[len(n.starts)-1], "refill")
}

func TestOfRequestsThatComeTogetherOnlyThoseThatFitStart(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	n.offers(cores(1))
	w.run(time.Second)
	w.ask(n.host, n.request("first"))
	second, again := w.ask(n.host, n.request("second")), w.allocate(n.host, n.request("second"))
	refused(t, second, container.NoRoom)
	refused(t, again, container.NoRoom)
	ids(t, "starts", n.starts, "first")
}
