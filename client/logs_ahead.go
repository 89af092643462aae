package client

import (
	"cmp"
	"context"
	"io"
	"sync"
	"time"

	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	defaultReadAhead = 16 << 20
	// largestPiece is the most that a server gives in one reply.
	largestPiece = 1 << 20
	// promptPiece is well short of slowToAnswer. Pieces that take longer show that the path is full, and fewer are then read at once.
	promptPiece = 500 * time.Millisecond
)

// readAhead reads the pieces of an output side by side, and writes them in order.
type readAhead struct {
	logs         *Logs
	piece        int
	atOnce, most int
}

func newReadAhead(l *Logs) *readAhead {
	bound := cmp.Or(max(0, l.ReadAhead), defaultReadAhead)
	piece := min(bound, largestPiece)
	return &readAhead{logs: l, piece: piece, atOnce: min(2, bound/piece), most: bound / piece}
}

// fetched is the start of a piece, or all of it.
type fetched struct {
	data []byte
	took time.Duration
}

// copy writes the whole pieces that lie before size. It stops at the first that it can't read, and fails only if w does. Errors, holes
// and the end of the output are left to the read that follows it.
func (a *readAhead) copy(ctx context.Context, w io.Writer, size int64) error {
	var reads sync.WaitGroup
	defer reads.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var pending []chan fetched
	for next := a.logs.Offset; ; pending = pending[1:] {
		for ; len(pending) < a.atOnce && next+int64(a.piece) < size; next += int64(a.piece) {
			result, offset := make(chan fetched, 1), next
			pending = append(pending, result)
			reads.Go(func() { result <- a.fetch(ctx, offset) })
		}
		if len(pending) == 0 {
			return nil
		}
		piece := <-pending[0]
		if err := a.logs.write(w, &pb.ReadLogsResponse{Data: piece.data}); err != nil {
			return err
		}
		switch {
		case len(piece.data) < a.piece:
			a.atOnce = 1
			return nil
		case piece.took < promptPiece:
			a.atOnce = min(a.most, a.atOnce+1)
		default:
			a.atOnce = max(1, a.atOnce/2)
		}
	}
}

func (a *readAhead) fetch(ctx context.Context, offset int64) fetched {
	var data []byte
	began := time.Now()
	for len(data) < a.piece {
		request := a.logs.request(offset+int64(len(data)), a.piece-len(data))
		chunk, err := Race(ctx, a.logs.Brokers, func(ctx context.Context, b subletv1connect.SchedulerServiceClient) (*pb.ReadLogsResponse, error) {
			return b.ReadLogs(ctx, request)
		})
		switch {
		case isLimit(err) && time.Since(began) < promptPiece && mono.Sleep(ctx, firstPoll) == nil:
		case err != nil, chunk.GetOffset() != request.GetOffset(), len(chunk.GetData()) == 0:
			return fetched{data: data}
		case data == nil:
			data = chunk.GetData()
		default:
			data = append(data, chunk.GetData()...)
		}
	}
	return fetched{data[:a.piece], time.Since(began)}
}
