//go:build linux

package runner

import (
	"cmp"
	"context"
	"errors"
	"os"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
)

// messageWithin is how long a disk that hangs may hold up an end.
const messageWithin = 2 * time.Second

func (f folder) pipes() output.Pipes { return output.Pipes(f) }

func (r *Runner) attach(t *task, log *output.Log) error {
	return log.Attach(t.folder.pipes(), t.record.Log, cmp.Or(t.record.StreamLimit, r.cfg.Scratch), t.kill)
}

func (r *Runner) files(t *task) output.Files {
	return output.Files{
		Scratch: r.disk.Path(t.record.ID), Named: t.record.Outputs, Checkpoint: t.record.Checkpoint, Message: t.record.Message, MaxSize: r.cfg.Scratch,
	}
}

// seal is [output.Log.Seal].
func (r *Runner) seal(t *task, log *output.Log) (output.Defect, error) {
	return log.Seal(output.Ending{
		Files: r.files(t), Exited: t.folder.text(exitFile) != "", Settled: t.settled(), CheckScratch: func() error { return r.checkScratch(t) },
	})
}

// upload copies a finished log, and the named files, to the store.
func (r *Runner) upload(ctx context.Context, t *task) error {
	if r.cfg.Store == nil || exists(t.folder.path(storedFile)) {
		return nil
	}
	if err := r.logs.CheckWhole(t.record.ID); err != nil {
		return err
	}
	err := persist(ctx, func(ctx context.Context) error {
		return r.logs.Upload(ctx, r.cfg.Store, t.record.ID, t.record.Pool, r.files(t))
	})
	if err != nil {
		return errors.New(culprit(err) + err.Error())
	}
	_ = os.WriteFile(t.folder.path(storedFile), nil, 0o600) // Without it, this is done again.
	return nil
}

// withDefect fails a container that exited with 0, but left its named outputs wrong. Any other end says more. The exit code is not
// left at 0, for a client that looks at nothing else.
func withDefect(end container.End, d output.Defect) container.End {
	if succeeded(end) && d.Cause != 0 {
		end.Reason, end.Cause, end.ExitCode, end.Detail = container.BadOutput, d.Cause, killedCode, container.Clip(d.Detail)
	}
	return end
}

// withMessage returns an end that says if the container left a message. A reclaim waits for no disk, and so has none.
func (r *Runner) withMessage(t *task, end container.End) container.End {
	if !t.record.Message || !isResult(end) {
		return end
	}
	if left, inTime := new(offload.Call[bool]).Try(messageWithin, r.files(t).HasMessage); inTime && !left {
		return end
	}
	end.LeftMessage = true
	end.Detail = strings.ToValidUTF8(end.Detail[:min(len(end.Detail), container.MaxDetail-len(container.MessageLeft))], "") + container.MessageLeft
	return end
}

// errNoExit is why nothing was kept of a container that did not end by itself.
var errNoExit = errors.New("its output was not kept")

// keepOutput holds back the end of a container that exits by itself until its output is on the disk and in the store, so
// that no task succeeds whose result is lost. It returns nil only then. Meanwhile the container stays Live, so a kill cuts
// this short.
func (r *Runner) keepOutput(t *task, waiter *proc.Process, seal func() error) error {
	done := make(chan error, 1) // A disk or a store that hangs must not hold up a kill.
	go func() {
		if waiter != nil {
			waiter.Wait()
		}
		if t.settled() || t.doomed.Err() != nil || t.folder.evidence().end().Reason != container.Exited {
			done <- errNoExit
			return
		}
		t.liftDeadline()
		done <- inOrder(seal, func() error { return r.upload(t.doomed, t) })
	}()
	select {
	case err := <-done:
		return err
	case <-t.doomed.Done():
		return t.doomed.Err()
	}
}

// liftDeadline is for a command that has exited. The time that its node takes to keep its output is not its own.
func (t *task) liftDeadline() {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.state.Deadline = 0
}

// unkept is the end of a container that exited, but whose output could not be kept. It is never an exit.
func (t *task) unkept(err error) container.End {
	end := container.End{Reason: container.NodeFault, Detail: err.Error()}
	switch why := t.snapshot().End; {
	case why.Reason == container.NodeFault:
		end = why
	case t.doomed.Err() != nil:
		end.Detail = "it had exited, but its output was not yet kept; " + why.Detail
		if why.Reason != container.PastDeadline { // It met that, so it is run again.
			end.Reason = why.Reason
		}
	}
	end.ExitCode, end.Detail = killedCode, container.Clip(end.Detail)
	return end
}
