package scheduler

import (
	"context"
	"sync"

	"sublet.example/sublet/api"
	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// holdPool keeps the pool's leases renewed while there is no queue to run it from. It places nothing and confirms no end.
func (s *Scheduler) holdPool() (release func(), _ error) {
	ctx, stop := context.WithCancel(s.life)
	options := s.options.Client
	options.Observer, options.Logger = nil, s.options.Logger
	holding, err := client.New(options, holder{stop})
	if err != nil {
		stop()
		return nil, err
	}
	var running sync.WaitGroup
	running.Go(func() { _ = holding.Run(ctx) }) // The first term meets the same fault, and reports it.
	return func() { stop(); running.Wait() }, nil
}

// holder is the Handler of a session that is only kept alive, until another scheduler takes the pool.
type holder struct{ stop func() }

func (holder) Opened(mono.Time, *api.Opened) grant.Cursor { return grant.Cursor{} }
func (holder) Changed(mono.Time, *session.Node)           {}
func (holder) Answered(mono.Time, *api.Answer)            {}
func (holder) Ended(mono.Time, *container.Record)         {}
func (holder) Ready(mono.Time, *session.Core)             {}
func (h holder) Lost(mono.Time)                           { h.stop() }
