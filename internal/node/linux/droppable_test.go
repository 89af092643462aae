//go:build linux

package linux

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// cachedNode has 80 GiB, and a service that has requested all of it.
type cachedNode struct {
	droppable
	service
	now         mono.Time
	usage       cgroup.Usage
	othersDirty grant.Bytes
}

// after returns the GiB that count as used after a time.
func (n *cachedNode) after(span time.Duration, claim grant.Bytes) grant.Bytes {
	var s host.Sample
	for range span / host.Step {
		n.now = n.now.Add(host.Step)
		s = host.Sample{At: n.now, Capacity: grant.Resources{Memory: 80 * grant.GiB}, OtherMemory: n.othersDirty}
		s.Services = []host.Service{{Memory: n.working.count(n.now, &n.usage, s.Capacity.Memory)}}
		n.excuse(&s, claim, []*service{&n.service}, &totals{node: cgroup.Usage{Dirty: n.usage.Dirty + n.othersDirty}})
	}
	return (s.OtherMemory + s.Services[0].Memory + grant.GiB/2) / grant.GiB
}

func TestCacheTakesOnlyTheRoomThatContainersLeave(t *testing.T) {
	const heap, cache, claim = 10 * grant.GiB, 30 * grant.GiB, 50 * grant.GiB
	for name, c := range map[string]struct {
		usage       cgroup.Usage
		othersDirty grant.Bytes
		soon, later grant.Bytes
	}{
		"read twice":                 {cgroup.Usage{Used: heap, Clean: cache, ActiveCache: cache}, 0, 11, 20},
		"written by the service":     {cgroup.Usage{Used: heap + cache, Dirty: cache}, 0, 11, 20},
		"written by another program": {cgroup.Usage{Used: heap}, cache, 11, 20},
		"mapped":                     {cgroup.Usage{Used: heap, Clean: cache, ActiveCache: cache, Mapped: cache}, 0, 40, 40},
		"protected":                  {cgroup.Usage{Used: heap, Clean: cache, ActiveCache: cache, Charged: heap + cache, Low: heap + cache}, 0, 40, 40},
		"missed, and read back":      {cgroup.Usage{Used: heap, Clean: cache, ActiveCache: cache, Refaulted: 200 * grant.MiB}, 0, 40, 40},
		"no cache, but heap":         {cgroup.Usage{Used: heap + cache}, 0, 40, 40},
	} {
		n := cachedNode{usage: cgroup.Usage{Used: heap}}
		n.after(time.Second, claim)
		n.usage, n.othersDirty = c.usage, c.othersDirty
		soon, later, withRoom := n.after(time.Second, claim), n.after(time.Minute, claim), n.after(time.Minute, grant.GiB)
		if soon != c.soon || later != c.later || withRoom != 40 {
			t.Errorf("%s: %d GiB count after a second, %d after a minute, and %d once there is room", name, soon, later, withRoom)
		}
	}
}

func TestCacheLeavesRunningContainersTheirRoomAfterARestart(t *testing.T) {
	const heap, cache, claim = 10 * grant.GiB, 30 * grant.GiB, 50 * grant.GiB
	n := cachedNode{usage: cgroup.Usage{Used: heap}}
	fits := func() error {
		if used := n.after(time.Minute, claim); used+claim/grant.GiB > 80 {
			return fmt.Errorf("%d GiB count as used, so the containers no longer fit", used)
		}
		return nil
	}
	n.after(time.Second, claim)
	n.usage = cgroup.Usage{Used: heap, Clean: cache, ActiveCache: cache}
	if err := fits(); err != nil {
		t.Errorf("before the restart, %v", err)
	}
	n = cachedNode{now: n.now, usage: n.usage}
	knownbug.Shows(t, "restart-kills-for-cache", "^40 GiB count", fits())
}
