package server

import (
	"context"
	"net/http"
	"time"

	"sublet.example/sublet/internal/ops/console"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// console returns the web console. It calls the API's handlers directly, as the caller that guard has admitted.
func (s *server) console() http.Handler {
	return console.New(struct {
		operatorAPI
		schedulerAPI
	}{operatorAPI{s}, schedulerAPI{s}}, apiError, &s.history)
}

// keepHistory samples the fleet for the console's charts. A broker that is cut off leaves a gap, not its own guess.
func (s *server) keepHistory(ctx context.Context) error {
	ticker := time.NewTicker(console.SampleEvery)
	defer ticker.Stop()
	for {
		if _, err := await(ctx, ticker.C); err != nil {
			return nil
		}
		if s.ready() == nil {
			s.history.Record(time.Now(), s.fleetStatus(ctx, &pb.GetStatusRequest{}))
		}
	}
}
