package metal

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

// placement is how a replica comes onto its node. Its process is started early, but gives no sign until At.
type placement struct {
	At     time.Duration
	Weight grant.MilliCPU
	Hook   []string // The start hook's command, if it has one.
}

// enter makes the replica's cgroup and joins it, and then runs the hook there, as systemd would. It returns when that
// let it go, or zero.
func (p placement) enter(group cgroup.Group, origin mono.Time) (released time.Duration, err error) {
	if p.At > 0 {
		sleepUntil(origin.Add(p.At))
	}
	if err := cmp.Or(group.Make(), group.SetWeight(p.Weight), group.Add(os.Getpid())); err != nil || p.Hook == nil {
		return 0, err
	}
	if out, err := exec.Command(p.Hook[0], p.Hook[1:]...).CombinedOutput(); err != nil {
		return 0, fmt.Errorf("the start hook: %w: %s", err, out)
	}
	return mono.Now().Sub(origin), nil
}
