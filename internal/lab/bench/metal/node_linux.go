package metal

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/bench/harm"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/pki"
)

// realNode is one node, and the processes in it.
type realNode struct {
	fleet  *Fleet
	which  scenario.Node
	group  *scenario.Group
	scope  linux.Scope
	dir    string
	flags  []string
	record *record
	load   *load

	mu       sync.Mutex
	agent    *process // Nil while it is dead.
	faults   harm.Faults
	follower *linux.Follower // Watches the containers while the agent can't.
}

// process is a child whose end is a failure, unless it was asked for.
type process struct {
	*child.Process
	expect func()
}

func (p *process) kill() {
	if p != nil {
		p.expect()
		p.Kill()
	}
}

func newNode(f *Fleet, which scenario.Node) (n *realNode, err error) {
	o := &f.opts
	n = &realNode{fleet: f, which: which, group: &o.Scenario.Fleet[which.Group], dir: filepath.Join(o.Dir, which.Name)}
	n.record = &record{
		index: int32(which.Index), sink: o.Sink.Node(which.Index), census: fleet.Census{Capacity: n.group.Capacity},
		written: -history.Forever, running: map[container.ID]*task{},
	}
	if n.scope, err = o.Place.scope(which.Index, n.group.Capacity.Memory); err != nil {
		return nil, err
	}
	if !o.Place.Whole {
		if err := cmp.Or(n.scope.Prepare(), n.scope.Parent.Child(agentGroup).Make()); err != nil {
			return nil, err
		}
	}
	bundle, err := o.CA.Issue(pki.Request{Identity: pki.Identity{Role: pki.Node, Name: which.Name, Pools: []string{pki.AnyPool}}})
	if err != nil {
		return nil, err
	}
	certs := filepath.Join(n.dir, "certs")
	n.flags = []string{
		"--certs", certs, "--state-dir", n.stateDir(), "--run-dir", o.Place.runDir(which.Index), "--metrics=",
		"--keeper", filepath.Join(o.Place.Programs, "sublet-keeper"), "--shared", o.Place.Programs,
		"--labels", fleet.GroupLabel + "=" + n.group.Name,
		"--scratch-disk=256Mi", // Its containers write no files, and the nodes share a disk.
	}
	if n.group.Ushers != scenario.UshersAll { // Otherwise the agent's default holds, which is all where that is safe.
		n.flags = append(n.flags, "--ushers="+string(cmp.Or(n.group.Ushers, scenario.UshersOff)))
	}
	for _, broker := range o.Brokers {
		n.flags = append(n.flags, "--brokers", broker)
	}
	if n.load, err = newLoad(n); err != nil {
		return nil, err
	}
	return n, bundle.Write(certs)
}

func (n *realNode) stateDir() string { return filepath.Join(n.dir, "state") }

// spawn starts a process on the node's CPUs, and gives it its job.
func (n *realNode) spawn(role, name string, job any, line func([]byte), files ...*os.File) (*process, error) {
	log := filepath.Join(n.dir, name+".log")
	started, err := child.Start(child.Spec{
		Args: []string{Command, role}, Env: []string{}, Log: log, CPUs: n.fleet.opts.Place.CPUs[n.which.Index], Line: line, Files: files,
	})
	if err != nil {
		return nil, err
	}
	asked := make(chan struct{})
	go func() {
		err := started.Wait()
		select {
		case <-asked:
		default:
			text, _ := os.ReadFile(log)
			n.fleet.opts.Failed(fmt.Errorf("the %s of %s ended by itself (%w): %s", name, n.which.Name, err, text[max(0, len(text)-2000):]))
		}
	}()
	return &process{started, sync.OnceFunc(func() { close(asked) })}, started.Send(job)
}

// apply does or undoes a fault on the agent.
func (n *realNode) apply(e *scenario.Event) error {
	n.mu.Lock()
	defer n.mu.Unlock()
	if e.Undo && e.Do == scenario.Wipe && n.agent == nil {
		for _, name := range []string{"ends", "history"} { // Running containers keep their scratch space.
			if err := os.RemoveAll(filepath.Join(n.stateDir(), name)); err != nil {
				return err
			}
		}
	}
	n.faults.Apply(e)
	return n.settleLocked()
}

// settleLocked brings the agent into the state that its faults add up to.
func (n *realNode) settleLocked() (err error) {
	state, o := n.faults.State(), &n.fleet.opts
	note := func(e history.Event) { e.At = n.fleet.now(); n.record.event(e) }
	down, wasDown := state.Dead || state.Paused, n.follower != nil
	if wasDown && !down {
		n.followLocked()
		n.follower.Close()
		n.follower = nil
		note(history.Event{Kind: history.Changed, Condition: history.Healthy})
	}
	switch {
	case state.Dead && n.agent != nil:
		n.agent.kill()
		n.agent = nil
		note(history.Event{Kind: history.Unlinked})
	case state.Dead:
	case n.agent == nil:
		n.agent, err = n.spawn(roleAgent, roleAgent, agentJob{
			Place: o.Place, Node: n.which.Index, Memory: n.group.Capacity.Memory, Flags: n.flags,
			Policy: o.Policy, Scenario: o.Scenario.Name, Origin: o.Origin, Harm: state,
		}, n.hear)
	default:
		err = n.agent.Send(state)
	}
	if n.agent != nil {
		n.agent.Freeze(state.Paused)
	}
	if down && !wasDown && err == nil {
		note(history.Event{Kind: history.Changed, Condition: history.AgentDown})
		n.follower, err = linux.Follow(n.scope, o.Place.runDir(n.which.Index))
	}
	return err
}

func (n *realNode) hear(line []byte) {
	var e history.Event
	if json.Unmarshal(line, &e) == nil { // An agent that is killed may leave half a line.
		n.record.event(e)
	}
}

// follow records the containers that end while the agent is down.
func (n *realNode) follow() {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.follower != nil {
		n.followLocked()
	}
}

func (n *realNode) followLocked() {
	// After an error the next step tries again, and the agent reports what is missed when it is back.
	if n.follower.Refresh() == nil && n.agent == nil {
		for _, id := range n.record.runningIDs() {
			if n.follower.Absent(id) { // Its agent was killed between admitting it and starting it.
				at := n.fleet.now()
				n.record.event(history.Event{At: at, Kind: history.Died, ID: id, Reason: container.NodeLost})
				n.record.event(history.Event{At: at, Kind: history.Gone, ID: id})
			}
		}
	}
	for _, c := range n.follower.Containers() {
		if c.Phase == host.Gone {
			at, end := c.Since.Sub(n.fleet.opts.Origin), n.follower.End(c.ID)
			n.record.event(history.Event{At: at, Kind: history.Died, ID: c.ID, Reason: end.Reason, ExitCode: end.ExitCode, CPUTime: c.CPU})
			n.record.event(history.Event{At: at, Kind: history.Gone, ID: c.ID})
		}
	}
}

func (n *realNode) stop() {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.record.close(n.fleet.now())
	n.agent.kill()
	for _, r := range n.load.replicas {
		r.process.kill()
	}
}

// serviceReplica is the harness's hold on one replica.
type serviceReplica struct {
	service *scenario.Service
	name    string
	cgroup  cgroup.Group
	probe   string
	process *process // Nil while it is not on the node.
}

// describe adds the replica to the agent's settings.
func (r *serviceReplica) describe(n *realNode) error {
	// The wildcard lets it come and go.
	rule := fmt.Sprintf("cgroup=%s.* name=%s cpu=%v memory=%d", r.name, r.service.Name, r.service.Request.CPU, r.service.Request.Memory)
	if !n.group.NoStartHook {
		rule += " hook=yes"
	}
	if !n.fleet.opts.Place.NoProbe && !n.group.NoProbe {
		free, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			return err
		}
		n.fleet.held = append(n.fleet.held, free)
		r.probe = "127.0.0.2:" + fmt.Sprint(free.Addr().(*net.TCPAddr).Port) // The listener keeps the port from others.
		rule += fmt.Sprintf(" probe=http://%s/ target=%v", r.probe, r.service.P99Target)
	}
	n.flags = append(n.flags, "--services", rule)
	return nil
}

// start runs a replica that will first ask for so much memory.
func (r *serviceReplica) start(n *realNode, index int, memory grant.Bytes) (err error) {
	o, s := &n.fleet.opts, r.service
	placed := placement{At: s.From - history.StepLength, Weight: s.Request.CPU} // Its first step ends at From.
	if s.From > 0 && !n.group.NoStartHook {
		placed.Hook = []string{filepath.Join(o.Place.Programs, "sublet-keeper"), linux.HoldArg, "--run-dir", o.Place.runDir(n.which.Index)}
	}
	var ballast *os.File
	if o.Place.Ballast {
		if ballast, err = newBallast(memory, mostMemory(s), o.Place.CPUs[n.which.Index][0]); err != nil {
			return err
		}
		defer ballast.Close()
	}
	r.process, err = n.spawn(roleReplica, r.name, replicaJob{
		Style: o.Place.Style, Placed: placed, Group: r.cgroup, Origin: o.Origin, Seed: [2]uint64{o.Scenario.Seed, uint64(n.which.Index)<<32 | uint64(index)},
		Workers: int(n.group.Capacity.CPU / grant.Core), // As most runtimes would start: a request is no limit.
		Work:    s.Work, Memory: int64(mostMemory(s)), Probe: r.probe, Ballast: ballast != nil,
	}, func(line []byte) {
		if s := new(served); json.Unmarshal(line, s) == nil {
			n.record.served(index, s)
		}
	}, ballast)
	return err
}

func (r *serviceReplica) remove() error {
	r.process.kill()
	r.process = nil
	return control.Destroy(r.cgroup, r.cgroup)
}
