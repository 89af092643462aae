//go:build linux

package daemon

import (
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAFinishedLogSaysWhichPoolsItIsAlsoAfterARestart(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1)
	if err := syscall.Setxattr(t.TempDir(), "trusted.test", nil, 0); err != nil {
		t.Skip("it needs extended attributes:", err)
	}
	c.launch()
	c.script("task", "", "true")
	c.expectEnd("task", container.Exited, 0)
	c.stop(syscall.SIGTERM)
	c.launch()
	linuxtest.Eventually(t, "the log has its pool", func() bool {
		c.with(func() { c.conn.Send(wire.Message{LogQuery: &link.LogQuery{ID: "task"}}) })
		select {
		case chunk := <-c.chunks:
			return chunk.Done && chunk.Pool == "test"
		case <-time.After(5 * time.Second):
			return false
		}
	})
}
