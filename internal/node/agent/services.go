package agent

import (
	"cmp"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/service"
	"sublet.example/sublet/mono"
)

// leaveWithin is how long batch may stay beside a service that closes the node. A busy node needs about 13 s to be emptied
// without slowing its services.
const leaveWithin = 15 * time.Second

// roster follows a node's services: the terms that are in force for them, and how they fare.
type roster struct {
	briefs    map[string]service.Terms // A broker's last word, by name. It stands through any outage.
	learns    bool                     // So does that the pool learns.
	records   map[string]*record       // Of the replicas, by name.
	replicas  []replica                // In the order of the last sample.
	readAt    mono.Time
	watchedAt mono.Time // The records were last brought up to date then.
	joined    bool      // A replica has come since the first sample.

	statesSurge bool      // Some replica has a worst surge.
	closedBy    string    // Why a service closes the node, if one does.
	closedAt    mono.Time // That has been so since then.

	changed  bool // The next list would differ from the last in more than its figures.
	listedAt mono.Time
}

// replica is one of a sample's services.
type replica struct {
	identity
	terms  service.Terms
	record *record
	mark   mark

	since        mono.Time
	cpu, stalled time.Duration // Its counters.
	memory       grant.Bytes
	// These are means over about link.ListEvery.
	cores, pressure float64
	p99             time.Duration
}

// identity is the part of a replica whose change is news.
type identity struct {
	instance uint64
	workload string
	request  grant.Resources
	stated   service.Stated
	target   time.Duration
}

func identityOf(v *host.Service) identity {
	id := identity{instance: v.Instance, workload: v.Workload, request: v.Request, target: v.P99Target}
	if v.Stated != nil {
		id.stated = *v.Stated
	}
	return id
}

func (r *roster) brief(now mono.Time, o *link.Order) {
	r.briefs, r.learns = link.TermsByName(o.Briefs), o.PoolLearns
	for _, own := range r.records {
		own.believed = false
	}
	for _, b := range o.Briefs {
		if own := r.records[b.Name]; own != nil {
			own.Record, own.believed = own.Merge(b.Record), b.Record.Watched >= service.LearnFor
		}
	}
	r.settle(now)
}

// read takes a sample.
func (r *roster) read(s *host.Sample) {
	same := len(r.replicas) == len(s.Services)
	for i := 0; same && i < len(s.Services); i++ {
		same = r.replicas[i].identity == identityOf(&s.Services[i])
	}
	if !same {
		r.enrol(s)
		r.settle(s.At)
	}
	for i := range r.replicas {
		r.replicas[i].learn(&s.Services[i], r.readAt, s.At)
		r.replicas[i].read(&s.Services[i], r.readAt, s.At)
	}
	r.watch(s.At)
	r.readAt = s.At
}

// enrol makes the replicas those of a sample. Each that was there before keeps its figures.
func (r *roster) enrol(s *host.Sample) {
	next, records := make([]replica, len(s.Services)), map[string]*record{}
	for i := range next {
		v := &s.Services[i]
		if was := slices.IndexFunc(r.replicas, func(k replica) bool { return k.instance == v.Instance && k.workload == v.Workload }); was >= 0 {
			next[i] = r.replicas[was]
		} else {
			next[i].since, next[i].p99, r.joined = s.At, v.P99, r.readAt != 0
		}
		next[i].identity = identityOf(v)
		name := next[i].name()
		records[name] = cmp.Or(records[name], r.records[name], new(record))
		next[i].record = records[name]
	}
	r.replicas, r.records, r.changed = next, records, true
}

// settle works out the terms that are in force.
func (r *roster) settle(now mono.Time) {
	wasClosed := r.closedBy != ""
	r.closedBy, r.statesSurge = "", false
	for i := range r.replicas {
		k := &r.replicas[i]
		terms := r.briefs[k.name()].Over(k.stated.Terms).InPool(r.learns)
		r.statesSurge = r.statesSurge || terms.Surge.Kind != 0
		terms.Target = k.target // The host has the last word, since it does the probing.
		k.terms, r.changed = terms, r.changed || terms != k.terms
		if terms.PausedUntil != 0 {
			r.closedBy = cmp.Or(r.closedBy, "lending is paused beside service "+k.name())
		} else if terms.Closes() {
			r.closedBy = cmp.Or(r.closedBy, "service "+k.name()+" allows no batch beside it")
		}
	}
	if !wasClosed {
		r.closedAt = now
	}
}

func (k *replica) name() string { return container.Clip(k.workload) }

func (k *replica) read(v *host.Service, last, now mono.Time) {
	if span := now.Sub(last); k.since <= last && span > 0 {
		weight := min(1, float64(span)/float64(min(now.Sub(k.since), link.ListEvery/2)))
		k.cores += weight * (float64(max(0, v.CPU-k.cpu))/float64(span) - k.cores)
		k.pressure += weight * (float64(max(0, v.Stalled-k.stalled))/float64(span) - k.pressure)
		if v.P99 == 0 || k.p99 == 0 { // A probe that has stopped reading leaves no old figure behind.
			weight = 1
		}
		k.p99 += time.Duration(weight * float64(v.P99-k.p99))
	}
	k.cpu, k.stalled, k.memory = v.CPU, v.Stalled, v.Memory
}

// goneBy returns when batch must be gone for a service's sake, or zero.
func (r *roster) goneBy() mono.Time {
	if r.closedBy == "" {
		return 0
	}
	return r.closedAt.Add(leaveWithin)
}

// fill puts the list in a Report, if that is due. No Report is sent for its sake.
func (r *roster) fill(report *link.Report, trusted bool) {
	since := report.Sent.Sub(r.listedAt)
	every := max(link.ListEvery, time.Duration(min(len(r.records), link.MaxServices))*link.ListEach)
	if report.Lists = report.Whole || r.changed && since >= link.ListGap || report.Beat && since >= every; report.Lists {
		report.Services, r.listedAt, r.changed = r.list(trusted), report.Sent, false
	}
}

// list sums the replicas by name.
func (r *roster) list(trusted bool) []link.Service {
	var all []link.Service
	for i := range r.replicas {
		k := &r.replicas[i]
		name := k.name()
		at, found := slices.BinarySearchFunc(all, name, func(s link.Service, name string) int { return strings.Compare(s.Name, name) })
		if !found {
			all = slices.Insert(all, at, link.Service{Name: name, Terms: k.terms, Record: k.record.Record, Trusted: trusted})
		}
		s := &all[at]
		if k.terms.Closes() {
			s.Terms = k.terms
		}
		s.Replicas, s.Problem = s.Replicas+1, cmp.Or(s.Problem, k.stated.Problem)
		s.Request, s.Use = s.Request.Add(k.request), s.Use.Add(grant.Resources{CPU: grant.MilliCPU(k.cores * float64(grant.Core)), Memory: k.memory})
		s.Pressure, s.P99 = max(s.Pressure, float32(k.pressure)), max(s.P99, k.p99)
	}
	if len(all) > link.MaxServices {
		slices.SortStableFunc(all, func(a, b link.Service) int { return cmp.Compare(b.Request.CPU, a.Request.CPU) })
		all = all[:link.MaxServices]
	}
	return all
}
