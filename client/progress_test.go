package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// slowLink leads to servers with one reply, and carries 100 kB a second. Without a reply they hang.
type slowLink struct {
	reply []byte
	calls atomic.Int32
}

type slowBody struct {
	io.Reader
	ctx context.Context
}

func (b slowBody) Read(data []byte) (int, error) {
	n, err := b.Reader.Read(data[:min(len(data), 32<<10)])
	time.Sleep(time.Duration(n) * 10 * time.Microsecond)
	if b.ctx.Err() != nil {
		return 0, b.ctx.Err()
	}
	return n, err
}

func (l *slowLink) RoundTrip(r *http.Request) (*http.Response, error) {
	l.calls.Add(1)
	httptrace.ContextClientTrace(r.Context()).GotConn(httptrace.GotConnInfo{})
	if _, err := io.Copy(io.Discard, slowBody{r.Body, r.Context()}); err != nil || l.reply == nil {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	time.Sleep(time.Duration(min(r.ContentLength, mostUnseen)) * 10 * time.Microsecond) // The kernel had only buffered so much.
	body := io.NopCloser(slowBody{bytes.NewReader(l.reply), r.Context()})
	return &http.Response{StatusCode: http.StatusOK, Header: http.Header{"Content-Type": {"application/proto"}}, Body: body}, nil
}

func TestALargeCallOnASlowLinkIsMadeOnceAndOnlyAStallEndsIt(t *testing.T) {
	const large = 12 << 20
	for name, c := range map[string]struct{ request, reply int }{"request": {large, 1}, "reply": {1, large}, "stall": {large, 0}} {
		synctest.Test(t, func(t *testing.T) {
			link, h, brokers := new(slowLink), HTTPClient(nil, nil), new(Brokers)
			if c.reply > 0 {
				link.reply, _ = proto.Marshal(&pb.ReadLogsResponse{Data: make([]byte, c.reply)})
			}
			h.Transport.(interface {
				RegisterProtocol(string, http.RoundTripper)
			}).RegisterProtocol("slow", link)
			for range 2 {
				brokers.Clients = append(brokers.Clients, subletv1connect.NewSchedulerServiceClient(h, "slow://broker"))
			}
			began := time.Now()
			reply, err := Call(t.Context(), brokers, subletv1connect.SchedulerServiceClient.ReadLogs, &pb.ReadLogsRequest{Id: strings.Repeat("x", c.request)})
			ok := err == nil && len(reply.GetData()) == c.reply && link.calls.Load() == 1
			if c.reply == 0 {
				ok = errors.Is(err, context.DeadlineExceeded) && time.Since(began) < 10*time.Minute
			}
			if !ok {
				t.Errorf("%s: %d calls in %v: %v", name, link.calls.Load(), time.Since(began), err)
			}
		})
	}
}
