package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

type server func(context.Context) error

func (s server) ask(ctx context.Context, request *int) (*int, error) { return request, s(ctx) }

func frozen(ctx context.Context) error {
	<-ctx.Done()
	return connect.NewError(connect.CodeDeadlineExceeded, ctx.Err())
}

func answers(code connect.Code) server {
	return func(context.Context) error {
		if code == 0 {
			return nil
		}
		return connect.NewError(code, errors.New("no"))
	}
}

func TestAFrozenServerDoesNotHoldUpOneThatIsBackSoon(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		standby := func(ctx context.Context) error {
			if time.Since(began) < 5*time.Second {
				return answers(connect.CodeUnavailable)(ctx)
			}
			return nil
		}
		_, err := Call(t.Context(), &Servers[server]{Clients: []server{frozen, standby}}, server.ask, new(int))
		if took := time.Since(began); err != nil || took > 5*time.Second+pause {
			t.Errorf("got %v after %v", err, took)
		}
	})
}

func TestALargeRequestGoesToAStandbyAgainWhileItsLeaderIsFrozen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		standby := func(ctx context.Context) error {
			if ctx.Value(progressKey{}).(*progress).sentMuch.Store(true); time.Since(began) < time.Second {
				return answers(connect.CodeUnavailable)(ctx)
			}
			return nil
		}
		_, err := Call(t.Context(), &Servers[server]{Clients: []server{frozen, standby}}, server.ask, new(int))
		if took := time.Since(began); err != nil || took > time.Second+pause {
			t.Errorf("got %v after %v", err, took)
		}
	})
}

// broken is a network that fails in one way.
type broken struct{ error }

func (b broken) Do(*http.Request) (*http.Response, error) { return nil, b.error }

func TestEveryFailureOfTheNetworkIsWorthAnotherTry(t *testing.T) {
	for _, failure := range []error{
		syscall.ECONNRESET, syscall.EPIPE, syscall.ECONNREFUSED, io.EOF, os.ErrDeadlineExceeded,
		errors.New("stream error: stream ID 1; INTERNAL_ERROR; received from peer"),
	} {
		broker := subletv1connect.NewSchedulerServiceClient(broken{failure}, "https://broker")
		if _, err := broker.ReadLogs(t.Context(), &pb.ReadLogsRequest{}); !Unavailable(err) {
			t.Errorf("%v is taken for a refusal", err)
		}
	}
}

func TestACallWaitsOnlyForWhatItMust(t *testing.T) {
	well, down := answers(0), answers(connect.CodeUnavailable)
	for name, c := range map[string]struct {
		servers      []server
		code         connect.Code
		first, again time.Duration
	}{
		"one is frozen":      {[]server{frozen, well}, 0, slowToConnect, 0},
		"two are frozen":     {[]server{frozen, frozen, well}, 0, 2 * slowToConnect, 0},
		"all are frozen":     {[]server{frozen, frozen}, connect.CodeDeadlineExceeded, 2*CallTimeout + pause, 2*CallTimeout + pause},
		"one is down":        {[]server{down, well}, 0, 0, 0},
		"a refusal is final": {[]server{answers(connect.CodeNotFound), well}, connect.CodeNotFound, 0, 0},
		"all are down":       {[]server{down, down}, connect.CodeUnavailable, time.Second, time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := &Servers[server]{Clients: c.servers, Patience: time.Second}
			for _, want := range []time.Duration{c.first, c.again} {
				began := time.Now()
				_, err := Call(t.Context(), s, server.ask, new(int))
				if took := time.Since(began); took != want || (err == nil) != (c.code == 0) || err != nil && connect.CodeOf(err) != c.code {
					t.Errorf("%s: got %v after %v, want %v after %v", name, err, took, c.code, want)
				}
			}
		})
	}
}

func TestOneServersLimitDoesNotEndATryAtAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		atWork := func(ctx context.Context) error { return mono.Sleep(ctx, 5*time.Second) }
		busy := answers(connect.CodeResourceExhausted)
		if _, err := Call(t.Context(), &Servers[server]{Clients: []server{atWork, busy}}, server.ask, new(int)); err != nil {
			t.Errorf("beside a server that was at work: %v", err)
		}
		began := time.Now()
		_, err := Call(t.Context(), &Servers[server]{Clients: []server{busy, atWork}}, server.ask, new(int))
		if connect.CodeOf(err) != connect.CodeResourceExhausted || time.Since(began) != 0 {
			t.Errorf("with no other try under way: %v after %v", err, time.Since(began))
		}
	})
}
