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
func Interruptible() context.Context {
	ctx, cancel := context.WithCancel(context.Background())
	interrupts, hangups := make(chan os.Signal, 1), make(chan os.Signal, 1)
	signal.Notify(interrupts, os.Interrupt, syscall.SIGTERM)
	if !signal.Ignored(syscall.SIGHUP) { // Notify would undo nohup.
		signal.Notify(hangups, syscall.SIGHUP)
	}
	go func() {
		select {
		case <-interrupts:
		case <-hangups:
		}
		cancel()
		time.Sleep(sameRequestWithin)
		signal.Stop(interrupts)
	}()
	return ctx
}

// SurviveBrokenPipe has a write to a closed standard output or standard error return EPIPE. It would end the process.
func SurviveBrokenPipe() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }
