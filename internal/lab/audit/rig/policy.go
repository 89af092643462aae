//go:build linux

package rig

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/internal/lab/audit/driver"
	"sublet.example/sublet/internal/lab/audit/record"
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
		sleep(ctx, closure.Sent-c.log.Now())
		closure.From = c.log.Now()
		c.announce(way, closure.Nodes)
		sleep(ctx, 13*time.Second)
		if err := c.inflict(ctx, brokerFault(record.Kill, c.members...), 0); err != nil {
			return err
		}
		sleep(ctx, 6*time.Second)
		c.log.Add(record.Event{Closure: &closure})
		return lift()
	}}
}

// otherPool is where a node moves to.
const otherPool = "other"

// moved plays a card while a node, with the work that it had, is in another pool, which has a scheduler or none.
func moved(occupied bool, meanwhile card) card {
	return card{play: func(c *cluster, ctx context.Context, random *rand.Rand) error {
		sleep(ctx, 10*time.Second) // For long tasks to gather.
		closure := record.Closure{Sent: c.log.Now(), Way: record.Move, Nodes: []string{c.anyNode(random)}}
		lift, err := c.close(ctx, &closure)
		if err != nil {
			return err
		}
		closure.From = c.log.Now()
		c.announce(closure.Way, closure.Nodes)
		sleep(ctx, 2*time.Second) // For every broker to know the pool.
		other, leave := context.WithCancel(ctx)
		defer leave()
		if occupied {
			members := maps.Clone(c.addresses)
			maps.DeleteFunc(members, func(name, _ string) bool { return !slices.Contains(c.members, name) })
			if err := driver.Occupy(other, c.certs(schedulerName), members, otherPool); err != nil {
				return err
			}
		}
		if err := meanwhile.play(c, ctx, random); err != nil {
			return err
		}
		c.log.Add(record.Event{Closure: &closure})
		return lift()
	}}
}

// capTheEmptiedPool sets a total once no work is left, because a total kills none, and new work waits until enough has ended.
func (c *cluster) capTheEmptiedPool(ctx context.Context, random *rand.Rand) error {
	if err := closing(record.StopAll).play(c, ctx, random); err != nil {
		return err
	}
	return closing(record.Total).play(c, ctx, random)
}

func (c *cluster) setPolicy(ctx context.Context, pools string) error {
	file := filepath.Join(c.Dir, "policy.yaml")
	if err := os.WriteFile(file, []byte("pools: ["+pools+"]\n"), 0o644); err != nil {
		return err
	}
	_, err := c.insist(ctx, "policy", "set", file)
	return err
}

// close makes a closure, fills in its terms, and returns how to lift it.
func (c *cluster) close(ctx context.Context, closure *record.Closure) (lift func() error, err error) {
	node := closure.Nodes[0]
	command := func(args ...string) func() error {
		return func() error { _, err := c.insist(ctx, args...); return err }
	}
	policy := func(pools string) func() error {
		return func() error { return c.setPolicy(ctx, pools) }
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
	case record.StopPool:
		closure.Nodes = c.nodeNames()
		return command("resume", "--pool", "default"), command("stop", "--pool", "default")()
	case record.Cap, record.Calendar, record.Override:
		closure.Nodes, closure.Within, closure.Cap = c.nodeNames(), 4*time.Second, record.Size{CPU: 100, Memory: 256 << 20}
		return policy(""), policy(fmt.Sprintf("{name: default, grace: %v, %s}", closure.Within, c.timeCap(closure)))()
	case record.Total:
		closure.Nodes, closure.Cap = c.nodeNames(), record.Size{CPU: 250, Memory: 400 << 20}
		return policy(""), policy("{name: default, total: " + inPolicy(closure.Cap) + "}")()
	case record.Move:
		return policy(""), policy("{name: " + otherPool + ", match: {name: " + node + "}}")()
	case record.SwitchOff:
		return command(c.nodes[node].Switch("on")...), command(c.nodes[node].Switch("off")...)()
	default:
		return c.fill(node)
	}
}

// timeCap returns a pool's setting for a cap. If it is to begin later, it moves the closure's start to then.
func (c *cluster) timeCap(closure *record.Closure) string {
	const lasts, lead = 3 * time.Minute, 8 * time.Second
	// Its offset is no whole number of hours, so a wrong zone shows.
	const zone, offset = "Asia/Kathmandu", 5*time.Hour + 45*time.Minute
	limit, begins := "cap: "+inPolicy(closure.Cap), time.Now().Add(lead).In(time.FixedZone(zone, int(offset.Seconds())))
	switch closure.Way {
	case record.Calendar:
		begins = begins.Truncate(time.Minute).Add(time.Minute)
		limit = fmt.Sprintf("calendar: [{days: [%s], from: %q, until: %q, zone: %s, %s}]",
			strings.ToLower(begins.Format("Mon")), begins.Format("15:04"), begins.Add(lasts).Format("15:04"), zone, limit)
	case record.Override:
		begins = begins.Truncate(time.Second)
		limit = fmt.Sprintf("overrides: [{from: %s, until: %s, %s}]", begins.Format(time.RFC3339), begins.Add(lasts).Format(time.RFC3339), limit)
	default:
		return limit
	}
	closure.Sent = c.log.Now() + time.Until(begins)
	return limit
}

func inPolicy(s record.Size) string {
	return fmt.Sprintf("{cpu: %g, memory: %dMi}", float64(s.CPU)/1000, s.Memory>>20)
}
