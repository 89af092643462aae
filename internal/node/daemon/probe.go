//go:build linux

package daemon

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"sync"
	"time"

	"sublet.example/sublet/mono"
)

const (
	probeEvery  = 100 * time.Millisecond
	probeSpan   = time.Second
	probeWithin = 2 * time.Second
	mostReply   = 64 << 10
)

// probe times requests to one address. With ten a second, the slowest of the last second stands for the p99.
// A request that is still waiting counts at its age, so a service that has stalled shows at once.
type probe struct {
	url    string
	target time.Duration
	client *http.Client

	mu      sync.Mutex
	sentAt  mono.Time // Of the request under way, or zero.
	replies [probeSpan / probeEvery]reply
	next    int
}

type reply struct {
	at   mono.Time
	took time.Duration
}

func newProbe(url string, target time.Duration) *probe {
	return &probe{url: url, target: target, client: &http.Client{
		Transport:     &http.Transport{}, // With no proxy, which would be timed too.
		Timeout:       probeWithin,
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}}
}

func (p *probe) run(ctx context.Context) {
	defer p.client.CloseIdleConnections()
	ticker := time.NewTicker(probeEvery)
	defer ticker.Stop()
	for ctx.Err() == nil {
		_ = p.send(ctx) // A service that is down refuses at once, and batch is not to blame for that.
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
}

func (p *probe) send(ctx context.Context) (err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, p.url, nil)
	if err != nil {
		return err
	}
	p.mu.Lock()
	p.sentAt = mono.Now()
	p.mu.Unlock()
	defer func() {
		p.mu.Lock()
		defer p.mu.Unlock()
		now := mono.Now()
		if took := now.Sub(p.sentAt); err == nil || took > p.target { // A quick failure is no sign of health.
			p.replies[p.next], p.next = reply{now, took}, (p.next+1)%len(p.replies)
		}
		p.sentAt = 0
	}()
	response, err := p.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if _, err = io.Copy(io.Discard, io.LimitReader(response.Body, mostReply)); err == nil && response.StatusCode >= http.StatusBadRequest {
		err = fmt.Errorf("%s answered %s", p.url, response.Status)
	}
	return err
}

// Latency implements [linux.Probe].
func (p *probe) Latency(now mono.Time) (p99, target time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, r := range p.replies {
		if now.Sub(r.at) <= probeSpan {
			p99 = max(p99, r.took)
		}
	}
	if waited := now.Sub(p.sentAt); p.sentAt != 0 && (p99 > 0 || waited > p.target) {
		p99 = max(p99, waited)
	}
	return p99, p.target
}
