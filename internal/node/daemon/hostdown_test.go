//go:build linux

package daemon

import (
	"testing"

	"sublet.example/sublet/container"
)

func TestAHostThatIsDownDoesNotPassForOneThatRefuses(t *testing.T) {
	w := inOwnWorld(t)
	if w == nil {
		return
	}
	calls := map[container.ID]struct{ address, failure string }{
		"down-v4": {"198.51.100.77:7000", "no route to host"},
		"down-v6": {"[2001:db8::77]:7000", "no route to host"},
		"refuses": {farV4 + ":7000", "connection refused"},
	}
	c := newCluster(t, 2)
	c.launch()
	for id, call := range calls {
		c.visit(id, "reach,tcp,"+call.address)
	}
	for id, call := range calls {
		c.hear(id, call.failure)
	}
}
