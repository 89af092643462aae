//go:build linux

package network

import (
	"context"
	"log/slog"
	"testing"

	"sublet.example/sublet/internal/node/sandbox"
)

func TestOpeningAgainWaitsForTheLastSweep(t *testing.T) {
	var n Private
	open := func() { n.open(1, sandbox.User{}, slog.New(slog.DiscardHandler)) }
	open()
	var sweeping context.Context
	sweeping, n.stop = context.WithCancel(t.Context())
	n.router.wanted = true
	found := make(chan bool, 1)
	n.background.Go(func() {
		<-sweeping.Done()
		found <- n.router.wanted
	})
	open()
	if len(found) == 0 || !<-found {
		t.Error("the router was reset under a sweep")
	}
}
