package agent

import (
	"sync"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
)

// Inputs writes containers' streamed standard input. It may be slow, and is called without the lock.
type Inputs interface {
	// WriteInput is never called twice at once for one container. The Agent fills in the answer's Tag.
	WriteInput(chunk *link.InputChunk) link.InputAck
}

// inputWrites has the containers for which a write is under way. It outlives a link, as a slow write may.
type inputWrites struct{ busy sync.Map }

func (a *Agent) answerInput(s *session, chunk *link.InputChunk) {
	reply := func(ack link.InputAck) {
		ack.Tag = chunk.Tag
		s.conn.Send(wire.Message{InputAck: &ack})
	}
	if a.opts.Inputs == nil {
		reply(link.InputAck{Closed: true})
		return
	}
	if _, busy := a.inputs.busy.LoadOrStore(chunk.ID, nil); busy {
		reply(link.InputAck{Error: "an earlier write of this input is still under way"})
		return
	}
	go func() {
		ack := a.opts.Inputs.WriteInput(chunk)
		a.inputs.busy.Delete(chunk.ID) // First, since the answer brings the next chunk.
		reply(ack)
	}()
}
