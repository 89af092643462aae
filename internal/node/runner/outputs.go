//go:build linux

package runner

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/proc"
)

func (s *logStore) filePath(id container.ID, name string) string {
	sum := sha256.Sum256([]byte(name))
	return filepath.Join(s.folder(id), "file-"+hex.EncodeToString(sum[:16]))
}

// unkeepableError is a named output that the command left in a form which no node could keep.
type unkeepableError struct{ error }

// collect puts the named files beside the log. It passes over one only if the command would not have found it either.
func (r *Runner) collect(t *task) error {
	if len(t.record.Outputs) == 0 {
		return nil
	}
	left, err := openRemains(r.cfg.scratch(t.record.ID), t.record.Checkpoint)
	if err := cmp.Or(err, r.logs.makeFolder(t.record.ID)); err != nil {
		return err
	}
	succeeded := t.folder.evidence().end() == container.End{Reason: container.Exited}
	for _, name := range slices.Sorted(maps.Keys(t.record.Outputs)) {
		err := keepFile(left, t.record.Outputs[name], r.logs.filePath(t.record.ID, name), r.cfg.Scratch)
		if _, unkeepable := errors.AsType[unkeepableError](err); err != nil && (succeeded || !unkeepable) { // Another end says more.
			return fmt.Errorf("keeping the output %s: %w", name, err)
		}
	}
	return nil
}

func keepFile(left *remains, inScratch, as string, limit grant.Bytes) error {
	path, err := left.find(inScratch)
	var info fs.FileInfo
	if err == nil {
		info, err = os.Lstat(path)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, unix.ENOTDIR):
		return nil
	case errors.Is(err, errOutside), errors.Is(err, unix.ELOOP), errors.Is(err, unix.ENAMETOOLONG):
		return unkeepableError{cmp.Or(errors.Unwrap(err), err)}
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return unkeepableError{errors.New("it is not a regular file")}
	case info.Size() > int64(limit): // Holes hid its length from the bound on scratch space.
		return unkeepableError{errors.New("it is longer than the scratch space that the node allows")}
	}
	switch err := os.Link(path, as); {
	case errors.Is(err, unix.EXDEV), errors.Is(err, unix.EMLINK): // Scratch space, or the image, has a disk of its own.
		return copyFile(path, as)
	case errors.Is(err, fs.ErrExist):
		return nil
	default:
		return err
	}
}

func copyFile(path, as string) error {
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	to, err := os.Create(as + ".new")
	if err != nil {
		return err
	}
	_, err = io.Copy(to, from)
	if err := cmp.Or(err, to.Close()); err != nil {
		return err
	}
	return os.Rename(to.Name(), as)
}

// syncOutput writes an exit's output through to the disk. A loss of power would otherwise leave the only copy empty, and a write
// that failed later would leave zeros for the store, with nothing to show for either.
func (r *Runner) syncOutput(t *task) error {
	if t.folder.text(exitFile) == "" {
		return nil
	}
	return filepath.WalkDir(r.logs.folder(t.record.ID), func(path string, _ fs.DirEntry, err error) error {
		if err != nil {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return err
		}
		return cmp.Or(f.Sync(), f.Close())
	})
}

// upload copies a finished log, and the named files, to the store.
func (r *Runner) upload(ctx context.Context, t *task) error {
	if r.cfg.Store == nil || exists(t.folder.path(storedFile)) {
		return nil
	}
	if err := r.logs.checkWhole(t.record.ID); err != nil {
		return err
	}
	err := persist(ctx, func(ctx context.Context) error {
		outputs := []container.Output{{}, {Stderr: true}}
		if t.record.Message {
			outputs = append(outputs, container.Output{File: container.MessagePath})
		}
		for _, name := range slices.Sorted(maps.Keys(t.record.Outputs)) {
			outputs = append(outputs, container.Output{File: name})
		}
		parts, release, err := r.logs.parts(t.record.ID, outputs)
		defer release()
		if err != nil {
			return store.OwnDiskError{Err: err}
		}
		return r.cfg.Store.PutOutput(ctx, t.record.ID, t.record.Pool, parts)
	})
	if err != nil {
		return errors.New(culprit(err) + err.Error())
	}
	_ = os.WriteFile(t.folder.path(storedFile), nil, 0o600) // Without it, this is done again.
	return nil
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
	_, unkeepable := errors.AsType[unkeepableError](err)
	switch why := t.snapshot().End; {
	case unkeepable:
		end.Reason, end.Cause = container.BadOutput, container.CauseUnkeepableOutput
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
