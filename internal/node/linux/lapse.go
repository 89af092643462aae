//go:build linux

package linux

import (
	"errors"
	"sync"

	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// lapses knows when the node last had to be empty. The keeper can't kill a container that has yet to be launched, so
// that one must stay unlaunched, even if the lease has been renewed since. It is safe for concurrent use.
type lapses struct {
	mu    sync.Mutex
	watch host.Watch // The agent's last.
	last  mono.Time  // When the last lapse before that ended.
}

// note takes each of the agent's watches.
func (l *lapses) note(w host.Watch, now mono.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.lapsed(now) {
		l.last = now
	}
	l.watch = w
}

// lapsed reports whether the lease has run out, or its hold has ended and the agent is silent.
func (l *lapses) lapsed(now mono.Time) bool {
	w := &l.watch
	return w.LeaseStart != 0 && (now.Sub(w.LeaseStart) >= w.Lease.Expiry || now >= w.HoldEnd() && now.Sub(w.Beat) > envelope.AgentTimeout)
}

// since returns an error if there has been a lapse since a container was admitted.
func (l *lapses) since(admitted, now mono.Time) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if admitted < l.last || l.lapsed(now) {
		return errors.New("the node's grant ran out before the container could start")
	}
	return nil
}
