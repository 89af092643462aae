//go:build linux

// Package rig runs a whole audit on one machine: real brokers and agents, behind proxies, under a seeded run of faults.
package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
	"sublet.example/sublet/internal/lab/audit/site"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/pki"
)

const (
	schedulerName = "scheduler"
	operatorName  = "operator"
	// Owner and Stranger are two submitters.
	Owner    = "owner"
	Stranger = "stranger"
)

var (
	founders = []string{"a", "b", "c"}
	spares   = []string{"d", "e"} // They replace members.
)

// Issue makes a CA, and a folder of certificates for each broker and node, for "scheduler", "operator" and the submitters, and for any more.
func Issue(dir string, brokers, nodes []string, more ...pki.Identity) error {
	ca, err := pki.NewCA()
	if err != nil {
		return err
	}
	all := []pki.Identity{{Role: pki.Operator, Name: operatorName}, {Role: pki.Scheduler, Name: schedulerName, Pools: []string{pki.AnyPool}}}
	for _, name := range []string{Owner, Stranger} {
		all = append(all, pki.Identity{Role: pki.Submitter, Name: name})
	}
	for _, name := range brokers {
		all = append(all, pki.Identity{Role: pki.Broker, Name: name})
	}
	for _, name := range nodes {
		all = append(all, pki.Identity{Role: pki.Node, Name: name, Pools: []string{pki.AnyPool}})
	}
	for _, identity := range append(all, more...) {
		bundle, err := ca.Issue(pki.Request{Identity: identity})
		if err != nil {
			return err
		}
		if err := bundle.Write(filepath.Join(dir, identity.Name)); err != nil {
			return err
		}
	}
	return nil
}

// cluster is every part of a run. Its maps don't change once it is built, and only one deck changes its members.
type cluster struct {
	Settings
	log       *record.Log
	net       *network
	members   []string // Their names.
	spares    []string
	addresses map[string]string // Each broker's proxy.
	ledgers   map[string]string // Each member's.
	queues    map[string]string // Where each of Sublet's own schedulers listens.
	image     string
	runtimes  []string // The parts that are a containerd.
	parts     map[string]*site.Process
	nodes     map[string]*site.Node
	rebooted  atomic.Int64 // A record.Time: when a node last was, or zero.
}

func (c *cluster) certs(name string) string { return filepath.Join(c.Dir, "certs", name) }
func (c *cluster) disk(name string) string  { return filepath.Join(c.volume(name), "data") }

func (c *cluster) nodeNames() []string {
	names := make([]string, c.Nodes)
	for i := range names {
		names[i] = "n" + strconv.Itoa(i)
	}
	return names
}

func (c *cluster) queueNames() []string { return []string{"q1", "q2", "q3", "q4", "q5"}[:c.Members] }

// build lays the cluster out, and starts only the proxies.
func build(ctx context.Context, s Settings) (*cluster, error) {
	c := &cluster{Settings: s, members: slices.Concat(founders, spares)[:s.Members], addresses: map[string]string{}, ledgers: map[string]string{},
		queues: map[string]string{}, parts: map[string]*site.Process{}, nodes: map[string]*site.Node{}}
	if s.Suite == record.Operations || s.Suite == record.Moves {
		c.spares = spares
	}
	c.net = newNetwork(func() map[string]int {
		pids := map[string]int{}
		for name, p := range c.parts {
			pids[name] = p.PID()
		}
		return pids
	})
	brokers := slices.Concat(c.members, c.spares)
	err := errors.Join(Issue(c.certs(""), brokers, c.nodeNames(), outsiders...), site.Furnish(s.Records()))
	if err == nil && s.Images {
		c.image, err = serveImage(ctx, s.Records())
		err = errors.Join(err, site.RelayLives(ctx, s.Records()))
	}
	if s.From != "" {
		err = errors.Join(err, s.install(s.From))
	}
	if err := errors.Join(err, c.addBrokers(ctx, brokers), c.addScheduler(ctx), c.addNodes()); err != nil {
		return nil, err
	}
	if s.Suite.Zoned() {
		c.placeInZones()
	}
	if s.Store {
		store := filepath.Join(s.Dir, "store")
		for _, name := range slices.Concat(brokers, c.nodeNames()) {
			c.parts[name].Env = append(c.parts[name].Env, "SUBLET_STORE="+store)
		}
		if err := os.Mkdir(store, 0o750); err != nil {
			return nil, err
		}
	}
	c.log, err = record.Open(s.Records(), "faults")
	return c, err
}

func (c *cluster) add(name string, args ...string) {
	c.parts[name] = &site.Process{Args: args, Output: filepath.Join(c.Records(), name+".log")}
}

// named lists some addresses as NAME=HOST:PORT,...
func named(addresses map[string]string, names []string) string {
	var list []string
	for _, name := range names {
		list = append(list, name+"="+addresses[name])
	}
	return strings.Join(list, ",")
}

// brokers lists the addresses of the brokers that are members now.
func (c *cluster) brokers() string {
	var list []string
	for _, name := range c.members {
		list = append(list, c.addresses[name])
	}
	return strings.Join(list, ",")
}

func (c *cluster) addBrokers(ctx context.Context, names []string) error {
	for _, name := range names {
		api, apiFront, err := c.net.front(ctx, name)
		if err != nil {
			return err
		}
		ledger, ledgerFront, err := c.net.front(ctx, name)
		if err != nil {
			return err
		}
		c.addresses[name], c.ledgers[name] = apiFront, ledgerFront
		c.add(name, c.program(), "broker", "--certs", c.certs(name), "--name", name, "--data", c.disk(name),
			"--listen", api, "--advertise", apiFront, "--ledger-listen", ledger, "--metrics", "127.0.0.1:0", "--members", "")
	}
	c.setMembers(c.members)
	return nil
}

// setMembers changes the list that each broker will get at its next start.
func (c *cluster) setMembers(names []string) {
	c.members = names
	for name := range c.ledgers {
		args := c.parts[name].Args
		args[len(args)-1] = named(c.ledgers, names)
	}
}

// addScheduler adds the part that brings the work: the audit's own scheduler, or a user of Sublet's.
func (c *cluster) addScheduler(ctx context.Context) error {
	args := []string{site.Program(c.Records()), "scheduler", "--certs", c.certs(schedulerName), "--records", c.Records(),
		"--brokers", named(c.addresses, slices.Sorted(maps.Keys(c.addresses))), "--seed", strconv.FormatUint(c.Seed, 10),
		"--longest", c.longest().String(), "--suite", string(c.Suite), "--image=" + c.image, "--rate"}
	if !c.Suite.Queued() {
		if args = append(args, strconv.Itoa(c.Rate)); c.Lone {
			args = append(args, "--lone", strconv.Itoa(c.Cores))
		}
		c.add(schedulerName, args...)
		return nil
	}
	for _, name := range c.queueNames() {
		address, front, err := c.net.front(ctx, name)
		if err != nil {
			return err
		}
		if c.queues[name] = address; c.Suite.Zoned() { // Elsewhere a cut parts a scheduler only from the brokers.
			c.queues[name] = front
		}
		c.add(name, c.program(), "scheduler", "--certs", c.certs(schedulerName), "--brokers", c.brokers(),
			"--listen", address, "--metrics", "127.0.0.1:0", "--data", c.disk(name))
	}
	// Every task runs in the end, where most of the audit's own ids are refused.
	c.add(schedulerName, append(args, strconv.Itoa(max(1, c.Rate/8)), "--queues", named(c.queues, c.queueNames()))...)
	return nil
}

func (c *cluster) addNodes() error {
	for i, name := range c.nodeNames() {
		flags := []string{"--labels", "name=" + name}
		if c.Suite == record.Operations {
			flags = append(flags, "--disk-reserve", "16Mi") // Its disk is small.
		}
		if c.Images {
			more, err := c.addContainerd(name)
			if err != nil {
				return err
			}
			flags = append(flags, more...)
		}
		var health string
		if c.Probe {
			var err error
			if health, err = reserve.Address(); err != nil {
				return err
			}
		}
		node, err := site.New(site.Settings{
			Name: name, Certs: c.certs(name), Brokers: c.brokers(), Sublet: c.program(), Records: c.Records(), State: c.disk(name),
			FirstCPU: c.FirstCPU + i*c.Cores, Cores: c.Cores, Memory: int64(c.Cores) * 2 << 30,
			Seed: c.Seed<<16 + uint64(i), Calm: c.calm(), Flags: flags, Suite: c.Suite, Health: health,
		})
		if err != nil {
			return err
		}
		c.nodes[name], c.parts[name] = node, &node.Agent
	}
	return nil
}

func (c *cluster) startAll(names ...string) error {
	var err error
	for _, name := range names {
		err = errors.Join(err, c.parts[name].Start())
	}
	return err
}

func (c *cluster) start(ctx context.Context) error {
	if err := c.mountVolumes(); err != nil {
		return err
	}
	if err := c.startAll(slices.Concat(c.runtimes, c.members)...); err != nil {
		return err
	}
	if _, err := c.ledger(ctx, "found"); err != nil {
		return err
	}
	if c.Suite == record.Jobs { // A submitter's tasks may have no priority unless the policy allows it.
		if err := c.setPolicy(ctx, "{name: default, teams: [{name: "+Owner+", max_priority: 2}]}"); err != nil {
			return err
		}
	}
	for _, node := range c.nodes {
		if err := node.Boot(); err != nil {
			return err
		}
	}
	switch {
	case len(c.queues) == 0:
		return c.startAll(schedulerName)
	case c.From != "": // Release 0.1.0 has no replicas. The upgrade adds the other two.
		return c.startAll(c.queueNames()[0], schedulerName)
	}
	c.replicateQueue()
	if c.Suite == record.Isolation { // The audit's own containers would need a shared folder.
		return c.startAll(c.queueNames()...)
	}
	return errors.Join(c.startAll(c.queueNames()...), c.startAll(schedulerName))
}

// replicateQueue makes each scheduler one of three, from its next start.
func (c *cluster) replicateQueue() {
	for _, name := range c.queueNames() {
		c.parts[name].Args = append(c.parts[name].Args, "--name", name, "--replicas", named(c.queues, c.queueNames()))
	}
}

func (c *cluster) stop() error {
	for name, p := range c.parts {
		_ = p.Kill() // It may be down already.
		c.net.cut(name, "")
	}
	var err error
	for _, node := range c.nodes {
		err = errors.Join(err, node.PowerOff())
	}
	return errors.Join(err, c.unmountVolumes(), c.log.Close())
}

// operate runs a command of the operator's, once.
func (c *cluster) operate(ctx context.Context, args ...string) ([]byte, error) {
	cmd := exec.CommandContext(ctx, c.program(), args...)
	cmd.Env = append(os.Environ(), "SUBLET_CERTS="+c.certs(operatorName), "SUBLET_BROKERS="+c.brokers(),
		"SUBLET_MEMBERS="+named(c.ledgers, c.members))
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("sublet %s: %w: %s", strings.Join(args, " "), err, out)
	}
	return out, err
}

// insist runs a command until it succeeds, for at most a minute.
func (c *cluster) insist(ctx context.Context, args ...string) ([]byte, error) {
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(300 * time.Millisecond) {
		if out, err := c.operate(ctx, args...); err == nil || ctx.Err() != nil || time.Now().After(deadline) {
			return out, err
		}
	}
}

// ledger insists on a "sublet ledger" command.
func (c *cluster) ledger(ctx context.Context, args ...string) ([]byte, error) {
	return c.insist(ctx, append([]string{"ledger"}, args...)...)
}

// leaderFirst waits until the ledger is whole, and returns the brokers.
func (c *cluster) leaderFirst(ctx context.Context) ([]string, error) {
	out, err := c.ledger(ctx, "status", "--json")
	if err != nil {
		return nil, err
	}
	var status struct {
		Members []struct{ Name, State string }
	}
	if err := json.Unmarshal(out, &status); err != nil {
		return nil, err
	}
	var names []string
	for _, m := range status.Members {
		if m.State == "leading" {
			names = slices.Insert(names, 0, m.Name)
		} else {
			names = append(names, m.Name)
		}
	}
	return names, nil
}
