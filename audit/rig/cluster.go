//go:build linux

// Package rig runs a whole audit on one machine: real brokers and agents, behind proxies, under a seeded run of faults.
package rig

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/audit/record"
	"sublet.example/sublet/audit/site"
	"sublet.example/sublet/internal/pki"
)

const (
	schedulerName = "scheduler"
	operatorName  = "operator"
)

var brokerNames = []string{"a", "b", "c"}

// Issue makes a CA, and a folder of certificates for each broker and node, for "scheduler" and for "operator".
func Issue(dir string, brokers, nodes []string) error {
	ca, err := pki.NewCA()
	if err != nil {
		return err
	}
	all := []pki.Identity{{Role: pki.Operator, Name: operatorName}, {Role: pki.Scheduler, Name: schedulerName, Pools: []string{pki.AnyPool}}}
	for _, name := range brokers {
		all = append(all, pki.Identity{Role: pki.Broker, Name: name})
	}
	for _, name := range nodes {
		all = append(all, pki.Identity{Role: pki.Node, Name: name})
	}
	for _, identity := range all {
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

// cluster is every part of a run. Its maps don't change once it is built.
type cluster struct {
	Settings
	log       *record.Log
	net       *network
	members   string
	addresses map[string]string // Each broker's proxy.
	parts     map[string]*site.Process
	nodes     map[string]*site.Node
}

func (c *cluster) certs(name string) string { return filepath.Join(c.Dir, "certs", name) }
func (c *cluster) disk(name string) string  { return filepath.Join(c.Dir, "disks", name) }

func (c *cluster) nodeNames() []string {
	names := make([]string, c.Nodes)
	for i := range names {
		names[i] = "n" + strconv.Itoa(i)
	}
	return names
}

// build lays the cluster out, and starts only the proxies.
func build(ctx context.Context, s Settings) (*cluster, error) {
	c := &cluster{Settings: s, addresses: map[string]string{}, parts: map[string]*site.Process{}, nodes: map[string]*site.Node{}}
	c.net = newNetwork(func() map[string]int {
		pids := map[string]int{}
		for name, p := range c.parts {
			pids[name] = p.PID()
		}
		return pids
	})
	if err := errors.Join(Issue(c.certs(""), brokerNames, c.nodeNames()), site.Furnish(s.Records()), c.addBrokers(ctx)); err != nil {
		return nil, err
	}
	var named []string
	for name, address := range c.addresses {
		named = append(named, name+"="+address)
	}
	c.add(schedulerName, site.Program(s.Records()), "scheduler", "--certs", c.certs(schedulerName), "--records", s.Records(),
		"--brokers", strings.Join(named, ","), "--rate", strconv.Itoa(s.Rate), "--seed", strconv.FormatUint(s.Seed, 10),
		"--longest", s.longest().String())
	for i, name := range c.nodeNames() {
		node, err := site.New(site.Settings{
			Name: name, Certs: c.certs(name), Brokers: strings.Join(slices.Collect(maps.Values(c.addresses)), ","),
			Sublet: s.Sublet, Records: s.Records(), State: c.disk(name),
			FirstCPU: s.FirstCPU + i, Cores: 1, Memory: 2 << 30, Seed: s.Seed<<16 + uint64(i), Calm: s.calm(),
		})
		if err != nil {
			return nil, err
		}
		c.nodes[name], c.parts[name] = node, &node.Agent
	}
	var err error
	c.log, err = record.Open(s.Records(), "faults")
	return c, err
}

func (c *cluster) add(name string, args ...string) {
	c.parts[name] = &site.Process{Args: args, Output: filepath.Join(c.Records(), name+".log")}
}

func (c *cluster) addBrokers(ctx context.Context) error {
	var members []string
	for _, name := range brokerNames {
		api, apiFront, err := c.net.front(ctx, name)
		if err != nil {
			return err
		}
		ledger, ledgerFront, err := c.net.front(ctx, name)
		if err != nil {
			return err
		}
		c.addresses[name], members = apiFront, append(members, name+"="+ledgerFront)
		c.add(name, c.Sublet, "broker", "--certs", c.certs(name), "--name", name, "--data", c.disk(name),
			"--listen", api, "--advertise", apiFront, "--ledger-listen", ledger, "--metrics", "127.0.0.1:0")
	}
	c.members = strings.Join(members, ",")
	for _, name := range brokerNames {
		c.parts[name].Args = append(c.parts[name].Args, "--members", c.members)
	}
	return nil
}

func (c *cluster) start(ctx context.Context) error {
	for _, name := range brokerNames {
		if err := c.parts[name].Start(); err != nil {
			return err
		}
	}
	if _, err := c.ledger(ctx, "found"); err != nil {
		return err
	}
	for _, node := range c.nodes {
		if err := node.Boot(); err != nil {
			return err
		}
	}
	return c.parts[schedulerName].Start()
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
	return errors.Join(err, c.log.Close())
}

// ledger runs a "sublet ledger" command until it succeeds, for at most a minute.
func (c *cluster) ledger(ctx context.Context, args ...string) ([]byte, error) {
	args = append(append([]string{"ledger"}, args...), "--certs", c.certs(operatorName), "--members", c.members)
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(300 * time.Millisecond) {
		out, err := exec.CommandContext(ctx, c.Sublet, args...).CombinedOutput()
		if err == nil {
			return out, nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			return nil, fmt.Errorf("sublet ledger %s still fails: %w: %s", args[1], err, out)
		}
	}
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
