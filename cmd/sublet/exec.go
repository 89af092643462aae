package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"strconv"
	"syscall"

	"github.com/alecthomas/kong"
	"golang.org/x/term"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/ops/cli"
	"sublet.example/sublet/internal/pki"
	pb "sublet.example/sublet/proto/sublet/v1"
)

type execCmd struct {
	config.Cluster
	queueFlags

	TTY       bool `short:"t" name:"tty" env:"-" help:"Give the command a terminal, as a shell needs."`
	Stdin     bool `short:"i" env:"-" xor:"stdin" help:"Pass standard input on even if it is a terminal. Any other is passed on by default."`
	NoStdin   bool `short:"n" env:"-" xor:"stdin" help:"Leave standard input unread, and give the command an empty one."`
	Container bool `env:"-" help:"Take ID as a container's, although it is a number."`

	ID      string   `arg:"" help:"A running task's number, or a container's id."`
	Command []string `arg:"" last:"" help:"The command and its arguments, after --."`
}

// BeforeApply is called by kong.
func (*execCmd) BeforeApply(call *kong.Context) error { return new(specFlags).BeforeApply(call) }

func (c *execCmd) Run(ctx context.Context) error {
	create := &pb.ExecRequest_Create{Create: &pb.ExecCreate{Command: c.Command}}
	if err := apipb.CheckExec(&pb.ExecRequest{Id: c.ID, Step: create}); err != nil {
		return badInput(err)
	}
	atTerminal := term.IsTerminal(syscall.Stdin)
	if c.TTY && (!atTerminal || c.NoStdin) {
		return badInput(errors.New("--tty: standard input must be a terminal, and be passed on"))
	}
	credentials, err := c.Credentials()
	if err != nil {
		return badInput(err)
	}
	e := &client.Exec{Command: c.Command, Stdout: interruptible{ctx, os.Stdout}, Stderr: interruptible{ctx, os.Stderr}, Waiting: notifyWaiting}
	e.Servers, e.ID, err = c.target(ctx, credentials)
	if err != nil {
		return exitError{Code: exitNotRun, Err: err}
	}
	if c.TTY || c.Stdin || !c.NoStdin && !atTerminal {
		e.Stdin = os.Stdin
	}
	cli.SurviveBrokenPipe() // Dying of it would leave the command running.
	run := e.Run
	if c.TTY {
		run = func(ctx context.Context) (int32, error) { return runInTerminal(ctx, e) }
	}
	switch code, err := run(ctx); {
	case err == nil:
		return exitError{Code: int(code)}
	case errors.Is(err, syscall.EPIPE):
		return exitError{Code: exitBrokenPipe}
	case ctx.Err() != nil:
		return exitError{Code: exitInterrupted}
	default:
		return exitError{Code: exitNotRun, Err: err}
	}
}

// target goes straight to the brokers where it can, so that an operator reaches the containers of any scheduler.
func (c *execCmd) target(ctx context.Context, credentials *pki.Credentials) (*client.Execs, container.ID, error) {
	remote := c.remote(credentials)
	number, notANumber := strconv.ParseUint(c.ID, 10, 64)
	switch {
	case notANumber == nil && !c.Container:
	case credentials.Identity().Role == pki.Submitter:
		return &remote.Execs, container.ID(c.ID), nil
	default:
		return client.NewExecs(c.Brokers, credentials.ClientTLS(), nil), container.ID(c.ID), nil
	}
	task, err := remote.Wait(ctx, queue.TaskID(number), 0)
	if err == nil && task.Container == "" {
		err = fmt.Errorf("task %d is not running: it %s", number, task.Outcome())
	}
	return &remote.Execs, task.Container, err
}

// runInTerminal passes on every key, Ctrl-C too, and each change of the window's size.
func runInTerminal(ctx context.Context, e *client.Exec) (exitCode int32, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	e.Resized = windowSizes(ctx)
	e.Terminal, e.Term = windowSize(), os.Getenv("TERM")
	before, err := term.MakeRaw(syscall.Stdin)
	if err != nil {
		return 0, err
	}
	defer term.Restore(syscall.Stdin, before) //nolint:errcheck // The terminal may have hung up.
	return e.Run(ctx)
}

func windowSize() *pb.TerminalSize {
	columns, rows, _ := term.GetSize(syscall.Stdin) // Zero means unknown.
	return &pb.TerminalSize{Rows: uint32(max(0, rows)), Columns: uint32(max(0, columns))}
}

func windowSizes(ctx context.Context) <-chan *pb.TerminalSize {
	changed, sizes := make(chan os.Signal, 1), make(chan *pb.TerminalSize)
	signal.Notify(changed, syscall.SIGWINCH)
	go func() {
		defer signal.Stop(changed)
		for {
			select {
			case <-ctx.Done():
				return
			case <-changed:
			}
			select {
			case <-ctx.Done():
			case sizes <- windowSize():
			}
		}
	}()
	return sizes
}
