package server

import (
	"context"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/batch/upstream"
)

func (s *Scheduler) operators() upstream.Operators {
	return upstream.Present(s, &s.options.Client, client.NewOperators)
}

// followRevoked runs until ctx ends. The client logs it when brokers can't be reached.
func (s *Scheduler) followRevoked(ctx context.Context) {
	save := func() {
		if err := s.revoked.Save(); err != nil {
			s.options.Logger.Warn("can't save the revoked certificates", "cause", err)
		}
	}
	defer save()
	upstream.FollowRevoked(ctx, s.revoked, s.operators(), save)
}
