package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/api/ticket"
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
	return newServers(addresses, config, dial, subletv1connect.NewOperatorServiceClient, ticket.Option())
}

func newServers[C any](
	addresses []string, config *tls.Config, dial DialFunc, newClient func(connect.HTTPClient, string, ...connect.ClientOption) C,
	options ...connect.ClientOption,
) *Servers[C] {
	s := &Servers[C]{Patience: 5 * time.Second}
	h := HTTPClient(config, dial)
	for _, address := range addresses {
		s.Clients = append(s.Clients, newClient(h, "https://"+address, options...))
	}
	return s
}

// Logs reads one container's output, which its node keeps for a while after the end too, and a store for good.
type Logs struct {
	Brokers *Brokers
	ID      container.ID
	Output  container.Output // Which of its outputs. A file has no bytes until the container has ended.
	Node    string           // Optional. With it, output that the node still has outlives the ledger's record.
	Offset  int64            // Of the next byte to read.
	Dropped int64            // Bytes that were skipped, because the node's bound on logs had dropped them.
	// ReadAhead bounds the bytes that are asked for and not yet written. Zero means 16 MiB.
	ReadAhead int

	// Patience is how long the brokers, or the node, may be out of reach before a copy gives up. It starts afresh with each answer.
	Patience time.Duration
	Waiting  func(why error) // If set, it is told once of each outage that is being waited out.
}

// RestartPatience is a [Logs.Patience] that outlasts the restart of an agent or of every broker.
const RestartPatience = 2 * time.Minute

const (
	// A broker holds a read until there is output. If it does not, the time between two that bring nothing doubles.
	firstPoll, lastPoll = 100 * time.Millisecond, time.Second
	// gatherFor is the least time between two reads that keep up with a container, so that many followers cost a broker little.
	gatherFor = 50 * time.Millisecond
)

// closesWithin is how long [Logs.CopyToEnd] waits for more from a node that has not closed the output yet.
const closesWithin = time.Minute

// Copy writes the output so far to w or, with follow, all of it until the container ends. It waits out a rate limit.
// After an error, another Copy goes on from the same byte.
func (l *Logs) Copy(ctx context.Context, w io.Writer, follow bool) error {
	_, err := l.copy(ctx, w, func(time.Duration) bool { return follow })
	return err
}

// CopyToEnd is Copy for a container that has ended. It fails unless it was given the end of the output, which a node
// may close some time after it has reported the container's end.
func (l *Logs) CopyToEnd(ctx context.Context, w io.Writer) error {
	done, err := l.copy(ctx, w, func(silence time.Duration) bool { return silence < closesWithin })
	if err == nil && !done {
		return fmt.Errorf("read %v of %s: its node does not give the end of it", l.Output, l.ID)
	}
	return err
}

// copy reads until the end of the output, or until wait refuses once it has all that there was.
func (l *Logs) copy(ctx context.Context, w io.Writer, wait func(silence time.Duration) bool) (done bool, _ error) {
	var soFar int64 // As of the first read. A busy container always has more by the next.
	ahead, caughtUp := newReadAhead(l), false
	for poll, heard := firstPoll, time.Now(); ; {
		request, asked := l.request(l.Offset, ahead.piece), time.Now()
		request.Wait = caughtUp && wait(0)
		chunk, err := l.read(ctx, request)
		if err == nil {
			if err := l.write(w, chunk); err != nil {
				return false, err
			}
		}
		empty, pause := len(chunk.GetData()) == 0, time.Duration(0)
		soFar, caughtUp = cmp.Or(soFar, chunk.GetWritten()), err == nil && (empty || l.Offset == chunk.GetSize())
		switch {
		case isLimit(err):
			pause, poll = poll, min(2*poll, lastPoll)
		case err != nil:
			return false, fmt.Errorf("read %v of %s: %w", l.Output, l.ID, err)
		case chunk.GetDone(), empty && !wait(time.Since(heard)), soFar > 0 && l.Offset >= soFar && !wait(0):
			return chunk.GetDone(), nil
		case empty && request.GetWait():
			pause, poll = poll, min(2*poll, lastPoll)
		case empty:
		case caughtUp:
			pause, poll, heard = gatherFor, firstPoll, time.Now()
		default:
			if err := ahead.copy(ctx, w, chunk.GetSize()); err != nil {
				return false, err
			}
			poll, heard = firstPoll, time.Now()
		}
		if err := mono.Sleep(ctx, pause-time.Since(asked)); err != nil {
			return false, err
		}
	}
}

func (l *Logs) request(offset int64, limit int) *pb.ReadLogsRequest {
	return &pb.ReadLogsRequest{Id: string(l.ID), Offset: offset, Limit: int32(limit), Stderr: l.Output.Stderr, File: l.Output.File, Node: l.Node}
}

func (l *Logs) read(ctx context.Context, request *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	for began, told := time.Now(), false; ; told = true {
		chunk, err := Call(ctx, l.Brokers, subletv1connect.SchedulerServiceClient.ReadLogs, request)
		if !Unavailable(err) || time.Since(began) >= l.Patience || mono.Sleep(ctx, firstPoll) != nil {
			return chunk, err
		}
		if !told && l.Waiting != nil {
			l.Waiting(fmt.Errorf("read %v of %s: %w", l.Output, l.ID, err))
		}
	}
}

// write moves Offset past the bytes that w has taken, also if it fails part of the way.
func (l *Logs) write(w io.Writer, chunk *pb.ReadLogsResponse) error {
	skipped := max(0, chunk.GetOffset()-l.Offset)
	l.Dropped, l.Offset = l.Dropped+skipped, l.Offset+skipped // First, so that w can tell where the hole is.
	n, err := w.Write(chunk.GetData())
	l.Offset += int64(n)
	return err
}
