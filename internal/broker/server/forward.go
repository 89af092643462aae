package server

import (
	"context"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/broker"
)

const (
	// ownersTimeout keeps the answer of a broker without a quorum inside a second.
	ownersTimeout = 800 * time.Millisecond
	// forwardTimeout is a little more than the holder itself may take.
	forwardTimeout = broker.AnswerWithin + time.Second
)

// route asks the ledger who holds each node, and passes the requests on. A node that nobody holds is left to this
// broker, because a refusal must be committed like any other answer.
func (s *server) route(ctx context.Context, session api.Session, all []allocation) {
	lookup, cancel := context.WithTimeout(ctx, ownersTimeout)
	defer cancel()
	owners, err := s.ledger.Owners(lookup, apipb.Each(all, func(a allocation) string { return a.Node }))
	if err != nil {
		for _, a := range all {
			a.fail(api.Unavailable)
		}
		return
	}
	var here []allocation
	byAddress := map[string][]allocation{}
	for i, a := range all {
		if owner := owners[i]; owner.Name == "" || owner.Name == s.opts.Name {
			here = append(here, a)
		} else {
			byAddress[owner.Address] = append(byAddress[owner.Address], a)
		}
	}
	for address, group := range byAddress {
		go s.forward(ctx, s.peers.at(address), session, group)
	}
	s.allocateHere(ctx, session, here)
}

// forward uses the stream, so that a slow node delays no other answer.
func (s *server) forward(ctx context.Context, to *peer, session api.Session, all []allocation) {
	waiting, requests := map[container.ID]allocation{}, []api.Request(nil)
	for _, a := range all {
		if _, twice := waiting[a.ID]; twice {
			a.fail(api.Unknown) // Their answers could not be told apart.
			continue
		}
		waiting[a.ID], requests = a, append(requests, a.Request)
	}
	defer func() {
		for _, a := range waiting {
			a.fail(api.Unavailable)
		}
	}()
	ctx, cancel := context.WithTimeout(ctx, forwardTimeout)
	defer cancel()
	stream, err := to.AllocateStream(ctx)
	if err != nil {
		return
	}
	defer func() { _ = stream.CloseResponse() }()
	for _, batch := range apipb.Batches(requests) {
		if stream.Send(apipb.AllocateTo(session, batch)) != nil {
			break // Receive says why.
		}
	}
	_ = stream.CloseRequest()
	for len(waiting) > 0 {
		m, err := stream.Receive()
		if err != nil {
			return
		}
		answers, _ := apipb.AnswersFrom(m)
		for _, answer := range answers {
			if a, ok := waiting[answer.ID]; ok {
				delete(waiting, answer.ID)
				a.answer(answer)
			}
		}
	}
}
