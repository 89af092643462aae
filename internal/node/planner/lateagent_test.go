package planner

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/host"
)

func TestAnAgentThatIsOftenLateKillsNothingOnAnIdleNode(t *testing.T) {
	n, random := overcommittingNode(), rand.New(rand.NewPCG(1, 1))
	n.fill(1)
	for i := 0; i < 60 && len(n.Kills) == 0; i++ {
		for range 3 {
			n.Advance()
		}
		n.run(time.Duration(1+random.IntN(20)) * host.Step)
	}
	var err error
	if k := n.Find("c0"); k.Phase != host.Live {
		if err = errors.New(k.End.Detail); !strings.Contains(k.End.Detail, "late") {
			t.Errorf("the kill blames the services: %v", err)
		}
	}
	knownbug.Shows(t, "late-agent-kills-batch", "a third", err)
}

// closedAfterAGap returns for how long a node offers no CPU, in the minute after its agent has missed some steps.
func (n *node) closedAfterAGap(steps int) (closed time.Duration) {
	for range steps {
		n.Advance()
	}
	for range time.Minute / host.Step {
		if n.run(host.Step); n.d.Offer.CPU == 0 {
			closed += host.Step
		}
	}
	return closed
}

func TestOneLateStepIsNotTakenForALoadThatHovers(t *testing.T) {
	for _, steps := range []int{3, 6, 15, 30} {
		n := overcommittingNode()
		n.fill(20)
		for range 3 { // From here on, the node waits before it reopens after a surge.
			n.spike(31, 3*time.Second)
			n.run(90 * time.Second)
		}
		if closed := n.closedAfterAGap(steps); closed > 5*time.Second {
			t.Errorf("after %d missed steps it was closed for %v", steps, closed)
		}
		if closed := n.closedAfterAGap(steps); closed < 10*time.Second {
			t.Errorf("after missing %d steps again, it reopened in %v, and so may flap", steps, closed)
		}
	}
}
