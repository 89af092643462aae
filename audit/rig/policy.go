//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"sublet.example/sublet/audit/record"
)

// closing closes nodes for longer than their deadline. Then every broker is killed, which the closure must outlast.
func closing(way record.Way) card {
	return card{play: func(c *cluster, ctx context.Context, random *rand.Rand) error {
		if _, err := c.leaderFirst(ctx); err != nil {
			return err
		}
		closure := record.Closure{Sent: c.log.Now(), Way: way, Nodes: []string{c.anyNode(random)}}
		lift, err := c.close(ctx, &closure)
		if err != nil {
			return err
		}
		closure.From = c.log.Now()
		c.announce(way, closure.Nodes)
		span := 13 * time.Second
		if way == record.Move {
			span = 4 * time.Second // The other pool has no scheduler, so the hold would run out.
		}
		sleep(ctx, span)
		if way != record.Move {
			if err := c.inflict(ctx, brokerFault(record.Kill, c.members...), 0); err != nil {
				return err
			}
		}
		sleep(ctx, 6*time.Second)
		c.log.Add(record.Event{Closure: &closure})
		return lift()
	}}
}

// close makes a closure, fills in its terms, and returns how to lift it.
func (c *cluster) close(ctx context.Context, closure *record.Closure) (lift func() error, err error) {
	node := closure.Nodes[0]
	command := func(args ...string) func() error {
		return func() error { _, err := c.insist(ctx, args...); return err }
	}
	policy := func(pools string) func() error {
		return func() error {
			file := filepath.Join(c.Dir, "policy.yaml")
			return errors.Join(os.WriteFile(file, []byte("pools: ["+pools+"]\n"), 0o644), command("policy", "set", file)())
		}
	}
	switch closure.Way {
	case record.Cordon:
		return command("uncordon", node), command("cordon", node)()
	case record.Drain:
		closure.Within = 4 * time.Second
		return command("uncordon", node), command("drain", node, "--within", closure.Within.String())()
	case record.StopAll:
		closure.Nodes = c.nodeNames()
		return command("resume", "--all"), command("stop", "--all")()
	case record.Cap:
		closure.Nodes, closure.Within, closure.Cap = c.nodeNames(), 4*time.Second, record.Size{CPU: 100, Memory: 256 << 20}
		return policy(""), policy(fmt.Sprintf("{name: default, grace: %v, cap: {cpu: %g, memory: %dMi}}",
			closure.Within, float64(closure.Cap.CPU)/1000, closure.Cap.Memory>>20))()
	case record.Move:
		return policy(""), policy("{name: other, match: {name: " + node + "}}")()
	case record.SwitchOff:
		return command(c.nodes[node].Switch("on")...), command(c.nodes[node].Switch("off")...)()
	default:
		return c.fill(node)
	}
}
