package planner

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/host"
)

func TestAKillForPatienceGivesNotice(t *testing.T) {
	const notice = 5 * time.Second
	n := warmNode()
	n.d.Sharing = grant.DefaultSharing
	_ = n.Start("polite", &container.Spec{Request: size(4, 1), Patience: 3 * time.Minute, Notice: notice})
	n.run(2 * time.Minute)
	for surge := n.Now; len(n.d.Evict) == 0; n.spike(31.5, host.Step) {
		if n.Now.Sub(surge) > 3*time.Minute {
			t.Fatal("it has outlasted its patience")
		}
	}
	var broken error
	if e := n.d.Evict[0]; e.Within < notice {
		broken = fmt.Errorf("it gets %v of notice: %s", e.Within, e.Why.Detail)
	}
	knownbug.Shows(t, "patience-gives-no-notice", "it gets 0s of notice: .*patience", broken)
}
