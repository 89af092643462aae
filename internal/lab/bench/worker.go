package bench

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/bench/harm"
	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/internal/lab/scenario"
)

// finishWithin is how long a worker may take to close its files.
const finishWithin = 20 * time.Second

// worker is a part's hold on one job, through all the lives of its process.
type worker struct {
	name   string
	job    job
	spec   child.Spec
	failed func(error) // Called if its process ends unasked.
	// killed, if set, is called in place of failed when someone else has ended the process with a signal.
	killed func(*worker)
	glance atomic.Pointer[glance]

	mu      sync.Mutex
	process *child.Process // Nil while it is dead.
	faults  harm.Faults
	lives   int
	usedCPU time.Duration // By its earlier lives.
}

// workerEnv is this process's environment without Sublet's settings: every scenario runs on the defaults.
func workerEnv(more ...string) []string {
	env := slices.DeleteFunc(os.Environ(), func(v string) bool { return strings.HasPrefix(v, "SUBLET_") })
	return append(env, more...)
}

func (w *worker) start() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.settleLocked()
}

// apply does or undoes a fault. onDisk, if set, runs first when the process is dead, to change its disk.
func (w *worker) apply(e *scenario.Event, onDisk func(dir string) error) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if onDisk != nil && w.process == nil {
		if err := onDisk(w.job.Dir); err != nil {
			return fmt.Errorf("%s the disk of %s: %w", e.Do, w.name, err)
		}
	}
	w.faults.Apply(e)
	return w.settleLocked()
}

func (w *worker) suffers(e *scenario.Event) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.faults.Has(e)
}

// settleLocked brings the process into the state that its faults add up to.
func (w *worker) settleLocked() error {
	state := w.faults.State()
	switch {
	case state.Dead:
		w.endLocked(func(p *child.Process) { p.Kill() })
		return nil
	case w.process == nil:
		if err := w.spawnLocked(state); err != nil {
			return fmt.Errorf("start %s: %w", w.name, err)
		}
	default:
		_ = w.process.Send(state) // It fails only if the process has ended, which watch reports.
	}
	w.process.Freeze(state.Paused)
	return nil
}

func (w *worker) spawnLocked(state harm.State) error {
	w.lives++
	j, spec := w.job, w.spec
	j.Name, j.Harm = fmt.Sprintf("%s.%d", w.name, w.lives), state
	spec.Line = func(line []byte) {
		if g := new(glance); json.Unmarshal(line, g) == nil {
			w.glance.Store(g)
		}
	}
	process, err := child.Start(spec)
	if err != nil {
		return err
	}
	w.process = process
	go w.watch(process)
	_ = process.Send(j) // It fails only if the process has ended, which watch reports.
	return nil
}

func (w *worker) watch(process *child.Process) {
	err := process.Wait()
	w.mu.Lock()
	unasked := w.process == process
	// A worker takes SIGINT and SIGTERM as a request to finish.
	exit, _ := errors.AsType[*exec.ExitError](err)
	killed := unasked && w.killed != nil && (err == nil || exit != nil && !exit.Exited())
	if killed {
		w.endLocked(func(*child.Process) {})
	}
	w.mu.Unlock()
	if killed {
		w.killed(w)
	} else if unasked {
		w.failed(w.describe(cmp.Or(err, errors.New("it ended by itself"))))
	}
}

// describe adds the end of the worker's log to err, since the log may be about to be removed.
func (w *worker) describe(err error) error {
	const most = 4 << 10
	log, _ := os.ReadFile(w.spec.Log)
	if at := max(bytes.Index(log, []byte("\npanic: ")), bytes.Index(log, []byte("\nfatal error: "))); at >= 0 {
		log = log[:min(len(log), at+most)]
	}
	return fmt.Errorf("%s: %w; from %s:\n%s", w.name, err, filepath.Base(w.spec.Log), log[max(0, len(log)-most):])
}

func (w *worker) endLocked(end func(*child.Process)) {
	if w.process == nil {
		return
	}
	end(w.process)
	cpu, _ := w.process.Usage()
	w.process, w.usedCPU = nil, w.usedCPU+cpu
	w.glance.Store(nil)
}

func (w *worker) kill() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.endLocked((*child.Process).Kill)
}

// pid returns zero while its process is dead.
func (w *worker) pid() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.process == nil {
		return 0
	}
	return w.process.PID()
}

// finish lets the process close its files and end.
func (w *worker) finish() (err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.endLocked(func(p *child.Process) {
		if err = p.Finish(finishWithin); err != nil {
			err = w.describe(err)
		}
	})
	return err
}

// usage returns the CPU time of all its lives, and the memory of the present one.
func (w *worker) usage() (cpu time.Duration, rss grant.Bytes) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.process != nil {
		cpu, rss = w.process.Usage()
	}
	return w.usedCPU + cpu, rss
}

// copyDisk saves the disk as a crash at this instant would leave it. The process is frozen meanwhile.
func (w *worker) copyDisk(to string) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.process != nil {
		w.process.Freeze(true)
		defer w.process.Freeze(w.faults.State().Paused)
		time.Sleep(5 * time.Millisecond) // A signal is not instant, and a write under way completes.
	}
	return os.CopyFS(to, os.DirFS(w.job.Dir))
}
