package client

import (
	"context"
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// lateText has its text from some time on, and then ends, or fails.
type lateText struct {
	text string
	from time.Time
	err  error
}

func (l lateText) Next(ctx context.Context, offset int64) ([]byte, bool, error) {
	select {
	case <-ctx.Done():
		return nil, false, nil
	case <-time.After(time.Until(l.from)):
	}
	to := min(int(offset)+10, len(l.text))
	if to == len(l.text) && l.err != nil {
		return nil, false, l.err
	}
	return []byte(l.text[offset:to]), to == len(l.text), nil
}

// unreliableNode takes a part of each write, and loses half of its answers.
type unreliableNode struct {
	rng     *rand.Rand
	got     []byte
	ended   bool
	heardAt time.Time
	silence time.Duration // The longest.
}

func (n *unreliableNode) WriteInput(_ context.Context, r *pb.WriteInputRequest) (*pb.WriteInputResponse, error) {
	n.silence, n.heardAt = max(n.silence, time.Since(n.heardAt)), time.Now()
	if fresh := r.GetData()[min(len(n.got)-int(r.GetOffset()), len(r.GetData())):]; len(fresh) > 0 {
		n.got = append(n.got, fresh[:n.rng.IntN(len(fresh)+1)]...)
	}
	n.ended = n.ended || r.GetEnd() && len(n.got) == int(r.GetOffset())+len(r.GetData())
	if codes := []connect.Code{connect.CodeUnavailable, connect.CodeNotFound, connect.CodeResourceExhausted}; n.rng.IntN(2) == 0 {
		return nil, connect.NewError(codes[n.rng.IntN(len(codes))], errors.New("lost"))
	}
	return &pb.WriteInputResponse{NextOffset: int64(len(n.got)), Full: n.rng.IntN(3) == 0, Closed: n.ended}, nil
}

func TestInputArrivesWholeOrHasNoEnd(t *testing.T) {
	text := strings.Repeat("0123456789abc", 100)
	for _, failure := range []error{nil, errors.New("its disk failed")} {
		synctest.Test(t, func(t *testing.T) {
			node := &unreliableNode{rng: rand.New(rand.NewPCG(1, 2)), heardAt: time.Now()}
			to := &Inputs{Clients: []subletv1connect.InputServiceClient{node}}
			err := SendInput(t.Context(), to, "c", lateText{text, time.Now().Add(time.Hour), failure}, func(error) {})
			if whole := failure == nil; !errors.Is(err, failure) || node.ended != whole || (string(node.got) == text) != whole {
				t.Errorf("with %v: %d bytes, ended %t, %v", failure, len(node.got), node.ended, err)
			}
			if node.silence > time.Minute {
				t.Errorf("the node heard nothing for %v", node.silence)
			}
		})
	}
}
