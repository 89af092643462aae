//go:build linux

// Package kubetest runs Kubernetes' real programs for a test, on loopback. All of them end with the test.
package kubetest

import (
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// Patience bounds a wait. It is long so that a busy machine fails no test.
const Patience = 2 * time.Minute

// RequireVariable names the environment variable that turns a skip for want of a program into a failure.
const RequireVariable = "SUBLET_TEST_KUBE"

// Need skips the test unless the programs are on the PATH.
func Need(tb testing.TB, programs ...string) {
	tb.Helper()
	for _, name := range programs {
		if _, err := exec.LookPath(name); err != nil {
			Skip(tb, name+" is not on the PATH")
		}
	}
}

// Skip skips the test, unless RequireVariable is set.
func Skip(tb testing.TB, why string) {
	tb.Helper()
	if os.Getenv(RequireVariable) != "" {
		tb.Fatal(why)
	}
	tb.Skip(why + "; .ci/kube installs what this test needs, and runs it")
}

// Must fails the test on an error.
func Must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// Await polls until done is true.
func Await(tb testing.TB, what string, done func() bool) {
	tb.Helper()
	AwaitWithin(tb, Patience, what, done)
}

// AwaitWithin is Await with a bound of its own.
func AwaitWithin(tb testing.TB, patience time.Duration, what string, done func() bool) {
	tb.Helper()
	for began := time.Now(); !done(); time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > patience {
			tb.Fatalf("waited %v for %s", patience, what)
		}
	}
}

// Process is a program that a test started. If the test fails, the end of its output is shown.
type Process struct {
	*exec.Cmd
	Input io.Writer
	tb    testing.TB
	log   string
	done  chan struct{}
}

// Start runs a program until the test ends.
func Start(tb testing.TB, program string, args ...string) *Process {
	tb.Helper()
	p := &Process{Cmd: exec.Command(program, args...), tb: tb, log: filepath.Join(tb.TempDir(), "output"), done: make(chan struct{})}
	log, err := os.Create(p.log)
	Must(tb, err)
	defer log.Close()
	p.Stdout, p.Stderr, p.SysProcAttr = log, log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	p.Input, err = p.StdinPipe()
	Must(tb, err)
	Must(tb, p.Start())
	go func() {
		_ = p.Wait() // Most are killed.
		close(p.done)
	}()
	tb.Cleanup(func() {
		const shown = 2000
		if p.Kill(); tb.Failed() {
			text := p.Output()
			tb.Logf("the output of %s ends:\n%s", filepath.Base(program), text[max(0, len(text)-shown):])
		}
	})
	return p
}

// Await polls until done is true, and fails at once if the program exits.
func (p *Process) Await(what string, done func() bool) {
	p.tb.Helper()
	Await(p.tb, what, func() bool {
		select {
		case <-p.done:
			p.tb.Fatalf("%s exited during the wait for %s", p.Path, what)
		default:
		}
		return done()
	})
}

// Output returns what the program has written so far.
func (p *Process) Output() string {
	text, _ := os.ReadFile(p.log) // The test made the file.
	return string(text)
}

// Signal does nothing to a program that has ended.
func (p *Process) Signal(signal os.Signal) { _ = p.Process.Signal(signal) }

// End sends a signal, and returns once the program has exited.
func (p *Process) End(signal os.Signal) {
	p.Signal(signal)
	<-p.done
}

// Kill is kill -9.
func (p *Process) Kill() { p.End(syscall.SIGKILL) }
