//go:build linux

package network

import (
	"errors"
	"testing"

	"github.com/google/nftables"
	"golang.org/x/sys/unix"
)

func TestARemovalAlsoUndoesWhatAKilledDoctorLeft(t *testing.T) {
	err := inNamespace(unshareNetwork, func() error {
		conn := new(nftables.Conn)
		conn.AddTable(trialOwner().table())
		if err := errors.Join(conn.Flush(), writeSysctl("net/ipv4/conf/lo/forwarding", lent), ownerOf("agent").remove()); err != nil {
			return err
		}
		_, left, err := listTables(conn)
		if len(left)+len(lentSwitches()) > 0 {
			t.Errorf("it left %v and %v", left, lentSwitches())
		}
		return err
	})
	if errors.Is(err, unix.EPERM) {
		t.Skip("it needs root")
	} else if err != nil {
		t.Error(err)
	}
}
