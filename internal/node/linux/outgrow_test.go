//go:build linux

package linux_test

import (
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestAContainerThatOutgrowsBatchsCacheBetweenTwoStepsFinishesOnV1(t *testing.T) {
	n := newNode(t, 1)
	if n.Scope.Parent.V2 {
		t.Skip("v2 makes it wait")
	}
	r := trimmed(t, n, "140Mi", "await="+n.File("grow"), "grow=400Mi", "exit=0")
	r.with(func() { // No step comes until it has ended.
		n.Signal("grow")
		linuxtest.Eventually(t, "it has ended", func() bool {
			chunk, _ := r.h.ReadLog(link.LogQuery{ID: "a", Offset: 1 << 60})
			return chunk.Done
		})
	})
	r.expectEnd("a", container.Exited, 0)
}

func TestAContainerThatWroteAFileGrowsToItsRequestAtOnce(t *testing.T) {
	n := newNode(t, 1)
	r := trimmed(t, n, "500Mi", "await="+n.File("grow"), "grow=800Mi", "exit=0")
	n.Signal("grow")
	r.expectEnd("a", container.Exited, 0)
}

func TestAWriterThatOutrunsItsDiskWaitsAndFinishes(t *testing.T) {
	n := newNode(t, 1)
	if needsDisk(t); n.Scope.Parent.V2 {
		t.Skip("v2 makes it wait")
	}
	r := open(t, n)
	r.start("a", spec(900*grant.MiB, "sh", "-c", "dd if=/dev/zero of=data bs=1M count=100 && echo ready && until [ -e "+n.File("end")+" ]; do sleep 0.1; done"))
	r.hear("a", "ready")
	r.with(func() {
		r.limits.Cache = 16 * grant.MiB
		r.stepLocked()
		if held, err := n.Batch().Leaf("c-a").Limits(); err != nil || held.CPU == 0 {
			t.Errorf("with 100 MiB of cache where 16 are allowed, it has %v, %v", held, err)
		}
	})
	n.Signal("end")
	r.expectEnd("a", container.Exited, 0)
}
