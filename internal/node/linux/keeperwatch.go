//go:build linux

package linux

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

// How long the keeper may be silent while the agent runs.
const (
	keeperLate   = 200 * time.Millisecond // Then the agent looks whether it has died.
	keeperFrozen = 2 * time.Second        // Then the agent kills it, and starts another.
	keeperLost   = 5 * time.Second        // Then the node stops lending.
)

// keeperSlowest bounds a keeper's start. One that takes keeperFrozen is killed, but each next one gets twice as long,
// or a machine that is busy or has a slow disk would never have a keeper.
const keeperSlowest = 32 * time.Second

// keeperWatch is the agent's side of the pair: it sees that a keeper runs.
type keeperWatch struct {
	cfg     Config
	file    *os.File
	late    chan time.Duration // To run: how long the keeper has been silent.
	started atomic.Uint64
	failure atomic.Pointer[error] // Of the last start.

	// Only the agent's goroutine uses these.
	beat      [wordSize]byte
	checkedAt mono.Time
	silence   time.Duration

	// Only run uses these.
	starting   chan struct{} // Closed once the keeper that was last started has exited.
	child      *os.Process   // That keeper.
	killedAt   time.Time
	startAt    time.Time
	slowStarts int // Keepers in a row that were killed before they took charge.
}

// watchKeeper returns once a keeper is in charge of the node.
func watchKeeper(dir runDir, cfg Config) (*keeperWatch, error) {
	file, err := dir.open(keeperFile)
	if err != nil {
		return nil, err
	}
	k := &keeperWatch{cfg: cfg, file: file, late: make(chan time.Duration, 1)}
	for began := time.Now(); k.holder() == 0; time.Sleep(2 * time.Millisecond) {
		k.revive(0)
		if failure := k.failure.Load(); failure != nil || time.Since(began) > keeperSlowest {
			k.close()
			return nil, k.lost()
		}
	}
	return k, nil
}

func (k *keeperWatch) close() { _ = k.file.Close() }

// holder returns the PID of the keeper in charge, -1 if it is in another PID namespace, or 0 if there is none.
func (k *keeperWatch) holder() int { return lockHolder(k.file) }

func lockHolder(file *os.File) int {
	lock := unix.Flock_t{Type: unix.F_WRLCK}
	if err := unix.FcntlFlock(file.Fd(), unix.F_GETLK, &lock); err != nil || lock.Type == unix.F_UNLCK {
		return 0
	} else if lock.Pid <= 0 {
		return -1
	}
	return int(lock.Pid)
}

// check is called at each step. Silence counts only while the agent itself runs, so a pause of the machine is none.
func (k *keeperWatch) check(now mono.Time) {
	var beat [wordSize]byte
	_, _ = k.file.ReadAt(beat[:], 0) // What can't be read is silence.
	if k.silence += min(now.Sub(k.checkedAt), 2*host.Step); beat != k.beat {
		k.silence = 0
	}
	k.beat, k.checkedAt = beat, now
	if k.silence >= keeperLate {
		select {
		case k.late <- k.silence:
		default:
		}
	}
}

func (k *keeperWatch) trouble() error {
	if k.silence < keeperLost {
		return nil
	}
	return k.lost()
}

func (k *keeperWatch) lost() error {
	if failure := k.failure.Load(); failure != nil {
		return fmt.Errorf("no keeper runs: %w", *failure)
	}
	return errors.New("the keeper does not answer")
}

func (k *keeperWatch) run(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case silence := <-k.late:
			k.revive(silence)
		}
	}
}

func (k *keeperWatch) revive(silence time.Duration) {
	pid := k.holder()
	if pid > 0 && silence >= keeperFrozen && time.Since(k.killedAt) >= keeperFrozen {
		if p, err := proc.Open(pid); err == nil {
			if k.holder() == pid { // So the handle is the keeper's.
				k.cfg.Log.Warn("the keeper is frozen; killing it", "pid", pid)
				k.killedAt = time.Now()
				p.Signal(unix.SIGKILL)
			}
			p.Close()
		}
	}
	if pid == 0 && !k.isStarting() {
		k.start()
	}
}

// isStarting reports whether the last keeper that was started may yet take charge.
func (k *keeperWatch) isStarting() bool {
	select {
	case <-k.starting:
		return time.Since(k.startAt) < keeperLate
	default:
		return k.starting != nil && time.Since(k.startAt) < min(keeperFrozen<<k.slowStarts, keeperSlowest)
	}
}

func (k *keeperWatch) start() {
	number := k.started.Add(1)
	if k.child != nil && k.child.Kill() == nil {
		k.slowStarts = min(k.slowStarts+1, 8)
	} else {
		k.slowStarts = 0
	}
	exited := make(chan struct{})
	k.starting, k.startAt = exited, time.Now()
	k.failure.Store(nil)
	cmd := exec.Command(k.cfg.Keeper, "--run-dir", k.cfg.RunDir, "--transient")
	cmd.Dir, cmd.Env, cmd.SysProcAttr = "/", []string{}, &syscall.SysProcAttr{Setsid: true}
	if err := k.cfg.startKeeper(cmd); err != nil {
		k.failure.Store(&err)
		close(exited)
		return
	}
	k.child = cmd.Process
	k.cfg.Log.Info("started a keeper", "pid", cmd.Process.Pid)
	go func() {
		defer close(exited)
		if err := cmd.Wait(); err != nil && k.started.Load() == number { // Not one that was killed to make way.
			err = fmt.Errorf("%s: %w", k.cfg.Keeper, err)
			k.failure.Store(&err)
		}
	}()
}
