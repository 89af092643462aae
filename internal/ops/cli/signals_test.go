package cli

import (
	"bufio"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"
)

const childVariable = "CLI_TEST_CHILD"

// TestMain can play a command that cleans up after an interrupt, which takes until its standard input closes.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		os.Exit(m.Run())
	}
	ctx := Interruptible()
	fmt.Println("ignores SIGHUP:", signal.Ignored(syscall.SIGHUP))
	<-ctx.Done()
	fmt.Println("cleaning up")
	_, _ = io.Copy(io.Discard, os.Stdin)
}

type child struct {
	*exec.Cmd
	input  io.Closer
	output *bufio.Scanner
}

func startChild(t *testing.T, argv ...string) child {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // So that no nohup above the test is inherited.
	cmd := exec.CommandContext(t.Context(), argv[0], argv[1:]...)
	cmd.Env = append(os.Environ(), childVariable+"=1")
	input, _ := cmd.StdinPipe()
	output, _ := cmd.StdoutPipe()
	if err := cmd.Start(); err != nil {
		t.Fatal(err)
	}
	return child{cmd, input, bufio.NewScanner(output)}
}

func (c child) says(t *testing.T, want string) {
	t.Helper()
	if c.output.Scan(); c.output.Text() != want {
		t.Fatalf("it says %q, want %q", c.output.Text(), want)
	}
}

// signalUntilDead returns how long the child outlived the first signal, and which signal ended it.
func (c child) signalUntilDead(first syscall.Signal, later ...syscall.Signal) (time.Duration, syscall.Signal) {
	began, dead := time.Now(), make(chan struct{})
	_ = c.Process.Signal(first)
	c.output.Scan()
	go func() { _ = c.Wait(); close(dead) }()
	for {
		for _, s := range later {
			_ = c.Process.Signal(s)
		}
		select {
		case <-dead:
			return time.Since(began), c.ProcessState.Sys().(syscall.WaitStatus).Signal()
		case <-time.After(10 * time.Millisecond):
		}
	}
}

func TestOnlyALaterInterruptCutsTheCleanUpShort(t *testing.T) {
	for _, first := range []syscall.Signal{syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP} {
		t.Run(first.String(), func(t *testing.T) {
			t.Parallel()
			c := startChild(t, os.Args[0])
			c.says(t, "ignores SIGHUP: false")
			lived, by := c.signalUntilDead(first, syscall.SIGHUP, syscall.SIGTERM)
			if said := c.output.Text(); said != "cleaning up" || lived < sameRequestWithin || by != syscall.SIGTERM {
				t.Errorf("it said %q, and died of %v after %v", said, by, lived)
			}
		})
	}
}

func TestNohupStaysInForce(t *testing.T) {
	c := startChild(t, "nohup", os.Args[0])
	c.says(t, "ignores SIGHUP: true")
	_ = c.Process.Signal(syscall.SIGTERM)
	c.says(t, "cleaning up")
	_ = c.input.Close()
	if err := c.Wait(); err != nil {
		t.Error(err)
	}
}
