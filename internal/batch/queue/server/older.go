package server

import (
	"context"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/proto/unknownfields"
)

// What a replica of each release tells its peers that it reads. One of 0.3.0 says zero, and is refused.
const (
	reads040 uint32 = iota + 1
	reads050
	reads060
)

// formatToWrite returns the newest format as soon as no voter is older. The first entry in it makes the change for good, so
// no older scheduler can then follow, copy or lead the queue.
func formatToWrite(stored uint32, olderVoter func() string) uint32 {
	if stored < store.Format && olderVoter() != "" {
		return stored
	}
	return store.Format
}

// formats returns that of the stored queue, and that of its next entry. The older one stays until dismissUnmarked is done,
// since nothing else would tell the next leader to do that again.
func (t *term) formats() (stored, next uint32) {
	stored = t.replica.head.Load().GetFormat()
	select {
	case <-t.marked:
		return stored, formatToWrite(stored, t.log.Load().OlderVoter)
	default:
		return stored, stored
	}
}

// refuseUnknown turns away a newer client's request, which this scheduler would take for another.
func refuseUnknown(next connect.UnaryFunc) connect.UnaryFunc {
	return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
		if err := unknownfields.Check(request.Any().(proto.Message)); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, fmt.Errorf("%w: upgrade the schedulers first", err))
		}
		return next(ctx, request)
	}
}
