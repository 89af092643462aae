package client

import (
	"io"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// smallBody is the most that any link carries at once. The progress of such a body says nothing.
	smallBody = 16 << 10
	// A request's last bytes wait unseen in the kernel's buffers, which hold at most mostUnseen. They are given the time
	// that they take at slowestLink, in bytes a second.
	mostUnseen, slowestLink = 4 << 20, 64 << 10
)

// progress is told whenever a large body of a call moves, and for how long the next move may be hidden. A context carries
// it to the transport of an [HTTPClient], under progressKey.
type progress struct {
	moved    func(unseen time.Duration)
	sentMuch atomic.Bool
}

type progressKey struct{}

// watchedTransport reports each call's progress, if its context asks for that.
type watchedTransport struct{ *http.Transport }

func (t watchedTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	p, ok := request.Context().Value(progressKey{}).(*progress)
	if !ok {
		return t.Transport.RoundTrip(request)
	}
	if request.ContentLength > smallBody {
		watched := *request
		watched.Body = &watchedBody{ReadCloser: request.Body, moved: func(total int) {
			p.sentMuch.Store(true)
			p.moved(time.Duration(min(total, mostUnseen)) * time.Second / slowestLink)
		}}
		request = &watched
	}
	reply, err := t.Transport.RoundTrip(request)
	if err == nil {
		reply.Body = &watchedBody{ReadCloser: reply.Body, moved: func(int) { p.moved(0) }}
	}
	return reply, err
}

type watchedBody struct {
	io.ReadCloser
	total int
	moved func(total int)
}

func (b *watchedBody) Read(data []byte) (int, error) {
	n, err := b.ReadCloser.Read(data)
	if b.total += n; n > 0 && b.total >= smallBody {
		b.moved(b.total)
	}
	return n, err
}
