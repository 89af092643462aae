package client

import (
	"context"
	"errors"
	"sync/atomic"

	"connectrpc.com/connect"

	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	"sublet.example/sublet/proto/sublet/scheduler/v1/schedulerv1connect"
)

// errTooOld is a scheduler that lacks a call which every release since 0.4.0 has.
var errTooOld = errors.New("the scheduler is of 0.3.0 or earlier, which this release does not work with: upgrade it, one release at a time")

var errNoUpdate = errors.New("it can't be changed until every scheduler is of 0.6.0 or later")

// refuseOld is for the calls to one scheduler. It asks that once, before the first submission, because one of 0.3.0 would
// drop the fields that it does not know, and run another job than was meant.
func refuseOld(data schedulerv1connect.DataServiceClient) connect.Option {
	var recent atomic.Bool
	check := func(ctx context.Context, procedure string) error {
		if recent.Load() || procedure != schedulerv1connect.QueueServiceSubmitProcedure && procedure != schedulerv1connect.JobServiceSubmitJobProcedure {
			return nil
		}
		_, err := data.HasChunk(ctx, new(pb.HasChunkRequest)) // A later one refuses that at once, even as a standby.
		switch connect.CodeOf(err) {
		case connect.CodeInvalidArgument:
			recent.Store(true)
			return nil
		case connect.CodePermissionDenied: // The submission gets a refusal of its own.
			return nil
		default:
			return err
		}
	}
	return connect.WithInterceptors(connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (reply connect.AnyResponse, err error) {
			if err = check(ctx, request.Spec().Procedure); err == nil {
				reply, err = next(ctx, request)
			}
			switch {
			case connect.CodeOf(err) != connect.CodeUnimplemented:
				return reply, err
			case request.Spec().Procedure == schedulerv1connect.JobServiceUpdateJobProcedure:
				return nil, connect.NewError(connect.CodeFailedPrecondition, errNoUpdate)
			default:
				return nil, connect.NewError(connect.CodeFailedPrecondition, errTooOld)
			}
		}
	}))
}
