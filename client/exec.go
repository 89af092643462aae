package client

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// Execs is the API that runs further commands in containers.
type Execs = Servers[subletv1connect.ExecServiceClient]

// NewExecs is NewBrokers for that API, which Sublet's batch scheduler serves too.
func NewExecs(addresses []string, config *tls.Config, dial DialFunc) *Execs {
	return newServers(addresses, config, dial, subletv1connect.NewExecServiceClient)
}

const (
	// execPatience is how long a node keeps a command of which it hears nothing.
	execPatience = 2 * time.Minute
	// execCloseWithin bounds the last call, without which the node only cleans up later.
	execCloseWithin = 5 * time.Second
)

// Exec is a further command in a running container. It has that container's user, variables, folder and limits, and ends with it.
type Exec struct {
	Servers        *Execs
	ID             container.ID
	Command        []string
	Stdin          io.Reader // Nil is empty. A read of it may still be under way when Run returns.
	Stdout, Stderr io.Writer

	Terminal *pb.TerminalSize        // Nil gives it pipes.
	Term     string                  // Its TERM, with a terminal.
	Resized  <-chan *pb.TerminalSize // It may be nil.

	Waiting func(why error) // If set, it is told once of each outage.
}

// Run runs the command once, and returns its exit code after all its output. It outlasts the loss of brokers and schedulers. After an
// error, or once ctx has ended, the command is killed, even while Run waits for a write to Stdout or Stderr.
func (e *Exec) Run(ctx context.Context) (exitCode int32, _ error) {
	create := &pb.ExecCreate{Command: e.Command, Stdin: e.Stdin != nil, Terminal: e.Terminal, Term: e.Term}
	created, err := Call(ctx, e.Servers, subletv1connect.ExecServiceClient.Exec, &pb.ExecRequest{Id: string(e.ID), Step: &pb.ExecRequest_Create{Create: create}})
	if err != nil {
		return 0, fmt.Errorf("exec in %s: %w", e.ID, err)
	}
	r := &runningExec{e, created.GetExecId()}
	ctx, stop := context.WithCancelCause(ctx)
	closed := make(chan struct{})
	context.AfterFunc(ctx, func() {
		defer close(closed)
		r.close(context.WithoutCancel(ctx))
	})
	defer func() { <-closed }()
	defer stop(nil)
	go r.followSize(ctx)
	go r.keepAlive(ctx)
	go func() {
		if err := r.sendInput(ctx); err != nil {
			stop(err)
		}
	}()
	exitCode, err = r.copyOutput(ctx)
	if err != nil {
		stop(err)
		return 0, fmt.Errorf("exec in %s: %w", e.ID, context.Cause(ctx))
	}
	return exitCode, nil
}

type runningExec struct {
	*Exec
	execID string
}

// step repeats a request for as long as the node may still have the command.
func (r *runningExec) step(ctx context.Context, request *pb.ExecRequest) (*pb.ExecResponse, error) {
	request.Id, request.ExecId = string(r.ID), r.execID
	for began, told := time.Now(), false; ; {
		reply, err := Call(ctx, r.Servers, subletv1connect.ExecServiceClient.Exec, request)
		if !Unavailable(err) && !isLimit(err) || time.Since(began) > execPatience || mono.Sleep(ctx, pause) != nil {
			return reply, err
		}
		if Unavailable(err) && !told && r.Waiting != nil && request.GetRead() != nil {
			r.Waiting(err)
			told = true
		}
	}
}

func (r *runningExec) copyOutput(ctx context.Context) (exitCode int32, _ error) {
	for from := new(pb.ExecRead); ; {
		reply, err := r.step(ctx, &pb.ExecRequest{Step: &pb.ExecRequest_Read{Read: from}})
		if err != nil {
			return 0, err
		}
		stdout, stderr := reply.GetStdout(), reply.GetStderr()
		if err := errors.Join(writeAny(r.Stdout, stdout), writeAny(r.Stderr, stderr)); err != nil || reply.ExitCode != nil {
			return reply.GetExitCode(), err
		}
		from = &pb.ExecRead{StdoutOffset: from.GetStdoutOffset() + int64(len(stdout)), StderrOffset: from.GetStderrOffset() + int64(len(stderr))}
	}
}

func writeAny(to io.Writer, data []byte) (err error) {
	if len(data) > 0 {
		_, err = to.Write(data)
	}
	return err
}

// sendInput gives the command no end of its input after an error or an interrupt.
func (r *runningExec) sendInput(ctx context.Context) error {
	if r.Stdin == nil {
		return nil
	}
	stdin := WithholdEnd(ctx, r.Stdin)
	for offset, buffer := int64(0), make([]byte, container.MaxInputChunk); ; {
		n, err := stdin.Read(buffer)
		if err != nil && !errors.Is(err, io.EOF) {
			return fmt.Errorf("standard input: %w", err)
		}
		closed, err := r.write(ctx, offset, buffer[:n], err != nil)
		if closed || err != nil {
			return err
		}
		offset += int64(n)
	}
}

// write returns once the node has all of data, or needs no more.
func (r *runningExec) write(ctx context.Context, offset int64, data []byte, end bool) (closed bool, _ error) {
	for w := (&pb.ExecWrite{Offset: offset, Data: data, End: end}); ; {
		reply, err := r.step(ctx, &pb.ExecRequest{Step: &pb.ExecRequest_Write{Write: w}})
		taken := reply.GetNextOffset() - offset
		switch {
		case err != nil || reply.GetInputClosed() || taken == int64(len(data)) && !end:
			return reply.GetInputClosed(), err
		case taken < 0 || taken > int64(len(data)):
			return false, errors.New("another client has written to its input")
		case len(w.GetData()) > 0: // The node is full, and a write with no data waits for room.
			w = &pb.ExecWrite{Offset: offset + taken}
		default:
			w = &pb.ExecWrite{Offset: offset + taken, Data: data[taken:], End: end}
		}
	}
}

// keepAlive tells the node that the client lives while a write to Stdout or Stderr blocks. A write of nothing changes nothing.
func (r *runningExec) keepAlive(ctx context.Context) {
	for mono.Sleep(ctx, execPatience/8) == nil {
		_, _ = r.step(ctx, &pb.ExecRequest{Step: &pb.ExecRequest_Write{Write: new(pb.ExecWrite)}}) // A read meets the same error.
	}
}

func (r *runningExec) followSize(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case size := <-r.Resized:
			_, _ = r.step(ctx, &pb.ExecRequest{Step: &pb.ExecRequest_Resize{Resize: size}}) // A read meets the same error.
		}
	}
}

func (r *runningExec) close(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, execCloseWithin)
	defer cancel()
	_, _ = r.step(ctx, &pb.ExecRequest{Step: &pb.ExecRequest_Close{Close: new(pb.ExecClose)}})
}
