package cli

import (
	"context"
	"os"
	"os/signal"
	"syscall"
	"time"
)

// sameRequestWithin is how long further signals count as the first. timeout(1) sends its one signal to its child and
// then to its process group, so the child gets it twice.
const sameRequestWithin = time.Second

// Interruptible returns a context that the first SIGINT, SIGTERM or SIGHUP ends. A later SIGINT or SIGTERM ends the
// process at once. SIGHUP never does, since both the shell and the kernel send it when a terminal closes.
func Interruptible() context.Context { return interruptible(true) }

// interruptible catches SIGHUP even if that is to end nothing. Children would inherit its being ignored.
func interruptible(byHangup bool) context.Context {
	got := new(os.Signal)
	ctx, cancel := context.WithCancel(context.WithValue(context.Background(), signalKey{}, got))
	interrupts, hangups := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) { // Notify would undo nohup.
		signal.Notify(hangups, syscall.SIGHUP)
	}
	if !byHangup {
		hangups = nil
	}
	go func() {
		select {
		case *got = <-interrupts:
		case *got = <-hangups:
		}
		cancel()
		time.Sleep(sameRequestWithin)
		signal.Stop(interrupts)
	}()
	return ctx
}

type signalKey struct{}

// EndedBy returns the signal that has ended a command's context, or nil.
func EndedBy(ctx context.Context) os.Signal {
	if got, ok := ctx.Value(signalKey{}).(*os.Signal); ok && ctx.Err() != nil {
		return *got
	}
	return nil
}

// SurviveBrokenPipe has a write to a closed standard output or standard error return EPIPE. It would end the process.
func SurviveBrokenPipe() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
