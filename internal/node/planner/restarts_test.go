package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// watch shows a meter some services for so long, and returns the GiB that they count for beyond their use.
func (m *meter) watch(d time.Duration, services ...host.Service) (unproven float64) {
	for range d / host.Step {
		s := host.Sample{At: m.at.Add(host.Step), Capacity: size(8, 64), Services: services}
		r, _ := m.read(&s)
		m.learn(&s)
		unproven = r.unproven.memory
	}
	return unproven
}

func app(instance uint64, name string, request, use grant.Bytes) host.Service {
	return host.Service{Instance: instance, Name: name, Workload: "apps/*", Request: grant.Resources{Memory: request * grant.GiB}, Memory: use * grant.GiB}
}

func TestWhatANewInstanceCountsFor(t *testing.T) {
	type life struct {
		length   time.Duration
		services []host.Service
	}
	brief := func(use grant.Bytes) life { return life{3 * time.Second, []host.Service{app(1, "web", 64, use)}} }
	unlike := life{time.Minute, []host.Service{app(2, "web", 64, 2), app(3, "store", 64, 40)}}
	for name, c := range map[string]struct {
		before []life
		next   host.Service
		want   float64
	}{
		"after a short life":         {[]life{brief(1)}, app(9, "web", 64, 0), 1},
		"after one that never began": {[]life{brief(0)}, app(9, "web", 64, 0), 64},
		"after a long and a short":   {[]life{unlike, brief(1)}, app(9, "web", 64, 0), 2},
		"beside a larger service":    {[]life{unlike}, app(9, "web", 64, 0), 2},
		"under a new name":           {[]life{unlike}, app(9, "store-2", 64, 0), 40},
		"with a smaller request":     {[]life{unlike}, app(9, "shipper", 1, 0), 1},
	} {
		m := meter{workloads: map[string]load{}}
		for _, l := range c.before {
			m.watch(l.length, l.services...)
		}
		if got := m.watch(time.Second, c.next); got != c.want {
			t.Errorf("%s: %v GiB, want %v", name, got, c.want)
		}
	}
}

func TestRoomThatIsClearedForHeldStartsIsNotRememberedAsUse(t *testing.T) {
	n := warmNode()
	before, lasting := n.d.Offer.Memory, n.d.Outlook.Minute.Memory
	for range 2 {
		n.Service.Instance, n.Service.Held = n.Service.Instance+1, true
		n.run(1500 * time.Millisecond)
		n.Service.Held = false
		n.run(15 * time.Second)
	}
	if n.run(15 * time.Second); n.d.Offer.Memory < before*9/10 || n.d.Outlook.Minute.Memory < lasting*9/10 {
		t.Errorf("it offers %v of %v, and expects %v to last", n.d.Offer.Memory, before, n.d.Outlook.Minute.Memory)
	}
}
