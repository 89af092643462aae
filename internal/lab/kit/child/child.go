// Package child runs a program, usually a copy of this one, as a child process that can be killed, frozen and
// measured, and that does not outlive its parent.
//
// The parent sends JSON lines to the child's standard input. The end of that input tells the child to finish.
package child

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"github.com/prometheus/procfs"

	"sublet.example/sublet/grant"
)

// Spec is how to start a child.
type Spec struct {
	Program string // Empty means this one.
	Args    []string
	Env     []string   // The whole environment.
	Log     string     // The file that its standard error is appended to. Empty discards it.
	CPUs    []int      // The only CPUs that it may use, on Linux. Empty means the parent's.
	Files   []*os.File // It inherits them, from descriptor 3 on.
	// Survive leaves it to the child to end itself once the parent has died.
	Survive bool
	// Line, if set, is called with each line of its standard output. It must not keep the slice.
	Line func([]byte)
}

// Process is a running or ended child.
type Process struct {
	cmd   *exec.Cmd
	input io.WriteCloser
	done  chan struct{}
	err   error // Set before done closes.
}

// Start runs a child in a process group of its own, so that Ctrl-C reaches only the parent.
func Start(spec Spec) (*Process, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	program := cmp.Or(spec.Program, self)
	p := &Process{cmd: exec.Command(program, spec.Args...), done: make(chan struct{})}
	p.cmd.Env, p.cmd.ExtraFiles = spec.Env, spec.Files
	if spec.Log != "" {
		log, err := os.OpenFile(spec.Log, os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
		if err != nil {
			return nil, err
		}
		defer log.Close()
		p.cmd.Stderr = log
	}
	if p.input, err = p.cmd.StdinPipe(); err != nil {
		return nil, err
	}
	output, err := p.cmd.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := start(p.cmd, spec); err != nil {
		return nil, fmt.Errorf("start %s: %w", program, err)
	}
	go p.follow(output, spec.Line)
	return p, nil
}

func (p *Process) follow(output io.Reader, line func([]byte)) {
	for lines := bufio.NewScanner(output); lines.Scan(); {
		if line != nil {
			line(lines.Bytes())
		}
	}
	p.err = p.cmd.Wait()
	close(p.done)
}

// PID returns the child's process id.
func (p *Process) PID() int { return p.cmd.Process.Pid }

// Send writes v to the child as one line of JSON.
func (p *Process) Send(v any) error { return json.NewEncoder(p.input).Encode(v) }

// Wait returns how the child ended, once it has.
func (p *Process) Wait() error {
	<-p.done
	return p.err
}

// Kill sends SIGKILL, and returns once the child is gone.
func (p *Process) Kill() {
	p.signal(syscall.SIGKILL)
	<-p.done
}

// Freeze sends SIGSTOP, or SIGCONT if frozen is false.
func (p *Process) Freeze(frozen bool) {
	if frozen {
		p.signal(syscall.SIGSTOP)
	} else {
		p.signal(syscall.SIGCONT)
	}
}

// Finish asks the child to end, and kills it if it takes longer than grace. It returns how the child ended.
func (p *Process) Finish(grace time.Duration) error {
	p.input.Close()
	p.Freeze(false)
	defer time.AfterFunc(grace, p.Kill).Stop()
	return p.Wait()
}

// signal can fail only because the child has ended, which Wait reports.
func (p *Process) signal(s os.Signal) { _ = p.cmd.Process.Signal(s) }

// Usage returns the CPU time that the child has used and the memory that it holds, as the kernel counts them.
// Without /proc, a running child reads as zero.
func (p *Process) Usage() (cpu time.Duration, rss grant.Bytes) {
	select {
	case <-p.done:
		return p.cmd.ProcessState.UserTime() + p.cmd.ProcessState.SystemTime(), 0
	default:
	}
	proc, err := procfs.NewProc(p.cmd.Process.Pid)
	if err != nil {
		return 0, 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0
	}
	return time.Duration(stat.CPUTime() * float64(time.Second)), grant.Bytes(stat.ResidentMemory())
}
