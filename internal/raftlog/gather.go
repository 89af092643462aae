package raftlog

import (
	"sync"
	"time"

	"github.com/hashicorp/raft"
)

// gatherer hands proposals to the library together. Its leader syncs as soon as it has one entry, so of several that
// come at nearly the same moment, all but the first would wait for that sync and then need another.
type gatherer struct {
	mu      sync.Mutex
	waiting []*proposal
}

type proposal struct {
	entry  []byte
	future chan raft.ApplyFuture
}

// apply makes the first of a group wait, and then propose for all.
func (g *gatherer) apply(e *engine, entry []byte, wait time.Duration) raft.ApplyFuture {
	if wait == 0 {
		return e.Apply(entry, enqueueTimeout)
	}
	own := &proposal{entry, make(chan raft.ApplyFuture, 1)}
	g.mu.Lock()
	g.waiting = append(g.waiting, own)
	first := len(g.waiting) == 1
	g.mu.Unlock()
	if first {
		time.Sleep(wait)
		g.mu.Lock()
		group := g.waiting
		g.waiting = nil
		g.mu.Unlock()
		deadline := time.Now().Add(enqueueTimeout)
		for _, p := range group {
			p.future <- e.Apply(p.entry, max(time.Until(deadline), time.Millisecond))
		}
	}
	return <-own.future
}
