//go:build linux

package linux

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/driver/exec"
	"sublet.example/sublet/internal/node/host"
	terms "sublet.example/sublet/internal/service"
	"sublet.example/sublet/mono"
)

// Source finds a node's services. [Rules] is one; a service scheduler's own list is another.
type Source interface {
	// Find is called each second and at each sign of a new service, from one goroutine. A start may be waiting for it.
	// After an error its last findings stand for a few seconds, and then the node lends nothing. So a Source with a
	// cache should answer from it.
	Find() (Findings, error)
}

// Findings is what a Source knows.
type Findings struct {
	Services []Found
	Unhooked []Unhooked
	Hooked   grant.Bytes // As in [host.Sample].
	Watch    []string    // The cgroups in which a new one may be a service, or lead to one.
	Floor    Floor
	Closed   string // As in [host.Sample].

	rules []Rule // For the keeper.
	reach reach
	holds []hold // Of the services that are held.
}

// Find makes findings a Source of themselves.
func (f Findings) Find() (Findings, error) { return f, nil }

// Found is one replica of a service.
type Found struct {
	Cgroup   string // Its path beneath the node's parent group. Empty if it is placed here, and has no cgroup yet.
	Name     string
	Workload string // Shared with its successors.
	Request  grant.Resources
	Probe    Probe         `json:"-"`          // Optional.
	RealTime bool          `json:",omitempty"` // It has opted in to real-time priority.
	Stated   *terms.Stated `json:"-"`          // As in [host.Service].
	Host     string        `json:"-"`          // The address that it listens on, if that is known.

	held bool
	own  grant.MilliCPU // The CPUs that it has to itself, which are no part of the node's capacity.
	// inner is the indexes of the services whose cgroups lie in this one's, at any depth. It is what they leave of its cgroup.
	inner     []int
	processes processes
}

// key tells a replica from the others.
func (f *Found) key() [2]string {
	if f.Cgroup == "" {
		return [2]string{1: f.Name}
	}
	return [2]string{f.Cgroup}
}

// Unhooked is services that are not on the node, and could start there without being held.
type Unhooked struct {
	Name    string
	Request grant.Resources // The most that they could ask for.
	Fix     string          // How to give them a hook.
}

// unannounced is [host.Sample.Unannounced].
func (f *Findings) unannounced(capacity grant.Resources) (sum grant.Resources) {
	for _, u := range f.Unhooked {
		sum = sum.Add(u.Request)
	}
	return grant.Resources{CPU: min(sum.CPU, capacity.CPU), Memory: min(sum.Memory, capacity.Memory)}
}

// Probe measures a service's latency.
type Probe interface {
	// Latency returns the p99 of the last second, and its target. It must not wait.
	Latency(now mono.Time) (p99, target time.Duration)
}

// Lagger is a Probe that may cover more than the last second, or may be too coarse to show what batch does.
type Lagger interface {
	// Lags is [host.Service.P99Lags]. It must not wait.
	Lags() bool
}

// Lags reports whether a probe, which may be nil, lags.
func Lags(p Probe) bool {
	l, ok := p.(Lagger)
	return ok && l.Lags()
}

const (
	findEvery = time.Second
	// findingsLast is how long findings stand without being confirmed.
	findingsLast = 10 * time.Second
)

// finder asks the sources in the background, so that a slow one never delays a step.
type finder struct {
	scope   Scope
	sources []Source
	dir     runDir // Where hooks wait. Empty for a finder that only looks on.
	named   []hold // The services that hooks have named, for as long as they have cgroups.
	census  censusTaker
	board   usherBoard // The ushers know each service before a sample has it.
	latest  atomic.Pointer[search]
}

type search struct {
	found *Findings
	at    mono.Time // When found was.
	err   error     // Of the searches since.
}

// Search returns what an agent would find on a node now. It changes nothing.
func Search(scope Scope, sources []Source) (*Findings, error) {
	f := &finder{scope: scope, sources: sources}
	if err := f.search(); err != nil {
		return nil, err
	}
	return f.findings()
}

// search asks every source once.
func (f *finder) search() error {
	holds := f.dir.holds() // First: a hold's cgroup is older than the hold, so the sources will see it.
	all := &Findings{}
	taken := claims{}
	taken.add(f.scope.Name)
	taken.add(f.scope.Name + dyingSuffix)
	taken.add(f.scope.Name + downloadsSuffix)
	taken.add(f.scope.Name + exec.GatewaySuffix)
	taken.add(f.scope.Name + exec.ProbeSuffix)
	for _, source := range f.sources {
		found, err := source.Find()
		if err != nil {
			if last := f.latest.Load(); last != nil {
				f.latest.Store(&search{last.found, last.at, err})
			}
			return err
		}
		all.Services = append(all.Services, f.unclaimed(found.Services, taken)...)
		all.Floor, all.Closed, all.Hooked = all.Floor.max(found.Floor), cmp.Or(all.Closed, found.Closed), all.Hooked+found.Hooked
		all.Unhooked, all.Watch, all.rules = append(all.Unhooked, found.Unhooked...), append(all.Watch, found.Watch...), append(all.rules, found.rules...)
	}
	if err := f.addNamed(all, holds, taken); err != nil {
		return err
	}
	nest(all.Services)
	f.census.fill(f.scope.Parent, all.Services, len(holds) > 0)
	var err error
	if all.reach, err = findReach(f.scope, all.Services); err != nil {
		all.Closed = cmp.Or(all.Closed, "reading the machine's CPUs: "+err.Error())
	}
	all.Closed = cmp.Or(all.Closed, all.reach.closed())
	all.mark(holds)
	f.board.name(f.scope, all.Services)
	f.latest.Store(&search{found: all, at: mono.Now()})
	return nil
}

// unclaimed returns those of one source's services that count, and claims their cgroups. The first to name a cgroup stands, and so
// does an earlier source for all that lies in its cgroups, as a rule does for the pods that it holds.
func (f *finder) unclaimed(services []Found, taken claims) (kept []Found) {
	earlier := maps.Clone(taken)
	for _, s := range services {
		if s.Cgroup != "" {
			s.Cgroup = path.Join(".", s.Cgroup)
			if taken[s.Cgroup] || earlier.covers(s.Cgroup) || s.Cgroup == "." || within(f.scope.Name, s.Cgroup) {
				continue
			}
			taken.take(s.Cgroup)
		}
		kept = append(kept, s)
	}
	return kept
}

// nest notes which services lie in which.
func nest(services []Found) {
	index := make(map[string]int, len(services))
	for i, s := range services {
		index[s.Cgroup] = i
	}
	for i, s := range services {
		for dir := path.Dir(s.Cgroup); dir != "."; dir = path.Dir(dir) {
			if outer, ok := index[dir]; ok {
				services[outer].inner = append(services[outer].inner, i)
				// Real-time priority goes to all threads beneath a cgroup, and only one service may give or take it.
				services[i].RealTime = services[i].RealTime && !services[outer].RealTime
			}
		}
	}
}

// addNamed adds the services that only a hook has told of.
func (f *finder) addNamed(all *Findings, holds []hold, taken claims) error {
	f.named = slices.DeleteFunc(append(f.named, holds...), func(h hold) bool {
		return h.Name == "" || !f.scope.Parent.Child(h.Cgroup).Exists() || !taken.add(h.Cgroup)
	})
	for _, h := range f.named {
		capacity, err := f.scope.Capacity()
		if err != nil {
			return err
		}
		request := MostRequested(f.scope.Parent.Child(h.Cgroup), capacity)
		all.Services = append(all.Services, Found{Cgroup: h.Cgroup, Name: h.Name, Workload: h.Name, Request: request})
	}
	return nil
}

// MostRequested is the most that the service in a cgroup can have requested: its limits, or else all of the node.
func MostRequested(group cgroup.Group, capacity grant.Resources) grant.Resources {
	limits, _ := group.Limits() // With none that can be read, it may want everything.
	return grant.Resources{CPU: cmp.Or(limits.CPU, capacity.CPU), Memory: cmp.Or(limits.Memory, capacity.Memory)}
}

// mark notes which services are held, and lets go of the starts that are no service's.
func (f *Findings) mark(holds []hold) {
	for _, h := range holds {
		matched := false
		starts := func(i int) bool { return within(h.Cgroup, f.Services[i].Cgroup) }
		for i := range f.Services {
			if s := &f.Services[i]; s.Cgroup != "" && (starts(i) && !slices.ContainsFunc(s.inner, starts) || h.Name != "" && within(s.Cgroup, h.Cgroup)) {
				s.held, matched = true, true
			}
		}
		if matched {
			f.holds = append(f.holds, h)
		} else {
			h.release()
		}
	}
}

// within reports whether a cgroup is another, or lies beneath it.
func within(inner, outer string) bool { return strings.HasPrefix(inner+"/", outer+"/") }

// findings returns the newest, unless the sources have been failing for too long. A search that is merely late,
// as after a pause of the machine, is no error: new services count as the rest of the machine until it comes.
func (f *finder) findings() (*Findings, error) {
	s := f.latest.Load()
	if s.err != nil && mono.Now().Sub(s.at) > findingsLast {
		return s.found, fmt.Errorf("finding services: %w", s.err)
	}
	return s.found, nil
}

// claims keeps any cgroup from being counted twice. A path maps to true if it is taken, and to false if one beneath it is.
type claims map[string]bool

// add takes a path, unless it is, holds or lies in one that is taken.
func (c claims) add(p string) bool {
	if _, overlaps := c[p]; overlaps || c.covers(p) {
		return false
	}
	c.take(p)
	return true
}

// covers reports whether a path is taken, or lies in one that is.
func (c claims) covers(p string) bool { return c[p] || p != "." && c.covers(path.Dir(p)) }

func (c claims) take(p string) {
	for c[p] = true; p != "."; {
		if p = path.Dir(p); !c[p] {
			c[p] = false
		}
	}
}

// Observer reads a node and changes nothing on it. One goroutine at a time calls it.
type Observer struct {
	gauge  *gauge
	finder *finder
}

// Observe returns an Observer that follows the services until ctx ends. If an agent lends the node meanwhile, its
// batch is not taken for anyone else's use.
func Observe(ctx context.Context, scope Scope, sources []Source) (*Observer, error) {
	o := &Observer{finder: &finder{scope: scope, sources: sources}}
	var err error
	if o.gauge, err = openGauge(scope); err != nil {
		return nil, err
	}
	if err := o.finder.search(); err != nil {
		o.Close()
		return nil, err
	}
	o.gauge.services.prepare(o.finder.latest.Load().found)
	go tick.Every(ctx, findEvery, func() { _ = o.finder.search() }) // The error shows in Sample.
	return o, nil
}

// Sample is [host.Enforcer.Sample].
func (o *Observer) Sample(s *host.Sample) error {
	if o.gauge.batch == nil && o.finder.scope.dying().Exists() {
		if meter, err := openBatchMeter(o.finder.scope); err == nil {
			o.gauge.setBatch(meter)
		}
	}
	found, err := o.finder.findings()
	if err == nil && o.gauge.sample(s, found) == nil {
		return nil
	}
	o.gauge.setBatch(nil) // Its agent may have left.
	return cmp.Or(err, o.gauge.sample(s, found))
}

// Close releases the files.
func (o *Observer) Close() { o.gauge.close() }

// BatchHeld returns the part of batch's memory, at the last Sample, that processes hold or that lies in tmpfs.
func (o *Observer) BatchHeld() grant.Bytes { return o.gauge.last.batch.Anonymous }
