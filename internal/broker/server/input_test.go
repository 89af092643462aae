package server

import (
	"bytes"
	"context"
	"net"
	"testing"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	realagent "sublet.example/sublet/internal/node/agent"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// heldInputs takes all that it is given. Its answer for a container whose id starts with "slow" waits for release.
type heldInputs struct {
	chunks  chan *link.InputChunk
	release chan struct{}
}

func (h heldInputs) WriteInput(c *link.InputChunk) link.InputAck {
	h.chunks <- c
	switch {
	case c.ID == "plain":
		return link.InputAck{Error: "it has no stream", Refused: true}
	case bytes.HasPrefix([]byte(c.ID), []byte("slow")):
		<-h.release
	}
	return link.InputAck{NextOffset: c.Offset + int64(len(c.Data)), Full: true}
}

func TestInputReachesItsNodeThroughAnyBrokerAndOnlyFromItsPoolsScheduler(t *testing.T) {
	c := newCluster(t, 2)
	inputs := heldInputs{make(chan *link.InputChunk, 16), make(chan struct{})}
	n := &node{offer: capacity, started: map[container.ID]int{}, specs: map[container.ID]*container.Spec{}}
	credentials := c.ca.Credentials(pki.Node, "n", pki.AnyPool)
	go must(realagent.Start(t.Context(), realagent.Options{
		Node: "n", Machine: "n", Host: n, Inputs: inputs, Lock: n, Policy: func([]byte) planner.Policy { return n }, Brokers: []string{c.brokers[1].Address},
		Dial: func(ctx context.Context, address string) (net.Conn, error) {
			return dialLink(ctx, credentials, address)
		},
	})).Run(t.Context(), nil)
	s := c.schedule(c.brokers[0])
	grant, slow := s.grants(1)[0], []string{"slow0", "slow1", "slow2", "slow3"}
	for _, id := range append([]string{"fed", "plain"}, slow...) {
		s.allocate(on(grant, id))
	}
	largest := bytes.Repeat([]byte{0, 0xff}, container.MaxInputChunk/2)
	writeAs := func(who *pki.Credentials, r *pb.WriteInputRequest) (*pb.WriteInputResponse, error) {
		return client.NewInputs([]string{c.brokers[0].Address}, who.ClientTLS(), nil).Best().WriteInput(t.Context(), r)
	}
	scheduler := c.ca.Credentials(pki.Scheduler, "writer", "default")
	write := func(id string, data []byte) (*pb.WriteInputResponse, error) {
		return writeAs(scheduler, &pb.WriteInputRequest{Id: id, Offset: 7, Data: data, End: true})
	}
	code := func(_ *pb.WriteInputResponse, err error) connect.Code { return connect.CodeOf(err) }

	reply, got := must(write("fed", largest)), <-inputs.chunks
	equal(t, "the next offset", reply.GetNextOffset(), 7+container.MaxInputChunk)
	equal(t, "it is whole", reply.GetFull() && got.ID == "fed" && got.End && bytes.Equal(got.Data, largest), true)
	equal(t, "too large", code(write("fed", append(largest, 0))), connect.CodeInvalidArgument)
	equal(t, "no stream", code(write("plain", nil)), connect.CodeFailedPrecondition)
	<-inputs.chunks
	fed := &pb.WriteInputRequest{Id: "fed"}
	equal(t, "an operator", code(writeAs(c.ca.Credentials(pki.Operator, "op"), fed)), connect.CodePermissionDenied)
	equal(t, "another pool", code(writeAs(c.ca.Credentials(pki.Scheduler, "other", "other"), fed)), connect.CodeNotFound)

	answered := make(chan error)
	for _, id := range slow {
		go func() { _, err := write(id, largest); answered <- err }()
		<-inputs.chunks
	}
	equal(t, "past the link's bound", code(write("fed", []byte{0})), connect.CodeResourceExhausted)
	equal(t, "a second write at once", code(write(slow[0], nil)), connect.CodeUnavailable)
	close(inputs.release)
	for range slow {
		must(0, <-answered)
	}

	n.do(func() { n.Kill("fed", container.End{Reason: container.Exited}) })
	s.ends(1)
	equal(t, "after the end", must(write("fed", largest)).GetClosed(), true)
}
