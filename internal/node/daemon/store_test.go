//go:build linux

package daemon

import (
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
)

func TestANodeThatDoesNotSeeItsBrokersStoreTakesNoWork(t *testing.T) {
	dir := t.TempDir()
	c := newCluster(t, 1, "--store", dir)
	c.launch()
	spec := &container.Spec{Command: []string{"true"}, Request: grant.Resources{CPU: grant.Core / 10, Memory: 16 * grant.MiB}}
	c.start("before", spec)
	c.expectEnd("before", container.Exited, 0)
	c.with(func() { c.conn.Send(wire.Message{StoreSeen: &link.StoreSeen{ID: "the cluster's"}}) })
	c.until("the node offers nothing", func() bool { return c.terms.Target == grant.Resources{} })
	if err := os.WriteFile(filepath.Join(dir, "v1/id"), []byte("the cluster's"), 0o600); err != nil {
		t.Fatal(err)
	}
	c.start("after", spec)
	c.expectEnd("after", container.Exited, 0)
}
