package bucket

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"

	"sublet.example/sublet/mono"
)

const (
	// faultPatience is how long one request of an upload is repeated while it fails. The whole upload then fails.
	faultPatience = 10 * time.Second
	// throttlePatience is the same while the store asks for less. It works then, and running the task again would only add to its load.
	throttlePatience = 5 * time.Minute
	// completionSilence is how much longer than other requests CompleteMultipartUpload may be silent. Joining parts can take
	// minutes. Amazon and MinIO send white space meanwhile, but not every server does, and a proxy may hold that back.
	completionSilence = 2 * time.Minute
)

// fromTheStore reports whether an error came as S3's XML, and was not made up by the client from a status.
func fromTheStore(reply minio.ErrorResponse) bool { return reply.XMLName.Local != "" }

// patienceFor returns how long a request that fails so is worth repeating.
func patienceFor(err error) time.Duration {
	reply := minio.ToErrorResponse(err)
	_, broken := errors.AsType[*url.Error](err)
	dial, _ := errors.AsType[*net.OpError](err)
	switch {
	case reply.StatusCode == http.StatusTooManyRequests, strings.HasPrefix(reply.Code, "SlowDown"), strings.Contains(reply.Code, "Throttl"):
		return throttlePatience
	case reply.StatusCode >= http.StatusInternalServerError && reply.StatusCode != http.StatusNotImplemented,
		reply.Code == minio.InternalError, // CompleteMultipartUpload sends it under a 200.
		reply.StatusCode == http.StatusNotFound && !fromTheStore(reply),
		broken && (dial == nil || dial.Op != "dial"):
		return faultPatience
	}
	return 0
}

// insist repeats one request of an upload. It calls moved after each failure, so that the watch lets it report that failure.
func insist(ctx context.Context, moved func(), request func() error) error {
	var failingSince time.Time
	for pause := 200 * time.Millisecond; ; pause = min(2*pause, 5*time.Second) {
		err := request()
		if err == nil {
			return nil
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		moved()
		if time.Since(failingSince) >= patienceFor(err) || mono.Sleep(ctx, pause/2+rand.N(pause/2)) != nil {
			return err
		}
	}
}

// excuseSilence calls moved every second, for completionSilence or until stop is called.
func excuseSilence(ctx context.Context, moved func()) (stop func()) {
	ctx, stop = context.WithTimeout(ctx, completionSilence)
	go func() {
		for mono.Sleep(ctx, time.Second) == nil {
			moved()
		}
	}()
	return stop
}

// movedKey is for an upload's moved, in its context.
type movedKey struct{}

var errWebPage = errors.New("the reply is a web page, and not S3's; is a proxy in the way?")

// replies sees to what the client overlooks in a reply.
type replies struct{ http.RoundTripper }

func (t replies) RoundTrip(request *http.Request) (*http.Response, error) {
	reply, err := t.RoundTripper.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	// The client would read a proxy's page as a listing with nothing in it, or as the success of a write.
	// Google gives this type to replies with no body.
	if reply.StatusCode == http.StatusOK && strings.HasPrefix(reply.Header.Get("Content-Type"), "text/html") &&
		(request.Method == http.MethodGet || reply.ContentLength > 0) {
		return nil, errors.Join(errWebPage, reply.Body.Close())
	}
	if moved, uploading := request.Context().Value(movedKey{}).(func()); uploading { // The white space of a slow completion counts.
		reply.Body = readCloser{io.TeeReader(reply.Body, progress(moved)), reply.Body}
	}
	return reply, nil
}
