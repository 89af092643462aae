package history

import (
	"encoding/binary"
	"errors"
	"math"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// A chunk is a run of one stream's records. Each record is a tag and varints. Times, and a step's readings, are
// stored as the change since the chunk's previous record, so any chunk can be read by itself.
const (
	tagStep      = 0    // An event's tag is its Kind.
	tagStepLists = 0xff // A step with its four lists.
)

var errDamaged = errors.New("a record is damaged")

const (
	stepNumbers  = 7
	eventNumbers = 27
)

func (s *Step) numbers() [stepNumbers]int64 {
	return [...]int64{
		int64(s.Idle.CPU), int64(s.Idle.Memory), int64(s.Batch.CPU), int64(s.Batch.Memory), int64(s.Ceiling),
		int64(math.Float32bits(s.Speed)), int64(s.Roofline),
	}
}

func (s *Step) setNumbers(n *[stepNumbers]int64) {
	s.Idle, s.Batch, s.Ceiling = resources(n[0:]), resources(n[2:]), grant.MilliCPU(n[4])
	s.Speed, s.Roofline = math.Float32frombits(uint32(n[5])), grant.MilliCPU(n[6])
}

// numbers lists the commonest fields first, which keeps the mask of changed ones short.
func (e *Event) numbers() [eventNumbers]int64 {
	o := &e.Outlook
	return [...]int64{
		int64(e.Stamp), int64(e.Size.CPU), int64(e.Size.Memory), int64(e.Falls), int64(e.Version.Counter),
		int64(e.Node), int64(e.Version.Epoch), int64(e.Version.Cluster), int64(e.CPUTime),
		int64(e.Reason), int64(e.Outcome), int64(e.Refusal), int64(e.ExitCode), int64(e.Condition),
		int64(e.Lease.Hold), int64(e.Lease.Expiry), int64(e.Amount.CPU), int64(e.Amount.Memory),
		int64(o.Minute.CPU), int64(o.Minute.Memory), int64(o.TenMinutes.CPU), int64(o.TenMinutes.Memory),
		int64(o.Hour.CPU), int64(o.Hour.Memory), int64(e.Unread), int64(e.Cause), int64(e.Job),
	}
}

func (e *Event) setNumbers(n *[eventNumbers]int64) {
	e.Stamp, e.Size, e.Falls, e.Node = mono.Time(n[0]), resources(n[1:]), uint64(n[3]), int32(n[5])
	e.Version = grant.Version{Counter: uint64(n[4]), Epoch: grant.Epoch(n[6]), Cluster: grant.ClusterID(n[7])}
	e.CPUTime, e.Reason, e.Outcome = time.Duration(n[8]), container.Reason(n[9]), api.Outcome(n[10])
	e.Refusal, e.ExitCode, e.Condition = container.Refusal(n[11]), int32(n[12]), Condition(n[13])
	e.Lease, e.Amount = grant.Lease{Hold: time.Duration(n[14]), Expiry: time.Duration(n[15])}, resources(n[16:])
	e.Outlook = grant.Outlook{Minute: resources(n[18:]), TenMinutes: resources(n[20:]), Hour: resources(n[22:])}
	e.Unread, e.Cause, e.Job = time.Duration(n[24]), container.Cause(n[25]), int32(n[26])
}

func resources(n []int64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(n[0]), Memory: grant.Bytes(n[1])}
}

// encoder builds one chunk.
type encoder struct {
	buf      []byte
	earliest time.Duration // Of the records in buf.
	at       time.Duration
	step     [stepNumbers]int64
}

func (c *encoder) reset() { *c = encoder{buf: c.buf[:0]} }

func (c *encoder) begin(tag byte, at, expected time.Duration) {
	if len(c.buf) == 0 || at < c.earliest {
		c.earliest = at
	}
	c.buf = append(c.buf, tag)
	c.int(int64(at - c.at - expected))
	c.at = at
}

func (c *encoder) int(n int64) { c.buf = binary.AppendVarint(c.buf, n) }

// changes writes a mask of the numbers that differ from before, then each difference.
func (c *encoder) changes(now, before []int64) {
	var mask int64
	for i, n := range now {
		if n != before[i] {
			mask |= 1 << i
		}
	}
	c.int(mask)
	for i, n := range now {
		if n != before[i] {
			c.int(n - before[i])
		}
	}
}

func (c *encoder) addStep(s *Step) {
	tag := byte(tagStep)
	if len(s.HurtCPU)+len(s.HurtMemory)+len(s.Seconds)+len(s.Requests) > 0 {
		tag = tagStepLists
	}
	c.begin(tag, s.At, StepLength)
	numbers := s.numbers()
	c.changes(numbers[:], c.step[:])
	c.step = numbers
	if tag == tagStep {
		return
	}
	for _, replicas := range [...][]int32{s.HurtCPU, s.HurtMemory} {
		c.int(int64(len(replicas)))
		for _, r := range replicas {
			c.int(int64(r))
		}
	}
	c.int(int64(len(s.Seconds)))
	for _, v := range s.Seconds {
		c.latencies(v.Service, v.P99, v.AloneP99)
	}
	c.int(int64(len(s.Requests)))
	for _, v := range s.Requests {
		c.latencies(v.Service, v.Latency, v.Alone)
		c.int(int64(math.Float32bits(v.Weight)))
	}
}

func (c *encoder) latencies(service int32, with, alone time.Duration) {
	c.int(int64(service))
	c.int(int64(with))
	c.int(int64(with - alone))
}

func (c *encoder) addEvent(e *Event) {
	c.begin(byte(e.Kind), e.At, 0)
	var none [eventNumbers]int64
	numbers := e.numbers()
	c.changes(numbers[:], none[:])
	for _, text := range [...]string{string(e.ID), e.Task} {
		c.int(int64(len(text)))
		c.buf = append(c.buf, text...)
	}
}

// decoder reads chunks, and refuses records that don't fit the run, so that a sink can trust their indexes.
type decoder struct {
	nodes, services int

	buf     []byte
	damaged bool
	step    Step
	event   Event
}

func newDecoder(run *Run) *decoder { return &decoder{nodes: run.Nodes(), services: len(run.Services)} }

func (d *decoder) play(chunk []byte, to NodeSink) error {
	d.buf, d.damaged = chunk, false
	var at time.Duration
	var step [stepNumbers]int64
	for len(d.buf) > 0 && !d.damaged {
		tag := d.buf[0]
		d.buf = d.buf[1:]
		at += time.Duration(d.int())
		if tag == tagStep || tag == tagStepLists {
			at += StepLength
			d.changes(step[:])
			d.step.At = at
			d.step.setNumbers(&step)
			if d.readLists(tag == tagStepLists); !d.damaged {
				to.Step(&d.step)
			}
		} else if d.readEvent(Kind(tag), at); !d.damaged {
			to.Event(&d.event)
		}
	}
	if d.damaged {
		return errDamaged
	}
	return nil
}

func (d *decoder) int() int64 {
	n, size := binary.Varint(d.buf)
	if size <= 0 {
		d.damaged = true
		return 0
	}
	d.buf = d.buf[size:]
	return n
}

// below reads a number from 0 to limit-1.
func (d *decoder) below(limit int) int {
	n := d.int()
	if n < 0 || n >= int64(limit) {
		d.damaged = true
		return 0
	}
	return int(n)
}

// count reads the length of something whose items take a byte or more.
func (d *decoder) count() int { return d.below(len(d.buf)) }

func (d *decoder) changes(numbers []int64) {
	mask := d.below(1 << len(numbers))
	for i := 0; mask != 0; i, mask = i+1, mask>>1 {
		if mask&1 != 0 {
			numbers[i] += d.int()
		}
	}
}

func (d *decoder) readLists(present bool) {
	s := &d.step
	s.HurtCPU, s.HurtMemory, s.Seconds, s.Requests = s.HurtCPU[:0], s.HurtMemory[:0], s.Seconds[:0], s.Requests[:0]
	if !present {
		return
	}
	for _, replicas := range [...]*[]int32{&s.HurtCPU, &s.HurtMemory} {
		for range d.count() {
			*replicas = append(*replicas, int32(d.int()))
		}
	}
	for range d.count() {
		service, with, alone := d.latencies()
		s.Seconds = append(s.Seconds, Second{Service: service, P99: with, AloneP99: alone})
	}
	for range d.count() {
		service, with, alone := d.latencies()
		weight := math.Float32frombits(uint32(d.int()))
		s.Requests = append(s.Requests, Sample{Service: service, Weight: weight, Latency: with, Alone: alone})
	}
}

func (d *decoder) latencies() (service int32, with, alone time.Duration) {
	service, with = int32(d.below(d.services)), time.Duration(d.int())
	return service, with, with - time.Duration(d.int())
}

func (d *decoder) readEvent(kind Kind, at time.Duration) {
	var numbers [eventNumbers]int64
	d.changes(numbers[:])
	e := &d.event
	e.Kind, e.At = kind, at
	e.setNumbers(&numbers)
	e.ID = container.ID(d.text())
	e.Task = d.text()
	if kind > lastKind || e.Node < NoNode || int(e.Node) >= d.nodes {
		d.damaged = true
	}
}

func (d *decoder) text() string { return string(d.bytes()) }

func (d *decoder) bytes() []byte {
	n := d.count()
	if n > len(d.buf) {
		d.damaged = true
		return nil
	}
	b := d.buf[:n]
	d.buf = d.buf[n:]
	return b
}
