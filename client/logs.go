package client

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// Brokers is a cluster's API for calls that need no session.
type Brokers = Servers[subletv1connect.SchedulerServiceClient]

// NewBrokers returns the API of the brokers at some addresses. dial may be nil.
func NewBrokers(addresses []string, config *tls.Config, dial DialFunc) *Brokers {
	return newServers(addresses, config, dial, subletv1connect.NewSchedulerServiceClient)
}

// NewOperators is NewBrokers for the operator's API.
func NewOperators(addresses []string, config *tls.Config, dial DialFunc) *Servers[subletv1connect.OperatorServiceClient] {
	return newServers(addresses, config, dial, subletv1connect.NewOperatorServiceClient)
}

func newServers[C any](
	addresses []string, config *tls.Config, dial DialFunc, newClient func(connect.HTTPClient, string, ...connect.ClientOption) C,
) *Servers[C] {
	s := &Servers[C]{Patience: 5 * time.Second}
	h := HTTPClient(config, dial)
	for _, address := range addresses {
		s.Clients = append(s.Clients, newClient(h, "https://"+address))
	}
	return s
}

// Logs reads one container's output, which its node keeps for a while after the end too, and a store for good.
type Logs struct {
	Brokers *Brokers
	ID      container.ID
	Output  container.Output // Which of its outputs. A file has no bytes until the container has ended.
	Offset  int64            // Of the next byte to read.
	Dropped int64            // Bytes that were skipped, because the node's bound on logs had dropped them.
}

// The pause between two reads that bring nothing doubles, so that many followers cost a broker little.
const firstPoll, lastPoll = 100 * time.Millisecond, time.Second

// Copy writes the output so far to w or, with follow, all of it until the container ends. It waits out a rate limit.
// After an error, another Copy goes on from the same byte.
func (l *Logs) Copy(ctx context.Context, w io.Writer, follow bool) error {
	for poll := firstPoll; ; {
		request := &pb.ReadLogsRequest{Id: string(l.ID), Offset: l.Offset, Stderr: l.Output.Stderr, File: l.Output.File}
		chunk, err := Call(ctx, l.Brokers, subletv1connect.SchedulerServiceClient.ReadLogs, request)
		if err == nil {
			if _, err := w.Write(chunk.GetData()); err != nil {
				return err
			}
			l.Dropped += max(0, chunk.GetOffset()-l.Offset)
			l.Offset = max(l.Offset, chunk.GetNextOffset())
		}
		switch {
		case connect.CodeOf(err) == connect.CodeResourceExhausted:
		case err != nil:
			return fmt.Errorf("read %v of %s: %w", l.Output, l.ID, err)
		case chunk.GetDone(), len(chunk.GetData()) == 0 && !follow:
			return nil
		case len(chunk.GetData()) > 0:
			poll = firstPoll
			continue
		}
		if err := mono.Sleep(ctx, poll); err != nil {
			return err
		}
		poll = min(2*poll, lastPoll)
	}
}
