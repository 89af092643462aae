//go:build linux

package network

import (
	"errors"
	"net/netip"
	"os"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

// unanswered is a call that can only be declined.
type unanswered struct {
	call
	refusal error
}

func (c *unanswered) decline(reset bool) {
	if reset {
		c.refusal = errors.New("the task's call was reset")
	}
}

func TestAHostThatIsDownDoesNotPassForOneThatRefuses(t *testing.T) {
	var c unanswered
	err := inNamespace(unshareNetwork, func() error {
		if err := addEmptyLink(); err != nil {
			return err
		}
		_ = os.WriteFile("/proc/sys/net/ipv4/neigh/own/retrans_time_ms", []byte("20"), 0) // Without that, it takes 3 s.
		r := &relay{ctx: t.Context(), dialer: newDialer(reach{}, newBudget())}
		r.connect(callID{socket: socket{far: netip.MustParseAddrPort("10.9.0.7:9")}}, &c)
		return nil
	})
	if err != nil {
		t.Skip("this test needs root, ip and veth: ", err)
	}
	knownbug.Shows(t, "down-host-seems-to-refuse", "was reset", c.refusal)
}
