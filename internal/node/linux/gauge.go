//go:build linux

package linux

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// oneInstant is the longest that reading the node and batch may take and still count as one moment. Over a
	// longer time, batch's own growth or exit would be booked to the rest of the machine.
	oneInstant = time.Millisecond
	// mostOwed bounds the CPU time by which the parts may seem to exceed the whole, as coarse counters make them.
	mostOwed = 50 * time.Millisecond
)

// gauge takes a node's samples. Whatever is neither batch nor a service is worked out as the rest of the whole,
// from counters that keep the use of containers that have ended.
type gauge struct {
	scope    Scope
	capacity grant.Resources
	node     nodeMeter
	// counted is the CPUs that batch can reach. part reads them, unless they are those that node reads.
	counted, whole cgroup.Set
	part           *cgroup.SomeCPUs
	batch          *batchMeter // Nil if there is no batch.
	services       serviceSet

	last         totals
	rest         grant.Bytes // As readMemory last found it.
	started      bool
	batchCPU     time.Duration
	batchStalled time.Duration
	otherCPU     time.Duration
	owed         time.Duration // To be taken off otherCPU's next rises, since it never falls.

	barring offload.Call[spare]
	barred  spare

	ceiling   cgroup.Ceiling
	reachable grant.Bytes // The least of the memory limits above batch, as of reachedAt.
	reachedAt mono.Time
}

// totals is the node and batch at one instant.
type totals struct {
	at                mono.Time
	nodeCPU, batchCPU time.Duration
	batchStalled      time.Duration
	node, batch       cgroup.Usage
}

// rest is the memory of everything but batch.
func (t totals) rest() grant.Bytes { return max(0, t.node.Used-t.batch.Used) }

// batchMeter reads batch, and the group where its victims die.
type batchMeter struct{ live, dying *cgroup.Meter }

func openBatchMeter(s Scope) (*batchMeter, error) {
	live, err := s.batch().Meter()
	if err != nil {
		return nil, err
	}
	_ = live.WatchPressure(s.batch()) // Pressure is a help, not a need.
	dying, err := s.dying().Meter()
	if err != nil {
		live.Close()
		return nil, err
	}
	return &batchMeter{live, dying}, nil
}

func (m *batchMeter) close() {
	if m != nil {
		m.live.Close()
		m.dying.Close()
	}
}

func openGauge(s Scope) (*gauge, error) {
	capacity, err := s.Capacity()
	if err != nil {
		return nil, err
	}
	whole, err := cgroup.OnlineCPUs()
	if s.confined() {
		whole, err = s.cpus()
	}
	if err != nil {
		return nil, err
	}
	node, err := s.meter()
	if err != nil {
		return nil, err
	}
	ceiling, err := s.Parent.OpenCeiling()
	if err != nil {
		node.Close()
		return nil, err
	}
	return &gauge{scope: s, capacity: capacity, node: node, ceiling: ceiling, whole: whole, services: serviceSet{parent: s.Parent}}, nil
}

// openBatchGauge returns a gauge that reads batch too.
func openBatchGauge(s Scope) (*gauge, error) {
	g, err := openGauge(s)
	if err != nil {
		return nil, err
	}
	if g.batch, err = openBatchMeter(s); err != nil {
		g.close()
		return nil, err
	}
	return g, nil
}

// setBatch takes a new meter, whose counters start again.
func (g *gauge) setBatch(m *batchMeter) {
	g.batch.close()
	g.batch, g.started = m, false
}

func (g *gauge) close() {
	g.node.Close()
	g.part.Close()
	g.ceiling.Close()
	g.batch.close()
	g.services.close()
}

// readMemory fills in t's time and memory. slack is for batch, as in [cgroup.Meter.MemoryWithin].
func (g *gauge) readMemory(t *totals, slack grant.Bytes) (err error) {
	if g.batch == nil {
		t.at = mono.Now()
		t.node, err = g.node.Memory()
		return err
	}
	const tries = 3
	var before cgroup.Usage
	for range tries {
		var beforeErr, nodeErr error
		t.at = mono.Now()
		before, beforeErr = g.batch.live.MemoryWithin(slack)
		g.node.SetUnlocked(before.Mapped)
		t.node, nodeErr = g.node.Memory()
		t.batch, err = g.batch.live.MemoryWithin(grant.MiB)
		if err = cmp.Or(beforeErr, nodeErr, err); err != nil {
			return err
		}
		if mono.Now().Sub(t.at) <= oneInstant {
			break
		}
	}
	t.node.Used -= min(namesBeside(&t.node, &before), namesBeside(&t.node, &t.batch))
	// The node was read while batch held something between the two. The rest has moved only as far as that can't explain.
	least, most := t.node.Used-max(before.Used, t.batch.Used), t.node.Used-min(before.Used, t.batch.Used)
	churn := before.Churn(&t.batch)
	g.rest = min(max(g.rest, least-churn), most+churn)
	t.node.Used = g.rest + t.batch.Used
	return nil
}

func (g *gauge) readUse(t *totals) (err error) {
	if g.part != nil {
		t.nodeCPU, err = g.part.CPU()
	} else {
		t.nodeCPU, err = g.node.CPU()
	}
	if err != nil || g.batch == nil {
		return err
	}
	live, liveErr := g.batch.live.CPU()
	dying, dyingErr := g.batch.dying.CPU()
	t.batchCPU = live + dying
	return cmp.Or(liveErr, dyingErr)
}

func (g *gauge) readCPU(t *totals) (err error) {
	if err = g.readUse(t); err == nil && g.batch != nil {
		t.batchStalled, err = g.batch.live.Stalled()
	}
	return err
}

// readSize follows a machine, or a parent group, whose memory is changed while the agent runs.
func (g *gauge) readSize(t *totals) error {
	const every = 450 * time.Millisecond
	if t.at.Sub(g.reachedAt) >= every {
		reachable, err := g.ceiling.Memory()
		if err != nil {
			return err
		}
		g.reachable, g.reachedAt = reachable, t.at
	}
	g.capacity.Memory = min(g.reachable, cmp.Or(g.scope.Memory, t.node.Total))
	return nil
}

// follow makes the node the CPUs that batch can reach now.
func (g *gauge) follow(r *reach) (err error) {
	cpus := r.counted()
	if len(cpus) == 0 || slices.Equal(cpus, g.counted) { // The keeper may have no findings yet.
		return nil
	}
	var part *cgroup.SomeCPUs
	if !slices.Equal(cpus, g.whole) {
		if part, err = cgroup.OpenCPUs(cpus); err != nil {
			return err
		}
	}
	g.part.Close()
	g.counted, g.part, g.capacity.CPU, g.started = cpus, part, cores(cpus), false
	return nil
}

// spare is a reading of [cgroup.SpareMemory].
type spare struct {
	memory grant.Bytes
	err    error
}

// readBarred reads what is spare on the memory nodes that batch can't use, which is not for lending.
func (g *gauge) readBarred(r *reach) error {
	nodes := r.allMems.Without(r.mems)
	if len(nodes) == 0 {
		g.barred = spare{}
	} else if s, ok := g.barring.Try(cgroup.OpenWithin, func() (s spare) { s.memory, s.err = cgroup.SpareMemory(nodes); return s }); ok {
		g.barred = s
	}
	return g.barred.err
}

// sample fills in the readings of s.
func (g *gauge) sample(s *host.Sample, found *Findings) error {
	var t totals
	if err := cmp.Or(g.readBarred(&found.reach), g.follow(&found.reach), g.readMemory(&t, -1), g.readCPU(&t), g.readSize(&t)); err != nil {
		return err
	}
	var servicesCPU time.Duration
	var servicesMemory grant.Bytes
	s.Services, servicesCPU, servicesMemory = g.services.read(&t, found, s.Services[:0])
	if g.started {
		batch := max(0, t.batchCPU-g.last.batchCPU)
		g.batchStalled += max(0, t.batchStalled-g.last.batchStalled)
		other := t.nodeCPU - g.last.nodeCPU - batch - servicesCPU - g.owed
		if g.part != nil && -other > mostOwed {
			g.services.ranElsewhere(float64(-other-mostOwed)/float64(max(1, servicesCPU)), s.Services)
		}
		g.batchCPU, g.otherCPU, g.owed = g.batchCPU+batch, g.otherCPU+max(0, other), min(max(0, -other), mostOwed)
	}
	g.last, g.started = t, true

	s.At, s.Unix, s.Capacity = t.at, time.Now().Unix(), g.capacity
	s.Unannounced, s.Hooked = found.unannounced(s.Capacity).Beyond(g.services.awaited(found.Unhooked)), found.Hooked
	s.OtherCPU, s.OtherMemory = g.otherCPU, max(0, t.rest()-servicesMemory)
	s.OtherMemory += min(g.barred.memory, max(0, g.capacity.Memory-t.rest()-t.batch.Used))
	s.BatchCPU, s.BatchStalled, s.BatchMemory = g.batchCPU, g.batchStalled, t.batch.Used
	if s.MemoryFloor = found.Floor.Memory; found.Floor.CountsActiveCache {
		uncounted := t.node.ActiveCache
		for _, v := range g.services.list {
			uncounted -= v.working.active
		}
		s.MemoryFloor += max(0, uncounted)
	}
	return nil
}
