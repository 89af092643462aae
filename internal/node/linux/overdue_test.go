//go:build linux

package linux_test

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/mono"
)

// A move between cgroups can take 150 ms on a machine that has just woken. Each container says if it runs after its own.
func TestAContainerWhoseLeaseHasRunOutIsKilledBeforeItIsMoved(t *testing.T) {
	r := open(t, newNode(t, 1))
	for _, id := range []container.ID{"a", "b", "c", "d", "e", "f"} {
		r.start(id, shell(`for i in $(seq 100); do sleep 1000 & done; echo ready
while :; do while read -r line; do case $line in *-dying) echo moved;; esac; done </proc/self/cgroup; done`))
		r.hear(id, "ready")
		r.with(func() {
			now := mono.Now()
			r.h.Arm(host.Watch{Beat: now.Add(linuxtest.Patience), LeaseStart: now.Add(-time.Second), Lease: grant.Lease{Hold: time.Second / 2, Expiry: time.Second}})
			r.h.Kill(id, container.End{Reason: container.LeaseExpired})
			r.arm(now.Add(linuxtest.Patience)) // So that the next may start.
		})
		r.expectEnd(id, container.LeaseExpired, 137)
		if _, said := r.output(id); strings.Contains(said, "moved") {
			t.Errorf("%s ran on until it had been moved", id)
		}
	}
}
