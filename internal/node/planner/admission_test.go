package planner

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// admits returns the bound on the offer so long after a container's end, on a node with the given others.
func admits(sharing grant.Sharing, end container.Reason, after time.Duration, others ...host.Container) grant.Bytes {
	var (
		a admission
		e envelope.Envelope
		d Decision
	)
	s := host.Sample{At: mono.Time(time.Hour), Capacity: size(32, 128), Services: []host.Service{
		{Request: size(32, 114), Memory: 50 * grant.GiB, P99Target: 40 * time.Millisecond},
	}}
	a.step(s.At, []host.Container{{Phase: host.Gone, End: container.End{Reason: end}}})
	s.At, d.Sharing = s.At.Add(after), sharing
	e.Look(&s, others)
	return a.most(s.At, others, &e, &d)
}

var overcommit = grant.Sharing{Patience: grant.DefaultPatience}

func TestOnlyARecentKillForMemoryUnderOvercommitBoundsTheOffer(t *testing.T) {
	if most := admits(overcommit, container.ReclaimedMemory, time.Minute); most < 12*grant.GiB || most == unbounded {
		t.Errorf("a minute after a kill, an empty node offers at most %v", most)
	}
	for name, most := range map[string]grant.Bytes{
		"long after a kill":  admits(overcommit, container.ReclaimedMemory, carefulFor),
		"after an exit":      admits(overcommit, container.Exited, time.Minute),
		"without overcommit": admits(grant.Sharing{}, container.ReclaimedMemory, time.Minute),
	} {
		if most != unbounded {
			t.Errorf("%s, it offers at most %v", name, most)
		}
	}
}

func TestAContainerThatHasSettledUnderItsRequestLeavesTheRestOfItsRoom(t *testing.T) {
	k := host.Container{ID: "small", Request: size(1, 16), Memory: grant.GiB, Collapsed: true, CPU: time.Minute}
	settled := admits(overcommit, container.ReclaimedMemory, time.Minute, k)
	k.Paused = true
	if growing := admits(overcommit, container.ReclaimedMemory, time.Minute, k); growing != k.Request.Memory || settled < growing+8*grant.GiB {
		t.Errorf("it offers at most %v beside one that grows, and %v beside one that has settled", growing, settled)
	}
}
