package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestANodeThatIsNewToBatchDoesNotTakeItsContainersForShortLived(t *testing.T) {
	n := warmNode()
	n.fill(4)
	held := stuck{Container: &host.Container{}, pause: &pause{judged: true, high: grant.GiB, total: 3 * time.Second}}
	for range 200 {
		if n.run(time.Second); n.policy.(*bounded).Policy.(*lender).waiting.heldTooLong(held) {
			t.Fatalf("a wait of %v is too long, beside containers that have run for %v and go on", held.total, n.Now.Sub(n.Find("c0").Started))
		}
	}
}
