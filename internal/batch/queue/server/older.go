package server

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/proto/unknownfields"
)

// What a replica of each release tells its peers that it reads. One of 0.3.0 says zero.
const (
	reads040 uint32 = iota + 1
	reads050
)

// voterOf030 returns the name of one that may be, or nothing.
func (s *Scheduler) voterOf030() string { return s.log.Load().VoterBelow(reads040) }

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

var errOlderReplica = errors.New("a mount, a node selector, a spread over zones, a port and a patience need every scheduler to be of 0.4.0")

// checkReplicasHeed refuses a spec that a replica of 0.3.0 would run on any node, or on other terms, if it took the lead.
func checkReplicasHeed(spec *container.Spec, olderVoter func() string) error {
	if len(spec.NodeSelector) == 0 && !spec.SpreadZones && spec.Patience == 0 && len(spec.Ports) == 0 && len(spec.Mounts) == 0 {
		return nil
	}
	if name := olderVoter(); name != "" {
		return fmt.Errorf("%w: upgrade %s first", errOlderReplica, name)
	}
	return nil
}
