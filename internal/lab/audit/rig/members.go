//go:build linux

package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// The cards of this file follow docs/ledger.md.

func brokerFault(harm record.Harm, names ...string) record.Fault {
	return record.Fault{Harm: harm, Role: record.Broker, Targets: names}
}

// during records a fault that is in force already, and lasts for as long as f runs.
func (c *cluster) during(fault record.Fault, f func()) {
	fault.From = c.log.Now()
	c.announce(fault.Harm, fault.Role, fault.Targets)
	f()
	c.log.Add(record.Event{Fault: &fault})
}

// risk runs a "sublet ledger" command that must be refused.
func (c *cluster) risk(ctx context.Context, what string, args ...string) {
	out, err := c.operate(ctx, append([]string{"ledger"}, args...)...)
	// A mistake in the call has the exit code 2.
	var exit interface{ ExitCode() int }
	c.log.Add(record.Event{Attempt: &record.Attempt{Guard: record.Members, What: what, Allowed: err == nil, Said: string(out),
		Unclear: err != nil && (!errors.As(err, &exit) || exit.ExitCode() != 1)}})
}

// replace starts a spare, and puts it in a member's place.
func (c *cluster) replace(ctx context.Context, old string, flags ...string) error {
	spare, before, after := c.spares[0], c.members, slices.Clone(c.members)
	c.spares, after[slices.Index(after, old)] = c.spares[1:], spare
	c.setMembers(after)
	if err := c.parts[spare].Start(); err != nil {
		return err
	}
	c.announce("replace", old, "with", spare, flags)
	_, err := c.operate(ctx, append([]string{"ledger", "replace", old, named(c.ledgers, []string{spare}), "--members", named(c.ledgers, before)}, flags...)...)
	return err
}

// replaceRunning replaces the leader.
func (c *cluster) replaceRunning(ctx context.Context, _ *rand.Rand) error {
	brokers, err := c.leaderFirst(ctx)
	if err != nil {
		return err
	}
	c.risk(ctx, "remove --gone of a member that answers", "remove", brokers[1], "--gone")
	return c.retire(ctx, brokers[0])
}

// retire replaces a member that is running, and sees it exit.
func (c *cluster) retire(ctx context.Context, name string) error {
	if err := c.replace(ctx, name); err != nil {
		return err
	}
	select {
	case <-c.parts[name].Gone():
	case <-time.After(time.Minute):
		return errors.New(name + " still runs, a minute after it was removed")
	}
	c.during(brokerFault(record.Replace, name), func() { sleep(ctx, 3*time.Second) })
	return nil
}

// replaceTwoAndLoseTheThird leaves a node with none of the brokers that there were when it linked, for longer than a lease.
func (c *cluster) replaceTwoAndLoseTheThird(ctx context.Context, random *rand.Rand) error {
	out, err := c.insist(ctx, "nodes", c.anyNode(random), "--json")
	if err != nil {
		return err
	}
	var list struct{ Nodes []struct{ Broker string } }
	if err := json.Unmarshal(out, &list); err != nil || len(list.Nodes) == 0 {
		return errors.Join(fmt.Errorf("no node is linked: %s", out), err)
	}
	last := list.Nodes[0].Broker
	for _, name := range slices.DeleteFunc(slices.Clone(c.members), func(name string) bool { return name == last }) {
		if err := c.retire(ctx, name); err != nil {
			return err
		}
	}
	return c.inflict(ctx, brokerFault(record.Kill, last), 35*time.Second)
}

// replaceGone loses the leader for good, restarts a second member, and ends its wait on the operator's word.
func (c *cluster) replaceGone(ctx context.Context, _ *rand.Rand) error {
	brokers, err := c.leaderFirst(ctx)
	if err != nil {
		return err
	}
	if err := c.parts[brokers[0]].Kill(); err != nil {
		return err
	}
	c.during(brokerFault(record.Replace, brokers[0]), func() {
		sleep(ctx, 3*time.Second)
		for _, name := range brokers[1:] {
			c.risk(ctx, "ok-to-stop with a member dead", "ok-to-stop", name)
		}
	})
	if err := errors.Join(c.parts[brokers[1]].Kill(), c.parts[brokers[1]].Start()); err != nil {
		return err
	}
	c.during(brokerFault(record.Wait, brokers[:2]...), func() { sleep(ctx, 6*time.Second) })
	return c.replace(ctx, brokers[0], "--gone")
}

// loseTheOnlyCopy has two members acknowledge writes that the third misses. Then one dies, and the other loses its disk.
// Plain Raft would now elect the third, and those writes would be lost.
func (c *cluster) loseTheOnlyCopy(ctx context.Context, _ *rand.Rand) error {
	brokers, err := c.leaderFirst(ctx)
	if err != nil {
		return err
	}
	dead, wiped, behind := brokers[0], brokers[1], brokers[2]
	c.net.cut(behind, record.Partition)
	c.during(brokerFault(record.Partition, behind), func() {
		sleep(ctx, 8*time.Second)
		c.risk(ctx, "ok-to-stop with a member cut off", "ok-to-stop", wiped)
	})
	if err := errors.Join(c.parts[dead].Kill(), c.parts[wiped].Kill(), c.pullDisk(wiped), c.parts[wiped].Start()); err != nil {
		return err
	}
	c.net.cut(behind, "")
	c.during(brokerFault(record.Wait, dead, wiped), func() {
		sleep(ctx, 3*time.Second)
		_, _ = c.operate(ctx, "ledger", "found", "--timeout", "2s") // It must change nothing, whatever it says.
		sleep(ctx, 5*time.Second)
	})
	return c.parts[dead].Start()
}
