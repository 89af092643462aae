package server

import (
	"context"
	"errors"
	"net/http"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/time/rate"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/base/recent"
	"sublet.example/sublet/internal/base/share"
	"sublet.example/sublet/internal/batch/upstream"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

const (
	// smallBody bounds every request but a submission.
	smallBody = 64 << 10
	// maxReading bounds the bytes of the submissions that one role has under way.
	maxReading = 256 << 20
	// turnWait is how long a submission waits for its share of that.
	turnWait, turnPoll = time.Second, 10 * time.Millisecond
	// ownRate is the calls a second that each caller has once its role's are used up.
	ownRate = 100
)

// allowance is what the callers of one role may take. Each role has its own, so that dashboards can't crowd out work.
// Each caller has a share of it, so that one team can't crowd out another.
type allowance struct {
	rate         *rate.Limiter
	ownRates     *recent.Map[string, *rate.Limiter]
	calls, bytes *share.Bound // Under way.
	chunkBytes   *share.Bound // Apart from bytes, so that a slow store holds up no submission.
}

func newAllowances() map[pki.Role]allowance {
	allow := func(perSecond, calls int) allowance {
		return allowance{
			rate.NewLimiter(rate.Limit(perSecond), 2*perSecond), new(recent.Map[string, *rate.Limiter]),
			share.New(int64(calls)), share.New(maxReading), share.New(maxReading),
		}
	}
	return map[pki.Role]allowance{
		pki.Scheduler: allow(20_000, 16_384), pki.Operator: allow(20_000, 16_384), pki.Submitter: allow(20_000, 16_384), pki.Viewer: allow(200, 256),
	}
}

func (a allowance) withinRate(caller string) bool {
	if a.rate.Allow() {
		return true
	}
	a.ownRates.Store(caller, rate.NewLimiter(0, ownRate)) // It is forgotten after a second.
	own, ok := a.ownRates.Load(caller)
	return ok && own.Allow()
}

// serve refuses a call that is past the allowance before any of its body is read.
func (a allowance) serve(caller string, next http.Handler, w http.ResponseWriter, r *http.Request) {
	refuse := func(why string) {
		_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeResourceExhausted, errors.New(why)))
	}
	if !a.withinRate(caller) || !a.calls.TryTake(caller, 1) {
		refuse("too many calls from this role")
		return
	}
	defer a.calls.Release(caller, 1)
	if r.URL.Path == upstream.ExecPath || r.URL.Path == upstream.InputPath {
		next.ServeHTTP(w, r)
		return
	}
	var bytes *share.Bound
	switch r.URL.Path {
	case schedulerv1connect.QueueServiceSubmitProcedure, schedulerv1connect.JobServiceSubmitJobProcedure:
		bytes = a.bytes
	case schedulerv1connect.DataServicePutChunkProcedure:
		bytes = a.chunkBytes
	default:
		http.MaxBytesHandler(next, smallBody).ServeHTTP(w, r)
		return
	}
	size := min(r.ContentLength, apipb.MaxMessage)
	if size < 0 { // gRPC does not say.
		size = apipb.MaxMessage
	}
	waiting, cancel := context.WithTimeout(r.Context(), turnWait)
	defer cancel()
	for !bytes.TryTake(caller, size) {
		if mono.Sleep(waiting, turnPoll) != nil {
			refuse("too many submissions are under way")
			return
		}
	}
	defer bytes.Release(caller, size)
	next.ServeHTTP(w, r)
}
