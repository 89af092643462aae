package planner

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/host/hosttest"
)

func TestOnlyAContainerThatTheServicesSlowedIsEvictedForCPU(t *testing.T) {
	for name, c := range map[string]struct {
		used   float64
		paused bool
	}{"a sleeper beside idle services": {}, "a sleeper beside busy ones": {used: 0.8}, "one that pauses held up": {paused: true}} {
		n := &node{Host: hosttest.New(size(1, 4), size(c.used, 1)), policy: New(nil)}
		n.Asleep, n.FreeTime = true, 2*host.Step
		n.run(30 * time.Second)
		_ = n.Start("long", &container.Spec{Request: size(0.2, 0.0625)})
		for step := range 300 { // Short tasks keep ending, and take all of batch's CPU for that.
			id := container.ID(fmt.Sprint("short", step))
			_ = n.Start(id, &container.Spec{Request: size(0.1, 0.125)})
			n.Find(id).Phase, n.Find(id).Since = host.Dying, n.Now
			if c.paused {
				n.Find("long").Denied += host.Step
			}
			n.run(host.Step)
			n.Forget(id)
		}
		if k := n.Find("long"); k.Phase != host.Live {
			t.Errorf("%s ended as %v: %s", name, k.End.Reason, k.End.Detail)
		}
	}
}

func TestIdleContainersStayAboveTheOfferOnlyUntilANewServiceWantsTheirRoom(t *testing.T) {
	n := &node{Host: hosttest.New(size(4, 4), size(0, 0)), policy: New(nil)}
	n.Asleep, n.Service.Request = true, size(1, 0.125)
	n.run(30 * time.Second)
	for i := range 8 {
		id := container.ID(fmt.Sprint("idle", i))
		_ = n.Start(id, &container.Spec{Request: grant.Resources{CPU: 100, Memory: 450 * grant.MiB}})
		n.Find(id).Memory, n.Find(id).Huge = grant.MiB, 0
	}
	n.Service = host.Service{Instance: 2, Name: "new", Workload: "new", Request: size(1, 2)}
	if n.run(5 * time.Second); len(n.Kills) > 0 || n.d.Offer.Memory > 2*grant.GiB {
		t.Errorf("beside a new service that uses nothing, it killed %v and offers %v", n.Kills, n.d.Offer)
	}
	n.Use.Memory = 2 * grant.GiB
	if n.run(2 * time.Second); n.Held(host.Gone).Memory > 2*grant.GiB {
		t.Errorf("2 s after it took its request, batch has %v", n.Held(host.Gone))
	}
}
