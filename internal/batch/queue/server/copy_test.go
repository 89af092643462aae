package server

import (
	"context"
	"io"
	"net/http"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/raftlog"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// hungPeer keeps its connection, and sends nothing more.
type hungPeer struct{ afterHeader bool }

func (p hungPeer) RoundTrip(r *http.Request) (*http.Response, error) {
	if !p.afterHeader {
		<-r.Context().Done()
		return nil, context.Cause(r.Context())
	}
	body, sender := io.Pipe()
	context.AfterFunc(r.Context(), func() { sender.CloseWithError(context.Cause(r.Context())) })
	return &http.Response{StatusCode: http.StatusOK, Body: body}, nil
}

func TestACopyGivesUpOnAPeerWhoseDiskHangs(t *testing.T) {
	for _, peer := range []hungPeer{{false}, {true}} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
			defer cancel()
			s, began := &Scheduler{peerClient: &http.Client{Transport: peer}}, time.Now()
			err := s.fetchFrom(ctx, raftlog.Peer{Address: "peer:1"}, new(pb.Head), filepath.Join(t.TempDir(), "copy"))
			if err == nil || time.Since(began) > copyPatience {
				t.Errorf("%+v: got %v after %v", peer, err, time.Since(began))
			}
		})
	}
}
