//go:build linux

package site

import (
	"fmt"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"time"
)

// Process is a program that can be killed, frozen and started again. It is safe for concurrent use.
type Process struct {
	Args   []string
	Env    []string // Besides this process's own.
	Output string   // A file that takes its output.
	OnDied func()   // Optional. It is called if the program ends, unless Kill ended it.

	mu      sync.Mutex
	running *os.Process
	gone    chan struct{}
}

// Start starts the program.
func (p *Process) Start() error {
	out, err := os.OpenFile(p.Output, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	cmd := exec.Command(p.Args[0], p.Args[1:]...)
	cmd.Env = append(os.Environ(), p.Env...)
	cmd.Stdout, cmd.Stderr = out, out
	// In the caller's group, a frozen process would bring SIGHUP on all when the shell that started them exits.
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	p.mu.Lock()
	defer p.mu.Unlock()
	if err := cmd.Start(); err != nil {
		out.Close()
		return err
	}
	gone := make(chan struct{})
	p.running, p.gone = cmd.Process, gone
	go func() {
		how := cmd.Wait()
		fmt.Fprintln(out, time.Now().Format(time.RFC3339Nano), "the process ended:", how)
		out.Close()
		if p.PID() == cmd.Process.Pid && p.OnDied != nil {
			p.OnDied()
		}
		close(gone)
	}()
	return nil
}

// PID returns the process's id, or 0 after Kill.
func (p *Process) PID() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil {
		return 0
	}
	return p.running.Pid
}

// Signal sends a signal. It fails if the program is not running.
func (p *Process) Signal(signal syscall.Signal) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.running == nil {
		return os.ErrProcessDone
	}
	return p.running.Signal(signal)
}

// Gone is closed when the program that was last started has ended.
func (p *Process) Gone() <-chan struct{} {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.gone
}

// Kill kills the program, and waits for it. It fails if the program was not running.
func (p *Process) Kill() error { return p.End(syscall.SIGKILL) }

// End is Kill with any signal.
func (p *Process) End(signal syscall.Signal) error {
	p.mu.Lock()
	running, gone := p.running, p.gone
	p.running = nil
	p.mu.Unlock()
	if running == nil {
		return os.ErrProcessDone
	}
	err := running.Signal(signal)
	<-gone
	return err
}
