//go:build linux

package daemon

import (
	"cmp"
	"context"
	"sync"
	"time"

	"sublet.example/sublet/mono"
)

const (
	probeEvery  = 100 * time.Millisecond
	probeSpan   = time.Second
	probeWithin = 2 * time.Second
	// costlyEvery paces the checks that start a process or read a page of metrics. It leaves no probeSpan without one.
	costlyEvery = 500 * time.Millisecond
)

// probe measures one service's latency. The slowest reading of the last second stands for the p99.
// A check that is still waiting counts at its age, so a service that has stalled shows at once.
type probe struct {
	url    string
	target time.Duration // That of its rule, if it has one.
	check

	mu      sync.Mutex
	inForce time.Duration // The target that was last asked about.
	sentAt  mono.Time     // Of the check under way, or zero.
	replies [probeSpan / probeEvery]reply
	next    int
}

// check is one kind of probe. Exactly one of timed and exported is set.
type check struct {
	every time.Duration
	// timed is something whose duration is the latency.
	timed func(context.Context) error
	// exported asks the service. It returns zero if the service has answered nothing since the last call.
	exported func(context.Context) (time.Duration, error)
	// lags is as in [linux.Lagger]. It is nil if the check never does.
	lags func(target time.Duration) bool
}

type reply struct {
	at   mono.Time
	took time.Duration
}

// newProbe takes an address that checkProbe has passed.
func newProbe(address string, target time.Duration) *probe {
	c, _ := parseCheck(address)
	return &probe{url: address, target: target, inForce: target, check: c}
}

func checkProbe(address string) error {
	_, err := parseCheck(address)
	return err
}

func (p *probe) run(ctx context.Context) {
	ticker := time.NewTicker(p.every)
	defer ticker.Stop()
	for ctx.Err() == nil {
		_ = p.send(ctx) // A service that is down refuses at once, and batch is not to blame for that.
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (p *probe) send(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	if p.exported != nil {
		latency, err := p.exported(ctx)
		p.record(latency)
		return err
	}
	sentAt := mono.Now()
	p.mu.Lock()
	p.sentAt = sentAt
	target := p.inForce
	p.mu.Unlock()
	err := p.timed(ctx)
	took := mono.Now().Sub(sentAt)
	if err != nil && took <= target { // A quick failure is no sign of health.
		took = 0
	}
	p.record(took)
	return err
}

// record ends a check. A latency of zero is no reading.
func (p *probe) record(latency time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.sentAt = 0; latency > 0 {
		p.replies[p.next], p.next = reply{mono.Now(), latency}, (p.next+1)%len(p.replies)
	}
}

// Latency implements [linux.Probe].
func (p *probe) Latency(now mono.Time) (p99, target time.Duration) { return p.latencyAgainst(now, 0) }

// Lags implements [linux.Lagger].
func (p *probe) Lags() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.lags != nil && p.lags(p.inForce)
}

// latencyAgainst is Latency for a target that outranks the probe's own, unless it is zero.
func (p *probe) latencyAgainst(now mono.Time, stated time.Duration) (p99, target time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.inForce = cmp.Or(stated, p.target)
	for _, r := range p.replies {
		if now.Sub(r.at) <= probeSpan {
			p99 = max(p99, r.took)
		}
	}
	if waited := now.Sub(p.sentAt); p.sentAt != 0 && (p99 > 0 || waited > p.inForce) {
		p99 = max(p99, waited)
	}
	return p99, p.inForce
}

// onlyTarget is a service's goal, where nothing measures its latency.
type onlyTarget time.Duration

// Latency implements [linux.Probe].
func (t onlyTarget) Latency(mono.Time) (p99, target time.Duration) { return 0, time.Duration(t) }
