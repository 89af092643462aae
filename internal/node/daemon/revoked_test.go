//go:build linux

package daemon

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/pki"
)

func TestAnAgentKeepsItsBrokersListOfRevokedCertificatesThroughARestart(t *testing.T) {
	c := newCluster(t, 1)
	c.launch()
	c.with(func() { c.conn.Send(wire.Message{Revoked: &link.Revoked{Serials: "1\n2"}}) })
	c.until("it is saved", func() bool {
		_, err := os.Stat(filepath.Join(c.StateDir, pki.RevokedFile))
		return err == nil
	})
	c.stop(syscall.SIGKILL)
	c.launch()
	c.with(func() {
		if c.hello.RevokedVersion != pki.ListVersion([]string{"1", "2"}) {
			t.Errorf("the next agent has the list %q", c.hello.RevokedVersion)
		}
	})
}
