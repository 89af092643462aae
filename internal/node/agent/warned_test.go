package agent

import (
	"context"
	"errors"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/mono"
)

func TestAWarnedAgentLeavesUnlessItsBrokerAnswersAndHasTheLedger(t *testing.T) {
	for name, c := range map[string]struct {
		answer       *link.Order
		last, leaves bool
	}{
		"no answer":              {nil, true, true},
		"an answer from adrift":  {&link.Order{Adrift: true}, true, true},
		"a good answer":          {&link.Order{}, true, false},
		"only the first warning": {nil, false, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			near, _ := net.Pipe()
			ctx, end := context.WithCancelCause(t.Context())
			s := &session{conn: wire.NewConn(near), end: end}
			a := &Agent{opts: Options{Lock: new(sync.Mutex), Now: func() mono.Time { return mono.Time(time.Now().UnixNano()) }}, current: s}
			a.core = &Core{stepped: a.opts.Now()}
			if a.warned(s, link.Warning{First: true}); c.last {
				a.warned(s, link.Warning{Last: true}) // As a busy agent reads them.
			}
			if time.Sleep(answerWithin / 2); c.answer != nil {
				_ = a.receive(ctx, s, wire.Message{Order: c.answer})
			}
			time.Sleep(time.Second)
			if left := errors.Is(context.Cause(ctx), errLost); left != c.leaves {
				t.Errorf("%s: it left: %v", name, left)
			}
		})
	}
}
