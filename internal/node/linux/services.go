//go:build linux

package linux

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// lingerFor is how long a service whose cgroup has gone still counts at its last use. It may be restarting.
	lingerFor = 3 * time.Second
	// A service's share of cache is read again once its memory has moved by memorySlack, or after statEvery.
	// That is how late its first refault may be seen.
	memorySlack = 4 * grant.MiB
	statEvery   = 450 * time.Millisecond
)

// serviceSet reads the services that were found.
type serviceSet struct {
	parent    cgroup.Group
	found     *Findings // What list was last squared with.
	list      []*service
	instances uint64
}

// service is one cgroup that holds a service.
type service struct {
	Found
	listed  bool          // By the newest Findings.
	meter   *cgroup.Meter // Nil while it can't be read.
	reading host.Service
	readAt  mono.Time // Of the last true reading; zero if there has been none.
	statAt  mono.Time
	trueCPU time.Duration // As of readAt.
	// counted is the part of it that was on the CPUs that batch can reach, and step is what the last reading added to that.
	counted, step time.Duration
	pressure      pressure
	working       workingSet
	rate          float64 // In cores, over about the last second.
}

// read appends each service's reading to out. It also returns the CPU time that they were seen to use since the last
// call, and the memory that they are seen to hold. What it can't see of a service stays with the rest of the machine.
func (set *serviceSet) read(now mono.Time, found *Findings, out []host.Service) (_ []host.Service, cpu time.Duration, memory grant.Bytes) {
	fresh := found != set.found
	if fresh {
		set.square(found)
	}
	set.list = slices.DeleteFunc(set.list, func(s *service) bool {
		ok := s.read(now, set.parent)
		lingering := s.readAt != 0 && now.Sub(s.readAt) < lingerFor
		if !ok && s.listed && s.Cgroup != "" && (fresh || lingering) {
			ok = set.open(now, s)
		}
		switch {
		case ok:
			cpu, memory = cpu+s.step, memory+s.working.used
		case lingering:
			s.reading.CPU = s.counted + time.Duration(s.rate*float64(now.Sub(s.readAt)))
		case !s.listed:
			return true
		case s.readAt != 0 || s.reading.Instance == 0: // It has its request, and no use that can be seen.
			set.instances++
			s.readAt, s.reading = 0, host.Service{Instance: set.instances}
		}
		s.reading.Name, s.reading.Workload, s.reading.Request, s.reading.Held = s.Name, s.Workload, s.Request, s.held && s.listed
		s.reading.Request.CPU = max(0, s.Request.CPU-s.own)
		if s.reading.P99, s.reading.P99Target = 0, 0; s.Probe != nil {
			s.reading.P99, s.reading.P99Target = s.Probe.Latency(now)
		}
		out = append(out, s.reading)
		return false
	})
	return out, cpu, memory
}

// square takes in new findings. A service that they drop is read no more, and lingers.
func (set *serviceSet) square(found *Findings) {
	set.found = found
	known := make(map[[2]string]*service, len(set.list))
	for _, s := range set.list {
		known[s.key()], s.listed = s, false
	}
	for _, f := range found.Services {
		s := known[f.key()]
		if s == nil {
			s = &service{}
			set.list = append(set.list, s)
		}
		s.Found, s.listed = f, true
	}
	for _, s := range set.list {
		if !s.listed {
			s.close()
		}
	}
}

// open starts a new instance of a service, and takes its first reading.
func (set *serviceSet) open(now mono.Time, s *service) bool {
	group := set.parent.Child(s.Cgroup)
	meter, err := group.Meter()
	if err != nil {
		return false
	}
	_ = meter.WatchPressure(group) // Pressure is a help, not a need. `sublet doctor` says when it is missing.
	if meter.WatchProtection(group) != nil {
		meter.Close()
		return false
	}
	next := service{Found: s.Found, listed: true, meter: meter, rate: s.rate}
	if !next.read(now, set.parent) {
		return false
	}
	set.instances++
	next.reading.Instance = set.instances
	*s = next
	return true
}

// read takes a reading. If the group is gone or its counter was reset, it closes the meter.
func (s *service) read(now mono.Time, parent cgroup.Group) (ok bool) {
	if s.step = 0; s.meter == nil {
		return false
	}
	slack := memorySlack
	if now.Sub(s.statAt) >= statEvery || s.working.refaulting() {
		slack, s.statAt = -1, now
	}
	cpu, cpuErr := s.meter.CPU()
	stalled, stalledErr := s.meter.Stalled()
	memory, memoryErr := s.meter.MemoryWithin(slack)
	if cmp.Or(cpuErr, stalledErr, memoryErr) != nil || cpu < s.trueCPU {
		s.close()
		return false
	}
	switch {
	case s.own > 0: // Whatever it does on batch's CPUs counts with the rest of the machine.
		stalled = s.pressure.raw
	case s.readAt != 0:
		s.step = cpu - s.trueCPU
	default:
		s.counted = cpu
	}
	if span := now.Sub(s.readAt); s.readAt != 0 && span > 0 {
		s.rate += min(1, span.Seconds()) * (float64(s.step)/float64(span) - s.rate)
	}
	s.readAt, s.trueCPU, s.counted = now, cpu, s.counted+s.step
	s.reading.CPU, s.reading.Stalled = s.counted, s.pressure.count(now, stalled, parent, s.Cgroup)
	s.reading.Memory = s.working.count(now, &memory, s.Request.Memory)
	return true
}

// ranElsewhere takes a share off each service's last step, which was on CPUs that batch can't reach. It corrects the readings.
func (set *serviceSet) ranElsewhere(share float64, readings []host.Service) {
	for i, s := range set.list {
		away := time.Duration(min(1, share) * float64(s.step))
		s.counted, s.reading.CPU, readings[i].CPU = s.counted-away, s.reading.CPU-away, readings[i].CPU-away
	}
}

func (s *service) close() {
	if s.meter != nil {
		s.meter.Close()
		s.meter = nil
	}
}

func (set *serviceSet) close() {
	for _, s := range set.list {
		s.close()
	}
}
