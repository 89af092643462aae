//go:build linux

package linux_test

import (
	"fmt"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAContainerThatOutgrowsBatchsCacheBetweenTwoStepsFinishesOnV1(t *testing.T) {
	n := newNode(t, 1)
	if n.Scope.Parent.V2 {
		t.Skip("v2 makes it wait")
	}
	r := trimmed(t, n, "140Mi", "await="+n.File("grow"), "grow=400Mi", "exit=0")
	linuxtest.Eventually(t, "batch is capped at its cache", func() bool {
		limits, err := n.Batch().Limits()
		return err == nil && limits.Memory < linuxtest.Memory/4
	})
	r.with(func() { // No step comes until it has ended.
		n.Signal("grow")
		linuxtest.Eventually(t, "it has ended", func() bool {
			chunk, _ := r.h.ReadLog("a", container.Output{}, 1<<60)
			return chunk.Done
		})
	})
	var broken error
	if end := r.end("a"); end.Reason != container.Exited || end.ExitCode != 0 {
		broken = fmt.Errorf("within its request, it ended as %v", end.Reason)
	}
	knownbug.Shows(t, "kernel-oom-within-request", "as kernel_oom$", broken)
}
