package scheduler

import (
	"context"
	"errors"
	"testing"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
)

func TestALimitAfterATryWithNoAnswerLeavesItOpenWhetherWorkWasAdded(t *testing.T) {
	for first, want := range map[connect.Code]bool{connect.CodeDeadlineExceeded: true, connect.CodeResourceExhausted: false} {
		r, code := &Remote{Servers: client.Servers[API]{Clients: []API{{}}, Patience: time.Minute}}, first
		_, err := Add(t.Context(), r, func(API, context.Context, *int) (*int, error) {
			defer func() { code = connect.CodeResourceExhausted }()
			return nil, connect.NewError(code, errors.New("no"))
		}, new(int))
		if err == nil || errors.Is(err, ErrMayBeAdded) != want {
			t.Errorf("after %v: %v", first, err)
		}
	}
}
