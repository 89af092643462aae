//go:build linux

package daemon

import (
	"fmt"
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

func TestAnExitDeletesItsCheckpointOnlyOnceTheLedgerHasSurelyTakenIt(t *testing.T) {
	dir := t.TempDir()
	c := newCluster(t, 1, "--store", dir)
	c.launch()
	has := func(pattern string) bool {
		found, _ := filepath.Glob(filepath.Join(dir, "v1/checkpoints", pattern))
		return len(found) > 0
	}
	run := func(id container.ID, key string, code int32) {
		c.start(id, &container.Spec{
			Command: []string{"sh", "-c", fmt.Sprint("echo 7 >saved/step; exit ", code)}, Checkpoint: "saved", CheckpointKey: key,
			Request: grant.Resources{CPU: grant.Core / 10, Memory: 16 * grant.MiB},
		})
		c.expectEnd(id, container.Exited, code)
	}
	run("heard-1", "heard", 1)
	run("heard-2", "heard", 0)
	c.until("the checkpoint is deleted", func() bool { return !has("heard.*") })

	run("unheard-1", "unheard", 1)
	c.with(func() { c.deaf = true })
	run("unheard-2", "unheard", 0)
	c.with(func() {
		c.deaf = false
		c.conn.Close() // On the next link, a broker also settles an end that came too late.
	})
	c.until("the node has let go of it", func() bool { return !has("unheard.saves/*.pending") })
	if !has("unheard.saves/*.tar") {
		t.Error("the checkpoint is gone, though its task may have been reported lost")
	}
	c.with(func() {
		c.conn.Send(wire.Message{DeleteCheckpoints: &link.DeleteCheckpoints{Keys: []string{"unheard"}}})
	})
	c.until("it is deleted when the broker asks", func() bool { return !has("*") })
}
