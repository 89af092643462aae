package raftlog

import (
	"context"
	"time"

	"github.com/hashicorp/raft"
)

const (
	// farAway is the round trip from which appends overlap. Below it, what queues behind one append shares the next sync at little cost.
	farAway = 2 * time.Millisecond
	// appendsPerTrip is how many appends are sent in one round trip, at most. Each costs the follower a sync.
	appendsPerTrip = 8
	maxInFlight    = 4 * appendsPerTrip
)

// pipeline sends a follower the next append before the last is answered. After any failure the library goes back to
// [transport.AppendEntries], with its retries, until the follower has caught up.
type pipeline struct {
	raft.AppendPipeline
	transport *transport
	to        raft.ServerID
	answered  chan raft.AppendFuture
	close     context.CancelFunc
}

func (t *transport) AppendEntriesPipeline(id raft.ServerID, address raft.ServerAddress) (raft.AppendPipeline, error) {
	if roundTrip, sync := t.log.links.timesTo(string(id)); roundTrip < max(farAway, 2*sync) {
		return nil, raft.ErrPipelineReplicationNotSupported // The library asks again after each append.
	}
	inner, err := t.network.AppendEntriesPipeline(id, route(id, address))
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(t.log.ctx)
	p := &pipeline{inner, t, id, make(chan raft.AppendFuture), cancel}
	go p.passOnAnswers(ctx)
	return p, nil
}

// AppendEntries returns when the next append is due, so that it carries all that has come meanwhile.
func (p *pipeline) AppendEntries(request *raft.AppendEntriesRequest, response *raft.AppendEntriesResponse) (raft.AppendFuture, error) {
	if err := p.transport.maySpeak(request.Term); err != nil {
		return nil, err
	}
	trimAppend(request)
	roundTrip, sync := p.transport.log.links.timesTo(string(p.to))
	if sync > roundTrip {
		return nil, raft.ErrPipelineShutdown // Its disk has slowed, and is better served by fewer appends.
	}
	next := time.Now().Add(max(roundTrip/appendsPerTrip, sync*3/2))
	future, err := p.AppendPipeline.AppendEntries(request, response)
	if err == nil && len(request.Entries) > 0 {
		p.transport.log.sleep(time.Until(next))
	}
	return future, err
}

// passOnAnswers closes the connection at the first failure. The library stops reading then, and could be left waiting to send.
func (p *pipeline) passOnAnswers(ctx context.Context) {
	defer p.Close()
	for taken := true; taken; {
		var future raft.AppendFuture
		select {
		case future = <-p.AppendPipeline.Consumer():
		case <-ctx.Done():
			return
		}
		response := future.Response()
		taken = future.Error() == nil && response.Success && p.transport.acknowledged(p.to, future.Request()) == nil
		response.Success = taken
		select {
		case p.answered <- future:
		case <-ctx.Done():
			return
		}
	}
}

func (p *pipeline) Consumer() <-chan raft.AppendFuture { return p.answered }

func (p *pipeline) Close() error {
	p.close()
	return p.AppendPipeline.Close()
}
