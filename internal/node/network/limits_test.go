//go:build linux

package network

import (
	"context"
	"errors"
	"net/netip"
	"os/exec"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestBatchsPartsFollowTheNodesSettings(t *testing.T) {
	settings := map[string]string{
		"net/ipv4/ip_local_port_range": "1000\t1039", "net/ipv4/ip_local_reserved_ports": "80,1031,1033-1037",
		"net/netfilter/nf_conntrack_max": "4096", "net/netfilter/nf_conntrack_count": "0", "net/ipv4/neigh/default/gc_thresh3": "600",
	}
	read := func() *nodeLimits { return limitsFrom(func(name string) string { return settings[name] }) }
	if l := read(); !slices.Equal(l.ports, []uint16{1030, 1032, 1038, 1039}) || l.neighbours != 300 || l.flowTable == 4096 {
		t.Errorf("it has %+v", l)
	}
	settings["net/netfilter/nf_conntrack_count"] = "1"
	if l := read(); l.flowTable != 4096 {
		t.Errorf("once the node tracks connections it has %+v", l)
	}
}

func TestAFloodOfFlowsLeavesHalfOfTheTableAndDelaysNoOtherContainer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b, l, turn := newBudget(), &nodeLimits{flowTable: 48_000}, make(chan struct{}, 1)
		var opened atomic.Int64
		for range maxFlows {
			go func() {
				for t.Context().Err() == nil {
					flow, end := context.WithCancel(t.Context())
					_ = b.admit(flow, l, new(route), turn)
					opened.Add(1)
					end()
				}
			}()
		}
		time.Sleep(trackedFor)
		if n := int(opened.Load()); n < l.flowTable/4 || n+l.flowTable/8 > l.flowTable/2 {
			t.Errorf("it opened %d", n)
		}
		began := time.Now()
		if err := b.admit(t.Context(), l, new(route), make(chan struct{}, 1)); err != nil || time.Since(began) > retryEvery {
			t.Errorf("another container waited for %v: %v", time.Since(began), err)
		}
	})
}

func TestFlowsThatStayOpenTakeAnEighthOfTheTable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		b, open := newBudget(), 0
		for b.admit(ctx, &nodeLimits{flowTable: 800}, new(route), make(chan struct{}, 1)) == nil {
			open++
		}
		if open != 100 {
			t.Errorf("it has %d open", open)
		}
	})
}

// addEmptyLink gives the thread's namespace the link "own" to 10.9.0.0/24, on which nobody answers.
func addEmptyLink() error {
	const script = `ip() { /sbin/ip "$@"; }; ip link add own up type veth peer name far; ip link set far up; ip link set lo up
		ip addr add 10.9.0.1/24 dev own; ip route add default via 10.9.0.2`
	return exec.Command("/bin/sh", "-ec", script).Run()
}

func TestAScanOfTheNodesOwnLinkWaitsForRoomAmongItsNeighbours(t *testing.T) {
	err := inNamespace(unshareNetwork, func() error {
		if err := addEmptyLink(); err != nil {
			return err
		}
		lastLimits.Store(nil) // An earlier test may have read those of the machine's own namespace.
		d := newDialer(reach{}, newBudget())
		for at := netip.MustParseAddr("10.8.0.0"); d.budget.neighbours.try(at, limits().neighbours-1); {
			at = at.Next()
		}
		for _, c := range []struct {
			to    string
			waits bool
		}{{"10.9.0.7:9", false}, {"10.9.0.8:9", true}, {"10.9.0.7:10", false}, {"198.51.100.1:9", false}} {
			patience := time.Minute
			if c.waits {
				patience = 3 * retryEvery
			}
			ctx, cancel := context.WithTimeout(t.Context(), patience)
			conn, err := d.dial(ctx, "udp", netip.MustParseAddrPort(c.to))
			cancel()
			if err == nil {
				_ = conn.Close()
			}
			if c.waits != (err != nil) || c.waits != errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("%s gave %v", c.to, err)
			}
		}
		return nil
	})
	if err != nil {
		t.Skip("this test needs root, ip and veth: ", err)
	}
}
