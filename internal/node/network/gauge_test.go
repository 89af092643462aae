//go:build linux

package network

import (
	"errors"
	"path/filepath"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
)

// fillingEnd holds all that it can once its container has stalled, and nothing before.
type fillingEnd struct {
	growingEnd
	stalled *atomic.Bool
}

func (e *fillingEnd) holds() int {
	if !e.stalled.Load() {
		return 0
	}
	return e.bytes + smallWindow/2 // So much may be unsent.
}

// gauged is a container whose connections close when they are evicted.
type gauged struct {
	relay
	stalled atomic.Bool
}

func connectMany(t *testing.T, g *gauge, connections int) *gauged {
	c := new(gauged)
	c.flows.report = must(claimReport(filepath.Join(t.TempDir(), "report")))
	c.flows.report.set(stateAt, byte(quiet))
	t.Cleanup(func() { _ = c.flows.report.Close() })
	t.Cleanup(g.watch(&c.relay))
	end := func() resizable { return &fillingEnd{growingEnd{bytes: window}, &c.stalled} }
	for range connections {
		must(0, c.seats.take(&seat{evict: newBuffers(&c.allowance, end(), end()).release}))
	}
	return c
}

func TestStalledContainersLeaveRoomInTheirGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g := newGauge()
		go g.run(t.Context())
		idle, slow := connectMany(t, g, maxFlows), connectMany(t, g, fewStalled)
		all := []*gauged{slow, connectMany(t, g, maxFlows/2), connectMany(t, g, maxFlows), connectMany(t, g, maxFlows), connectMany(t, g, maxFlows)}
		time.Sleep(time.Minute)
		for _, c := range all {
			if len(c.allowance.connections()) == 0 || c.allowance.frozen.Load() {
				t.Fatal("connections that hold nothing count")
			}
		}
		for _, c := range all {
			c.stalled.Store(true)
		}
		time.Sleep(3 * gaugeEvery)
		held := 0
		for i, c := range append(all, idle) {
			h := hoard{open: c.allowance.connections()}
			h.measure()
			held += h.bytes
			_, err := must(c.flows.report.read()).outcome()
			if worst := i >= 2 && c != idle; worst != (len(h.open) == 0) || worst != errors.Is(err, errShed) {
				t.Errorf("container %d has %d connections, and its report says: %v", i, len(h.open), err)
			}
		}
		if held > fullAt || idle.allowance.take(window, bufferAllowance) {
			t.Errorf("the buffers hold %d MiB, or may grow", held>>20)
		}
		all[1].stalled.Store(false)
		if time.Sleep(3 * gaugeEvery); !idle.allowance.take(window, bufferAllowance) {
			t.Error("no buffer may grow, though there is room again")
		}
	})
}

func TestStalledConnectionsThatFitInTheGatewayAreNotReset(t *testing.T) {
	g := newGauge()
	var all []*gauged
	for range 5 {
		c := connectMany(t, g, 200)
		c.stalled.Store(true)
		all = append(all, c)
	}
	g.look()
	var broken error
	for _, c := range all {
		_, err := must(c.flows.report.read()).outcome()
		broken = errors.Join(broken, err)
	}
	knownbug.Shows(t, "slow-downloaders-are-reset", "gateway reset its connections", broken)
}
