package client

import (
	"bytes"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

type readFunc struct {
	subletv1connect.SchedulerServiceClient
	read func(*pb.ReadLogsRequest) (*pb.ReadLogsResponse, error)
}

func (f readFunc) ReadLogs(_ context.Context, r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
	return f.read(r)
}

func logsFrom(read func(*pb.ReadLogsRequest) (*pb.ReadLogsResponse, error)) *Logs {
	return &Logs{Brokers: &Brokers{Clients: []subletv1connect.SchedulerServiceClient{readFunc{read: read}}}, Patience: time.Hour}
}

func randomOutput(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	return data
}

func pieceOf(data []byte, from, most int64) *pb.ReadLogsResponse {
	size := int64(len(data))
	to := min(size, from+most)
	return &pb.ReadLogsResponse{Data: bytes.Clone(data[from:to]), Offset: from, NextOffset: to, Size: size, Done: to == size}
}

func TestALongOutputTakesFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, pieces = 20 * time.Millisecond, 64
		data := randomOutput(pieces * largestPiece)
		logs := logsFrom(func(r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
			time.Sleep(roundTrip)
			return pieceOf(data, r.GetOffset(), int64(r.GetLimit())), nil
		})
		var got bytes.Buffer
		began := time.Now()
		if err := logs.CopyToEnd(t.Context(), &got); err != nil || !bytes.Equal(got.Bytes(), data) || time.Since(began) > pieces/4*roundTrip {
			t.Errorf("%d bytes in %v: %v", got.Len(), time.Since(began), err)
		}
	})
}

func TestPiecesThatFailOrComeShortOrLateLeaveTheOutputRight(t *testing.T) {
	data := randomOutput(9*largestPiece + 17)
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			var mu sync.Mutex
			random := rand.New(rand.NewPCG(seed, 0))
			holeFrom := 1 + random.Int64N(4*largestPiece) // The node has dropped that much by the time that it is asked for.
			holeTo := holeFrom + int64(seed%2)*random.Int64N(2*largestPiece)
			logs := logsFrom(func(r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
				mu.Lock()
				delay, fate, most := random.Int64N(700), random.IntN(12), 1+random.Int64N(largestPiece) // As from 0.3.0, it may be past the limit.
				mu.Unlock()
				time.Sleep(time.Duration(delay) * time.Millisecond)
				switch from := r.GetOffset(); {
				case fate == 0:
					return nil, connect.NewError(connect.CodeUnavailable, errors.New("away"))
				case fate == 1:
					return nil, connect.NewError(connect.CodeResourceExhausted, errors.New("busy"))
				case from < holeFrom:
					return pieceOf(data, from, min(most, holeFrom-from)), nil
				default:
					return pieceOf(data, max(from, holeTo), most), nil
				}
			})
			var got bytes.Buffer
			err := logs.CopyToEnd(t.Context(), &got)
			if err != nil || !bytes.Equal(got.Bytes(), slices.Concat(data[:holeFrom], data[holeTo:])) || logs.Dropped != holeTo-holeFrom {
				t.Errorf("seed %d: %d bytes, and %d dropped: %v", seed, got.Len(), logs.Dropped, err)
			}
		})
	}
}

type writerFunc func([]byte)

func (f writerFunc) Write(data []byte) (int, error) {
	f(data)
	return len(data), nil
}

func TestAFollowerSeesEachLineSoonInFewCalls(t *testing.T) {
	for _, c := range []struct {
		every            time.Duration
		lines, mostCalls int
	}{{7300 * time.Millisecond, 4, 40}, {time.Millisecond, 2000, 45}} {
		synctest.Test(t, func(t *testing.T) {
			began, calls, seen := time.Now(), 0, 0
			dueAt := func(line int) time.Time { return began.Add(time.Duration(line+1) * c.every) }
			logs := logsFrom(func(r *pb.ReadLogsRequest) (*pb.ReadLogsResponse, error) {
				calls++
				if r.GetWait() {
					time.Sleep(min(time.Second, time.Until(dueAt(int(r.GetOffset())))))
				}
				written := min(c.lines, int(time.Since(began)/c.every))
				reply := pieceOf(make([]byte, written), r.GetOffset(), largestPiece)
				reply.Done = written == c.lines
				return reply, nil
			})
			var latest time.Duration
			err := logs.Copy(t.Context(), writerFunc(func(data []byte) {
				latest, seen = max(latest, time.Since(dueAt(seen))), seen+len(data)
			}), true)
			if err != nil || seen != c.lines || latest > 60*time.Millisecond || calls > c.mostCalls {
				t.Errorf("with a line each %v: %d lines, up to %v late, in %d calls: %v", c.every, seen, latest, calls, err)
			}
		})
	}
}
