package upstream

import (
	"context"
	"errors"
	"net/http"

	"connectrpc.com/connect"
	"golang.org/x/sync/semaphore"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	// InputPath is where [PassInput] is served. It bounds the bodies there itself.
	InputPath = rpc.InputServiceWriteInputProcedure
	// inputBody holds the largest chunk in JSON.
	inputBody = 2 * container.MaxInputChunk
	// maxInputWrites bounds the writes under way, and so the memory that they hold.
	maxInputWrites = 256
)

// PassInput passes the writes that allow accepts on to the brokers, which know no owners.
func PassInput(brokers func() *client.Inputs, allow func(context.Context, container.ID) error, options ...connect.HandlerOption) http.Handler {
	pass := connect.NewUnaryHandlerSimple(InputPath, func(ctx context.Context, r *pb.WriteInputRequest) (*pb.WriteInputResponse, error) {
		id := container.ID(r.GetId())
		if err := apipb.CheckID("id", id); err != nil {
			return nil, connect.NewError(connect.CodeInvalidArgument, err)
		}
		if err := allow(ctx, id); err != nil {
			return nil, err
		}
		reply, err := client.Race(ctx, brokers(), func(ctx context.Context, broker rpc.InputServiceClient) (*pb.WriteInputResponse, error) {
			return broker.WriteInput(ctx, r)
		})
		if passed, ok := errors.AsType[*connect.Error](err); ok {
			return nil, connect.NewError(passed.Code(), errors.New(passed.Message())) // Without the broker's headers.
		}
		return reply, err
	}, options...)
	writes := semaphore.NewWeighted(maxInputWrites)
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if !writes.TryAcquire(1) {
			_ = connect.NewErrorWriter().Write(w, r, connect.NewError(connect.CodeResourceExhausted, errors.New("too many writes of input are under way")))
			return
		}
		defer writes.Release(1)
		http.MaxBytesHandler(pass, inputBody).ServeHTTP(w, r)
	})
}
