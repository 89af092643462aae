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
