//go:build linux

package exec

import (
	"context"
	"time"

	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/cgroup"
)

const oomEvery = 200 * time.Millisecond

// killAsOne does on cgroup v1 what memory.oom.group does on v2: it kills a container that has lost a process to the
// kernel's killer, since the rest may wait for that one for ever. It polls, because v1 signals nothing when the whole
// machine runs out, and reads the containers' own counts only when the machine's has moved.
func (d *Driver) killAsOne(ctx context.Context) {
	// The machine's count moves just before a group's, so each change gets two looks.
	for older, old := int64(-1), int64(-1); ; {
		now, err := cgroup.OOMKills()
		if err != nil || now != older {
			for t, oom := range d.live.all() {
				if outcome := oom.Outcome(); outcome != cgroup.NoOOM {
					t.Kill(oomEnd(outcome, t.Request.Memory))
				}
			}
		}
		older, old = old, now
		select {
		case <-ctx.Done():
			return
		case <-tick.Next(oomEvery):
		}
	}
}
