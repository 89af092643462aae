package reclaim

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Memory is the machine's memory at one look.
type Memory struct {
	Used    grant.Bytes // By everything but batch. A service whose start is held counts at its request.
	Idle    grant.Bytes // What that leaves.
	Free    grant.Bytes // What nobody holds.
	Wanted  grant.Bytes // What running services have requested and don't use.
	Reserve grant.Bytes // The part of Idle that is never lent.
	Growth  float64     // Of the services' memory, in bytes a second. Never negative.

	Holding bool      // A service's start is held,
	HeldAt  mono.Time // and has been since then.

	promised         grant.Bytes // To such services.
	heldCores        float64     // That they request.
	running          grant.Bytes // Used, without that.
	over             grant.Bytes // The part of running that no request covers,
	overGrowth       float64     // and its part of Growth.
	timed, timedOver grant.Bytes // What running and over were at timedAt.
	timedAt          mono.Time
	rise             rise
	others           others
	dying            grant.Bytes // Held by dying containers.
	flowedAt         mono.Time   // When that last fell.

	each            []holder // The services, in the sample's order, and last the other processes.
	grower          string   // Which of them has lately grown most. Only a kill's detail reads it.
	grewAt, notedAt mono.Time
}

// Others is what a kill's detail calls everything that is neither batch nor a service.
const Others = "other processes"

type holder struct {
	name  string
	held  grant.Bytes
	grown float64 // Bytes, over about the last Restore.
}

// noteGrower comes before timeGrowth. The largest may be idle, so one that it has not seen is taken to have held all that was held before.
func (m *Memory) noteGrower(s *host.Sample) {
	if len(m.each) != len(s.Services)+1 {
		m.each, m.grower = make([]holder, len(s.Services)+1), ""
	}
	if s.At.Sub(m.grewAt) > 2*Restore { // A kill may come that long after its cause.
		m.grower = ""
	}
	grew, kept := false, math.Exp(-float64(s.At.Sub(m.notedAt))/float64(Restore))
	for i, was := range m.each {
		is := holder{name: Others, held: s.OtherMemory}
		if i < len(s.Services) {
			is = holder{name: s.Services[i].Name, held: s.Services[i].Memory}
		}
		if is.name != was.name && m.timedAt != 0 {
			was = holder{name: is.name, held: m.timed}
		}
		if is.name == was.name {
			is.grown, grew = max(0, kept*was.grown+float64(is.held-was.held)), grew || is.held-was.held > grant.MiB
		}
		m.each[i] = is
	}
	if m.notedAt = s.At; grew {
		m.grower, m.grewAt = slices.MaxFunc(m.each, func(a, b holder) int { return cmp.Compare(a.grown, b.grown) }).name, s.At
	}
}

// DescribeUse returns the start of the detail of a kill for memory.
func (m *Memory) DescribeUse() string {
	text := fmt.Sprintf("services held %v and grew %v/s", m.Used, grant.Bytes(m.Growth))
	if m.grower != "" {
		text += ", " + m.grower + " most"
	}
	return text
}

// Resume says what everything but batch held at an earlier time, so that the first Look knows the growth.
func (m *Memory) Resume(at mono.Time, used grant.Bytes) {
	m.timedAt, m.timed, m.timedOver, m.others = at, used, 0, others{}
	m.rise = rise{newer: mark{at, used}}
}

func (m *Memory) read(s *host.Sample, containers []host.Container) {
	var held, dying grant.Bytes
	if !m.Holding {
		m.HeldAt = s.At
	}
	m.running, m.over, m.Wanted, m.Holding = s.OtherMemory, s.OtherMemory, 0, false
	m.heldCores = 0
	for i := range s.Services {
		v := &s.Services[i]
		unused := max(0, v.Request.Memory-v.Memory)
		m.over += max(0, v.Memory-v.Request.Memory)
		if m.running += v.Memory; v.Held {
			held, m.Holding = held+unused, true
			m.heldCores += v.Request.CPU.Cores()
		} else {
			m.Wanted += unused
		}
	}
	usable := s.Capacity.Memory - s.MemoryFloor
	m.Used, m.Idle, m.Free = m.running+held, usable-m.running-held, usable-m.running-s.BatchMemory
	m.Reserve, m.promised = reserveOf(s), held
	m.noteGrower(s)
	m.timeGrowth(s)

	for i := range containers {
		if k := &containers[i]; k.Phase == host.Dying {
			dying += k.Memory
		}
	}
	if dying < m.dying {
		m.flowedAt = s.At
	}
	m.dying = dying
}

// timeGrowth takes a rate only over some time, or over a good part of the reserve, since counters move in batches.
func (m *Memory) timeGrowth(s *host.Sample) {
	now := s.At
	span, grown := now.Sub(m.timedAt), m.running-m.timed
	if span <= 0 || span < host.Step/5 && grown < m.Reserve/8 {
		return
	}
	doubted := m.others.doubted(s, span)
	// A stall hides how fast the services would grow.
	if rate := max(0, float64(grown-doubted)/span.Seconds()); m.timedAt != 0 && (rate > m.Growth || !m.Stalled()) {
		m.Growth, m.overGrowth = rate, max(0, float64(m.over-m.timedOver-doubted)/span.Seconds())
	}
	if m.rise.read(now, m.running); m.Stalled() {
		m.rise.pace = m.Growth
	}
	m.timedAt, m.timed, m.timedOver = now, m.running, m.over
}

// others is the memory of other processes, as of the last time that growth was timed.
type others struct {
	known       bool
	held, stray grant.Bytes
	growth      float64 // Up to then.
}

// doubted returns the part of their rise over a span that is not taken to go on. Their memory is what is left of the whole, so every
// error of a reading lands in it, and a pace counts only once two spans in a row have shown it. What is stray only changed hands.
func (o *others) doubted(s *host.Sample, span time.Duration) grant.Bytes {
	was := *o
	*o = others{known: true, held: s.OtherMemory - s.StrayMemory, stray: s.StrayMemory}
	if !was.known {
		return 0
	}
	o.growth = max(0, float64(o.held-was.held)/span.Seconds())
	return o.stray - was.stray + grant.Bytes(max(0, o.growth-was.growth)*span.Seconds())
}

// Grown returns what the services take in so long at their present pace. They stop at their requests, unless they
// are passing them already.
func (m *Memory) Grown(span time.Duration) grant.Bytes {
	return grant.Bytes(min(m.Growth*span.Seconds(), float64(m.Wanted)+m.overGrowth*min(span, 2*host.Step).Seconds()))
}

// expected is Grown for kills that a later reading could still make. Those go by no more than the pace of a whole step.
func (m *Memory) expected(span time.Duration) grant.Bytes {
	return grant.Bytes(min(float64(m.Grown(span)), m.rise.pace*span.Seconds()))
}

// Stalled reports whether the services are out of memory, or as good as.
func (m *Memory) Stalled() bool { return m.Free < m.Reserve/16 }

// wakeParts is the part of the free memory that services may take between two readings. Their growth is then timed before a kill is due.
const wakeParts = 16

// wakeGap is how far the services may grow before the next reading.
func (m *Memory) wakeGap() grant.Bytes { return max(m.Reserve/4, m.Free/wakeParts) }

func reserveOf(s *host.Sample) grant.Bytes { return max(256*grant.MiB, s.Capacity.Memory/160) }
