package broker

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
)

func TestABrokerThatHasYetToHearOfAClosureTakesNoWork(t *testing.T) {
	for kind, name := range map[ledger.ClosureKind]string{
		ledger.FleetStop: "", ledger.PoolStop: policy.DefaultPool, ledger.PoolCordon: policy.DefaultPool, ledger.NodeCordon: "n",
	} {
		w := newWorld(t, 1)
		n := w.connect(0, hello("n"))
		request := n.request("a")
		closure := ledger.Closure{ClosureKey: ledger.ClosureKey{Kind: kind, Name: name}}
		w.apply(&ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: ledger.Policy{Version: w.ledger.Policy().Version + 1}, Close: []ledger.Closure{closure}}})
		refused(t, w.allocate(n.host, request), container.GrantClosed)
		ids(t, "what the node starts", n.starts)
	}
}
