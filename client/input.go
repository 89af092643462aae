package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// Inputs is the API that writes containers' streamed standard input.
type Inputs = Servers[subletv1connect.InputServiceClient]

// NewInputs is NewBrokers for that API, which Sublet's batch scheduler serves too.
func NewInputs(addresses []string, config *tls.Config, dial DialFunc) *Inputs {
	return newServers(addresses, config, dial, subletv1connect.NewInputServiceClient)
}

// InputSource is an input that can be read again from any place that it has reached.
type InputSource interface {
	// Next returns up to [container.MaxInputChunk] bytes from offset on, and whether they are the last. It waits for some, or for
	// the end, until ctx ends, and then returns nothing and no error.
	Next(ctx context.Context, offset int64) (data []byte, end bool, _ error)
}

const (
	// inputKeepAlive is the longest silence towards a node, which would take a long one to mean that the writer has gone.
	inputKeepAlive = 30 * time.Second
	// The pause between two writes that move nothing doubles.
	firstInputPause, lastInputPause = 2 * time.Millisecond, 250 * time.Millisecond
)

// SendInput gives a container all of source, and then the end, or as much as the container reads. It outlasts any outage, and
// tells waiting once of each. After an error, the command has not been given the end.
func SendInput(ctx context.Context, to *Inputs, id container.ID, source InputSource, waiting func(why error)) error {
	last, pause := new(pb.WriteInputResponse), firstInputPause
	for !last.GetClosed() {
		request := &pb.WriteInputRequest{Id: string(id), Offset: last.GetNextOffset()}
		if !last.GetFull() {
			if err := fillFrom(ctx, source, request); err != nil {
				return err
			}
		}
		reply, err := writeInput(ctx, to, request, waiting)
		if err != nil {
			return fmt.Errorf("write the input of %s: %w", id, err)
		}
		if last = reply; reply.GetClosed() || reply.GetNextOffset() != request.GetOffset() {
			pause = firstInputPause
		} else if reply.GetFull() {
			_ = mono.Sleep(ctx, pause) // The next call fails if ctx has ended.
			pause = min(2*pause, lastInputPause)
		}
	}
	return nil
}

func fillFrom(ctx context.Context, source InputSource, r *pb.WriteInputRequest) (err error) {
	ctx, cancel := context.WithTimeout(ctx, inputKeepAlive)
	defer cancel()
	r.Data, r.End, err = source.Next(ctx, r.GetOffset())
	return err
}

// writeInput repeats a write until it is answered. A broker may know nothing of a container for a while after the ledger is
// restored, and the caller learns by other means that one is gone for good.
func writeInput(ctx context.Context, to *Inputs, r *pb.WriteInputRequest, waiting func(error)) (*pb.WriteInputResponse, error) {
	for pause, told := firstPoll, false; ; pause = min(2*pause, lastPoll) {
		reply, err := Call(ctx, to, subletv1connect.InputServiceClient.WriteInput, r)
		outage := Unavailable(err) || connect.CodeOf(err) == connect.CodeNotFound
		if !outage && !isLimit(err) {
			return reply, err
		}
		if err := mono.Sleep(ctx, pause); err != nil {
			return nil, err
		}
		if outage && !told {
			waiting(fmt.Errorf("write the input of %s: %w", r.GetId(), err))
			told = true
		}
	}
}
