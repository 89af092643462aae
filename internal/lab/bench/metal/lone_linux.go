package metal

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/internal/node/daemon"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/mono"
)

// LoneNode is a place with one empty node, for a run that brings its own services and cluster. [Place.Sweep] removes it.
type LoneNode struct {
	*Place
	linux.Scope
}

// NewLoneNode makes a node of the given size.
func NewLoneNode(size grant.Resources) (n LoneNode, err error) {
	n.Place = NewPlace(Style{}, int64(os.Getpid()))
	if err := cmp.Or(n.take(map[int]grant.Resources{0: size}), n.checkMachine()); err != nil {
		return LoneNode{}, err
	}
	if n.Scope, err = n.scope(0, size.Memory); err != nil {
		return n, err
	}
	return n, cmp.Or(n.install(), n.makeTop(), n.Scope.Prepare(), n.Parent.Child(agentGroup).Make())
}

// Cores returns the node's CPUs.
func (n LoneNode) Cores() []int { return n.Place.CPUs[0] }

// RunDir returns the folder in which the node's agent and keeper meet.
func (n LoneNode) RunDir() string { return n.runDir(0) }

// StartRule starts this program's agent, under one of the lending rules of package baseline.
func (n LoneNode) StartRule(policy string, flags []string, log string) (*child.Process, error) {
	agent, err := child.Start(child.Spec{Args: []string{Command, roleAgent}, Env: []string{}, Log: log, CPUs: n.Cores()})
	if err != nil {
		return nil, err
	}
	flags = append([]string{"--run-dir", n.RunDir(), "--keeper", filepath.Join(n.Programs, daemon.KeeperName)}, flags...)
	return agent, agent.Send(agentJob{Place: n.Place, Memory: n.Memory, Flags: flags, Policy: policy, Origin: mono.Now()})
}

// StartAgent runs `sublet agent` from a program of any version. It finds the node by a path from where it starts, so it
// starts outside: call [LoneNode.MoveIn] once it runs.
func (n LoneNode) StartAgent(program string, flags []string, log string) (*child.Process, error) {
	return child.Start(child.Spec{Program: program, Log: log, CPUs: n.Cores(), Args: append([]string{
		"agent", "run", "--run-dir", n.RunDir(), "--cgroup-parent", filepath.Join(n.Place.Name, filepath.Base(n.Parent.String())),
		"--cgroup-name", n.Scope.Name, "--cpus", n.Scope.CPUs, "--memory", strconv.FormatInt(int64(n.Memory), 10),
	}, flags...)})
}

// MoveIn makes an agent that has no containers yet, and its keeper, compete for the node as they would on a real one.
func (n LoneNode) MoveIn(agent *child.Process) error {
	pids := []int{agent.PID()}
	lists, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/children", agent.PID()))
	for _, list := range lists {
		text, _ := os.ReadFile(list) // A thread that has ended has none.
		for field := range strings.FieldsSeq(string(text)) {
			pid, _ := strconv.Atoi(field)
			pids = append(pids, pid)
		}
	}
	for _, pid := range pids {
		err = cmp.Or(err, n.Parent.Child(agentGroup).Add(pid))
	}
	return err
}

// Clear kills the node's batch and removes its agent's cgroups and files, once the agent has ended.
func (n LoneNode) Clear() error { return linux.Remove(n.Scope, n.RunDir(), n.RunDir()) }
