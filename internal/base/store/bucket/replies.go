package bucket

import (
	"context"
	"errors"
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
	// faultPatience is how long one request is repeated while it fails. Its whole call then fails.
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

// insist repeats one request. Each failure counts as a move, so that the watch lets it report that failure. Of a caller's time
// until its deadline it takes only a tenth, as that caller has something else to try: a broker then asks the container's node.
func insist(ctx context.Context, request func() error) error {
	most := throttlePatience
	if deadline, hurried := ctx.Deadline(); hurried {
		most = time.Until(deadline) / 10
	}
	var failingSince, alikeSince time.Time // The second is when failures with the last one's patience began.
	var allowed time.Duration
	for pause := 200 * time.Millisecond; ; pause = min(2*pause, 5*time.Second) {
		err := request()
		if err == nil {
			return nil
		}
		if failingSince.IsZero() {
			failingSince = time.Now()
		}
		if now := patienceFor(err); now != allowed {
			allowed, alikeSince = now, time.Now()
		}
		moved(ctx)
		if time.Since(failingSince) >= most || time.Since(alikeSince) >= allowed || mono.Sleep(ctx, pause/2+rand.N(pause/2)) != nil {
			return err
		}
	}
}

// excuseSilence counts as a move every second, for completionSilence or until stop is called.
func excuseSilence(ctx context.Context) (stop func()) {
	ctx, stop = context.WithTimeout(ctx, completionSilence)
	go func() {
		for mono.Sleep(ctx, time.Second) == nil {
			moved(ctx)
		}
	}()
	return stop
}
