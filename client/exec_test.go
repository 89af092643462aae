package client

import (
	"context"
	"io"
	"sync/atomic"
	"testing"
	"testing/synctest"

	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// endlessCommand has output for every read.
type endlessCommand struct{ inputEnded, killed atomic.Bool }

func (c *endlessCommand) Exec(_ context.Context, r *pb.ExecRequest) (*pb.ExecResponse, error) {
	c.inputEnded.CompareAndSwap(false, r.GetWrite().GetEnd())
	c.killed.CompareAndSwap(false, r.GetClose() != nil)
	return &pb.ExecResponse{Stdout: []byte("y"), InputClosed: r.GetWrite().GetEnd()}, nil
}

func TestAnInterruptKillsAnExecWhoseOutputIsUnreadAndEndsNoInput(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		command := new(endlessCommand)
		stdin, producer := io.Pipe()
		unread, stdout := io.Pipe()
		defer unread.Close()
		ctx, interrupt := context.WithCancel(t.Context())
		go func() {
			e := &Exec{Servers: &Execs{Clients: []subletv1connect.ExecServiceClient{command}}, Stdin: stdin, Stdout: stdout}
			if _, err := e.Run(ctx); err == nil {
				t.Error("it succeeded")
			}
		}()
		_ = producer.Close() // It is the first to have the signal.
		synctest.Wait()
		interrupt()
		synctest.Wait()
		if command.inputEnded.Load() || !command.killed.Load() {
			t.Errorf("its input has ended: %v; it is killed: %v", command.inputEnded.Load(), command.killed.Load())
		}
	})
}
