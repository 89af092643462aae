//go:build linux

package linux

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// sharing steps an unownedCache over services that use nothing by their own charge.
type sharing struct {
	unownedCache
	totals
	services []*service
	kubelet  bool
}

func (s *sharing) add(request grant.Bytes, p processes) *service {
	s.services = append(s.services, &service{Found: Found{Request: grant.Resources{Memory: request}, processes: p}, meter: new(cgroup.Meter)})
	return s.services[len(s.services)-1]
}

func (s *sharing) step() {
	s.totals.at = max(s.totals.at, mono.Time(1)).Add(host.Step)
	for _, v := range s.services {
		v.count(s.totals.at)
	}
	s.share(&s.totals, s.services, s.kubelet)
}

func TestWhoIsGivenCacheThatIsChargedElsewhere(t *testing.T) {
	for name, c := range map[string]struct {
		node, batch     cgroup.Usage
		kubelet         bool
		first, second   processes
		want, droppable [2]grant.Bytes
	}{
		"cold":                 {node: cgroup.Usage{Clean: 900}, first: processes{mapped: 900, read: never}},
		"batch's":              {node: cgroup.Usage{Clean: 900, ActiveCache: 900, AllMapped: 900}, batch: cgroup.Usage{Clean: 900, ActiveCache: 900, AllMapped: 900}, first: processes{mapped: 900, read: never}},
		"another program's":    {node: cgroup.Usage{Clean: 900, ActiveCache: 900, AllMapped: 900}},
		"mapped by both":       {node: cgroup.Usage{Clean: 900, AllMapped: 500}, first: processes{mapped: 500}, second: processes{mapped: 500}, want: [2]grant.Bytes{250, 250}},
		"past a request":       {node: cgroup.Usage{Clean: 1500, AllMapped: 1500}, first: processes{mapped: 1500}, second: processes{mapped: 500}, want: [2]grant.Bytes{1000, 500}},
		"mapped and active":    {node: cgroup.Usage{Clean: 900, ActiveCache: 500, AllMapped: 500}, first: processes{mapped: 500, read: never}, want: [2]grant.Bytes{500, 0}},
		"read":                 {node: cgroup.Usage{Clean: 900, ActiveCache: 500}, first: processes{read: 250}, second: processes{read: never}, want: [2]grant.Bytes{100, 400}, droppable: [2]grant.Bytes{100, 400}},
		"in a kubelet's floor": {node: cgroup.Usage{Clean: 900, ActiveCache: 500}, kubelet: true, first: processes{read: never}},
	} {
		s := sharing{totals: totals{node: c.node, batch: c.batch}, kubelet: c.kubelet}
		a, b := s.add(1000, c.first), s.add(1000, c.second)
		if s.step(); a.working.droppable > 0 {
			t.Errorf("%s: a new agent would kill for %d", name, a.working.droppable)
		}
		s.totals.at = s.totals.at.Add(time.Hour)
		s.step()
		got, droppable := [2]grant.Bytes{a.reading.Memory, b.reading.Memory}, [2]grant.Bytes{a.working.droppable, b.working.droppable}
		if got != c.want || droppable != c.droppable {
			t.Errorf("%s: counted %d, and %d as droppable; want %d and %d", name, got, droppable, c.want, c.droppable)
		}
	}
}

func TestBorrowedCacheNeverPassesForMoreGrowthThanItIs(t *testing.T) {
	var s sharing
	v := s.add(4*grant.GiB, processes{mapped: 4 * grant.GiB})
	s.step()
	s.node = cgroup.Usage{Clean: grant.GiB, AllMapped: grant.GiB}
	for range 200 {
		was := v.reading.Memory
		s.step()
		if forecast := was + (v.reading.Memory-was)*grant.Bytes(2*time.Second/host.Step); forecast > grant.GiB {
			t.Fatalf("from %v to %v in a step, it would reach %v", was, v.reading.Memory, forecast)
		}
	}
	if v.reading.Memory < grant.GiB-grant.MiB {
		t.Errorf("it counts at only %v", v.reading.Memory)
	}
}

func TestCacheThatBatchsFiguresShowLateIsNoServices(t *testing.T) {
	for lead := range 40 {
		var s sharing
		v := s.add(grant.GiB, processes{mapped: grant.GiB})
		for range 1 + lead {
			s.step()
		}
		s.node = cgroup.Usage{Clean: grant.GiB, AllMapped: grant.GiB}
		for range statsLag/host.Step - 1 {
			if s.step(); v.reading.Memory > 0 {
				t.Fatalf("it counts at %v", v.reading.Memory)
			}
		}
	}
}

// Ten workers that share 100 of their own seem to map 900 more. Batch, or any other program, may be what maps that.
func TestCacheThatWorkersOnlyMayHaveMappedCostsNoContainerItsLife(t *testing.T) {
	var s sharing
	s.node = cgroup.Usage{Clean: 1000, AllMapped: 1000}
	workers, search := s.add(2000, processes{}), s.add(2000, processes{})
	workers.usage = cgroup.Usage{Clean: 100, Mapped: 100, AllMapped: 100}
	for range 10 {
		workers.processes.addMapped(100)
	}
	search.processes.addMapped(300)
	if s.step(); workers.reading.Memory != 100 || search.reading.Memory != 300 {
		t.Errorf("a new agent counts %d for the workers, and %d for an index", workers.reading.Memory, search.reading.Memory)
	}
	s.totals.at = s.totals.at.Add(time.Hour)
	s.step()
	for v, want := range map[*service][2]grant.Bytes{workers: {700, 600}, search: {300, 0}} {
		if got := [2]grant.Bytes{v.reading.Memory, v.working.droppable}; got != want {
			t.Errorf("counted and droppable are %d, want %d", got, want)
		}
	}
}
