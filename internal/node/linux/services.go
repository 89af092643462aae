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
	found     *Findings // What list was last reconciled with.
	list      []*service
	inOut     []*service // Those that are listed, each before any that it lies in.
	instances uint64
	unowned   unownedCache

	opening  offload.Call[map[string]opened] // By cgroup.
	counting offload.Call[throttleCount]
}

// opened is a service's files, and its throttles until then.
type opened struct {
	meter     *cgroup.Meter
	throttles int64
}

type throttleCount struct {
	cgroup string
	n      int64
}

// service is one cgroup that holds a service.
type service struct {
	Found
	listed  bool          // By the newest Findings.
	untried bool          // Its files have not been opened since those, or since it was last read.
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

	// These are of the last reading: the time since the one before, the CPU time in that, and the memory. [service.count] takes
	// out what its inner services used.
	span, ran time.Duration
	usage     cgroup.Usage
	ahead     time.Duration // How far their CPU time has seemed to exceed the whole cgroup's.
	nested    bool          // It holds another service, or lies in one.
	inside    []*service    // Those of inner.
}

// read appends each service's reading to out. It also returns the CPU time that they were seen to use since the last
// call, and the memory that they are seen to hold. What it can't see of a service stays with the rest of the machine.
func (set *serviceSet) read(t *totals, found *Findings, out []host.Service) (_ []host.Service, cpu time.Duration, memory grant.Bytes) {
	now := t.at
	if found != set.found {
		set.reconcile(found)
	}
	for _, s := range set.list {
		set.readOne(now, s)
	}
	set.openAll(now, cgroup.OpenWithin)
	for _, s := range set.inOut {
		s.count(now)
	}
	set.unowned.share(t, set.list, found.Floor.CountsActiveCache)
	set.list = slices.DeleteFunc(set.list, func(s *service) bool {
		switch {
		case s.meter != nil:
			cpu, memory = cpu+s.step, memory+s.working.used
		case s.lingers(now):
			s.reading.CPU = s.counted + time.Duration(s.rate*float64(now.Sub(s.readAt)))
		case !s.listed:
			return true
		case s.readAt != 0 || s.reading.Instance == 0: // It has its request, and no use that can be seen.
			set.instances++
			s.readAt, s.reading = 0, host.Service{Instance: set.instances}
		}
		s.reading.Name, s.reading.Workload, s.reading.Request, s.reading.Held = s.Name, s.Workload, s.Request, s.held && s.listed
		s.reading.Request.CPU, s.reading.Stated = max(0, s.Request.CPU-s.own), s.Stated
		if s.reading.P99, s.reading.P99Target = 0, 0; s.Probe != nil {
			s.reading.P99, s.reading.P99Target = s.Probe.Latency(now)
		}
		s.reading.P99Lags = Lags(s.Probe)
		out = append(out, s.reading)
		return false
	})
	return out, cpu, memory
}

// awaited returns the requests of the lingering services that could start again unannounced. Those must not count twice.
func (set *serviceSet) awaited(absent []Unhooked) (sum grant.Resources) {
	for _, u := range absent {
		same := func(s *service) bool { return !s.listed && (s.Name == u.Name || s.Workload == u.Name) }
		if i := slices.IndexFunc(set.list, same); i >= 0 && !HasWildcard(u.Name) {
			sum = sum.Add(set.list[i].reading.Request.Min(u.Request))
		}
	}
	return sum
}

// prepare opens the services' files before the first step, which would not wait long for them.
func (set *serviceSet) prepare(found *Findings) {
	set.reconcile(found)
	set.openAll(mono.Now(), findingsLast)
}

// reconcile takes in new findings. A service that they drop is read no more, and lingers.
func (set *serviceSet) reconcile(found *Findings) {
	set.found = found
	known := make(map[[2]string]*service, len(set.list))
	for _, s := range set.list {
		known[s.key()], s.listed = s, false
	}
	set.inOut = set.inOut[:0]
	for _, f := range found.Services {
		s := known[f.key()]
		if s == nil {
			s = &service{}
			set.list = append(set.list, s)
		}
		s.Found, s.listed, s.untried, s.nested, s.inside = f, true, true, false, nil
		set.inOut = append(set.inOut, s)
	}
	for _, s := range set.inOut {
		for _, i := range s.inner {
			s.inside, s.nested, set.inOut[i].nested = append(s.inside, set.inOut[i]), true, true
		}
	}
	slices.SortStableFunc(set.inOut, func(a, b *service) int { return cmp.Compare(len(a.inner), len(b.inner)) })
	for _, s := range set.list {
		if !s.listed {
			s.close()
		}
	}
}

func (s *service) lingers(now mono.Time) bool { return s.readAt != 0 && now.Sub(s.readAt) < lingerFor }

// openAll starts a new instance of each service that has no meter, and takes its first reading.
func (set *serviceSet) openAll(now mono.Time, within time.Duration) {
	var due []string
	for _, s := range set.list {
		if s.meter == nil && s.listed && s.Cgroup != "" && (s.untried || s.lingers(now)) {
			due = append(due, s.Cgroup)
		}
	}
	if len(due) == 0 && !set.opening.Outstanding() {
		return
	}
	parent := set.parent
	all, _ := set.opening.Try(within, func() map[string]opened {
		all := map[string]opened{}
		for _, where := range due {
			all[where] = openService(parent, where)
		}
		return all
	})
	defer closeAll(all)
	for _, s := range set.list {
		o, tried := all[s.Cgroup]
		if !tried || s.meter != nil || !s.listed {
			continue
		}
		delete(all, s.Cgroup)
		next := service{Found: s.Found, listed: true, nested: s.nested, inside: s.inside, meter: o.meter, rate: s.rate, pressure: pressure{throttles: o.throttles}}
		if s.untried = false; set.readOne(now, &next) {
			set.instances++
			next.reading.Instance = set.instances
			*s = next
		}
	}
}

// openService returns no meter if the group can't be read.
func openService(parent cgroup.Group, where string) opened {
	group := parent.Child(where)
	meter, err := group.Meter()
	if err != nil {
		return opened{}
	}
	_ = meter.WatchPressure(group) // Pressure is a help, not a need. `sublet doctor` says when it is missing.
	if meter.WatchProtection(group) != nil {
		meter.Close()
		return opened{}
	}
	return opened{meter, throttlesOf(parent, where)}
}

func closeAll(all map[string]opened) {
	for _, o := range all {
		if o.meter != nil {
			o.meter.Close()
		}
	}
}

// throttles is [throttlesOf], unless that would keep the step waiting.
func (set *serviceSet) throttles(where string) (n int64, ok bool) {
	parent := set.parent
	count, ok := set.counting.Try(cgroup.OpenWithin, func() throttleCount { return throttleCount{where, throttlesOf(parent, where)} })
	return count.n, ok && count.cgroup == where
}

// readOne takes a reading. If the group is gone or its counter was reset, it closes the meter.
func (set *serviceSet) readOne(now mono.Time, s *service) (ok bool) {
	if s.step = 0; s.meter == nil {
		return false
	}
	slack := memorySlack
	if now.Sub(s.statAt) >= statEvery || s.working.refaulting() || s.nested { // A difference needs two readings of one time.
		slack, s.statAt = -1, now
	}
	cpu, cpuErr := s.meter.CPU()
	stalled, stalledErr := s.meter.Stalled()
	memory, memoryErr := s.meter.MemoryWithin(slack)
	if cmp.Or(cpuErr, stalledErr, memoryErr) != nil || cpu < s.trueCPU {
		s.close()
		return false
	}
	if s.own > 0 { // Whatever it does on batch's CPUs counts with the rest of the machine.
		stalled = s.pressure.raw
	}
	if s.readAt != 0 {
		s.span, s.ran = now.Sub(s.readAt), cpu-s.trueCPU
	} else if s.own == 0 {
		s.counted = cpu
	}
	s.readAt, s.trueCPU, s.usage = now, cpu, memory
	s.reading.Stalled = s.pressure.count(now, stalled, func() (int64, bool) { return set.throttles(s.Cgroup) })
	return true
}

// count works out the service's own use from the last reading. Its inner services have been counted.
func (s *service) count(now mono.Time) {
	if s.meter == nil {
		return
	}
	ran := s.ran - s.ahead
	for _, in := range s.inside {
		if in.meter != nil {
			ran, s.usage = ran-in.ran, s.usage.Without(&in.usage)
			s.working.refaulted += in.working.fresh
		}
	}
	s.ran, s.ahead = max(0, ran), max(0, -ran)
	if s.own == 0 {
		s.step = s.ran
	}
	if s.span > 0 {
		s.rate += min(1, s.span.Seconds()) * (float64(s.step)/float64(s.span) - s.rate)
	}
	s.counted += s.step
	s.reading.CPU, s.reading.Memory = s.counted, s.working.count(now, &s.usage, s.Request.Memory)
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
	set.opening.Abandon(closeAll)
	for _, s := range set.list {
		s.close()
	}
}
