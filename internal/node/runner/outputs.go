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
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// Store is where output and checkpoints outlive the node. Package store says what each method does.
type Store interface {
	Check(ctx context.Context) error
	PutOutput(ctx context.Context, id container.ID, parts []link.LogPart) error
	RestoreCheckpoint(ctx context.Context, key, dir string, uid, gid int) error
	SaveCheckpoint(ctx context.Context, key, dir string, limit grant.Bytes) error
	ReleaseCheckpoint(ctx context.Context, key string) error
	DiscardCheckpoint(ctx context.Context, key string) error
}

const (
	// storePatience is how long the store may fail before the node gives up on it.
	storePatience = time.Minute
	// transferWithin bounds one try. It leaves room for the largest that scratch space allows by default.
	transferWithin = 30 * time.Minute
	storePrefix    = "the store failed: "
)

// persist tries a call to the store until it works, its patience runs out, or ctx ends.
func persist(ctx context.Context, call func(context.Context) error) error {
	for pause, began := 100*time.Millisecond, time.Now(); ; pause = min(2*pause, 5*time.Second) {
		try, cancel := context.WithTimeout(ctx, transferWithin)
		err := call(try)
		cancel()
		if err == nil || time.Since(began) > storePatience || mono.Sleep(ctx, pause) != nil {
			return err
		}
	}
}

// inScratch returns where in scratch space a container's file is.
func (p *plan) inScratch(path string) (string, error) {
	path = p.absolute(path)
	for _, place := range [][2]string{{p.Checkpoint, checkpointDir}, {"/tmp", tmpDir}, {"/var/tmp", tmpDir}} {
		if rest, ok := strings.CutPrefix(path, place[0]+"/"); ok && place[0] != "" {
			return filepath.Join(place[1], rest), nil
		}
	}
	if len(p.Layers) == 0 {
		return "", fmt.Errorf("outputs: %s is not beneath /tmp, where a command with no image writes", path)
	}
	return filepath.Join(upperDir, path), nil
}

func (s *logStore) filePath(id container.ID, name string) string {
	sum := sha256.Sum256([]byte(name))
	return filepath.Join(s.folder(id), "file-"+hex.EncodeToString(sum[:16]))
}

// errTooLong is a file whose holes hide its length from the bound on scratch space.
var errTooLong = errors.New("it is longer than the scratch space that the node allows")

// collect puts the named files beside the log. No link that the container made leads out of its scratch space.
func (r *Runner) collect(t *task) error {
	if len(t.record.Outputs) == 0 {
		return nil
	}
	scratch, err := os.OpenRoot(r.cfg.scratch(t.record.ID))
	if err != nil {
		return err
	}
	defer scratch.Close()
	if err := r.logs.makeFolder(t.record.ID); err != nil {
		return err
	}
	for name, path := range t.record.Outputs {
		f, err := scratch.OpenFile(path, os.O_RDONLY|unix.O_NONBLOCK, 0)
		if blamed := blame(err); blamed != err { //nolint:errorlint // Whether blame has changed it.
			return err
		} else if err != nil {
			continue // It was not written.
		}
		if err := cmp.Or(keepFile(f, r.logs.filePath(t.record.ID, name), r.cfg.Scratch), f.Close()); err != nil {
			return fmt.Errorf("keeping the output %s: %w", name, err)
		}
	}
	return nil
}

func keepFile(f *os.File, as string, limit grant.Bytes) error {
	info, err := f.Stat()
	switch {
	case err != nil || !info.Mode().IsRegular():
		return err
	case info.Size() > int64(limit):
		return errTooLong
	}
	err = unix.Linkat(unix.AT_FDCWD, fmt.Sprint("/proc/self/fd/", f.Fd()), unix.AT_FDCWD, as, unix.AT_SYMLINK_FOLLOW)
	if errors.Is(err, unix.EXDEV) { // Scratch space has a disk of its own.
		copied, err := os.Create(as + ".new")
		if err != nil {
			return err
		}
		_, err = io.Copy(copied, f)
		if err := cmp.Or(err, copied.Close()); err != nil {
			return err
		}
		return os.Rename(copied.Name(), as)
	} else if errors.Is(err, unix.EEXIST) {
		return nil
	}
	return os.NewSyscallError("link", err)
}

// syncOutput writes the only copy of an exit's output through to the disk. A loss of power would otherwise leave its files
// empty, with nothing to show that they were not.
func (r *Runner) syncOutput(t *task) error {
	if r.cfg.Store != nil || t.folder.text(exitFile) == "" {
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
		for _, name := range slices.Sorted(maps.Keys(t.record.Outputs)) {
			outputs = append(outputs, container.Output{File: name})
		}
		parts, release, err := r.logs.parts(t.record.ID, outputs)
		defer release()
		if err != nil {
			return err
		}
		return r.cfg.Store.PutOutput(ctx, t.record.ID, parts)
	})
	if err != nil {
		return errors.New(storePrefix + err.Error())
	}
	_ = os.WriteFile(t.folder.path(storedFile), nil, 0o600) // Without it, this is done again.
	return nil
}

// keepOutput holds back the end of a container that exits by itself until its output is on the disk and in the store, so
// that no task succeeds whose result is lost. Meanwhile the container stays Live, so a kill cuts this short.
func (r *Runner) keepOutput(t *task, waiter *Process, seal func() error) error {
	done := make(chan error, 1) // A disk or a store that hangs must not hold up a kill.
	go func() {
		if waiter != nil {
			waiter.Wait()
		}
		if t.settled() || t.doomed.Err() != nil || t.folder.evidence().end().Reason != container.Exited {
			done <- t.doomed.Err()
			return
		}
		done <- inOrder(seal, func() error { return r.upload(t.doomed, t) })
	}()
	select {
	case err := <-done:
		return err
	case <-t.doomed.Done():
		return t.doomed.Err()
	}
}

// unkept is the end of a container that exited, but whose output could not be kept.
func (r *Runner) unkept(t *task, exited container.End, err error) container.End {
	end := container.End{Reason: container.NodeFault, Detail: err.Error()}
	switch why := t.snapshot().End; {
	case errors.Is(err, errTooLong):
		end.Reason = container.OverDisk
	case why.Reason == container.NodeFault:
		end = why
	case errors.Is(err, context.Canceled) && r.cfg.Store == nil: // Its output will be on the disk in a moment.
		return exited
	case t.doomed.Err() != nil && !why.Reason.Disrupted(): // It would not be run again, so its own end is the best there is.
		return exited
	case t.doomed.Err() != nil:
		end = container.End{Reason: why.Reason, Detail: "it had exited, but its output was not yet in the store; " + why.Detail}
	}
	end.ExitCode, end.Detail = killedCode, container.Clip(end.Detail)
	return end
}

// restoreCheckpoint fills the checkpoint folder.
func (r *Runner) restoreCheckpoint(t *task, p *plan) error {
	if r.cfg.Store == nil {
		return errors.New("checkpoint: the node's agent has no --store")
	}
	dir := filepath.Join(p.Scratch, checkpointDir)
	restored := make(chan error, 1) // A store that hangs must not hold up a kill.
	go func() {
		restored <- persist(t.doomed, func(ctx context.Context) error {
			if err := cmp.Or(os.RemoveAll(dir), os.MkdirAll(dir, 0o755), os.Chown(dir, p.UID, p.GID)); err != nil {
				return err
			}
			return r.cfg.Store.RestoreCheckpoint(ctx, t.record.CheckpointKey, dir, p.UID, p.GID)
		})
	}()
	select {
	case err := <-restored:
		if err != nil {
			return NodeFault(fmt.Errorf("restoring its checkpoint: %w", err))
		}
		t.record.Checkpoint = p.Checkpoint
		return nil
	case <-t.doomed.Done():
		return t.doomed.Err()
	}
}

// saveCheckpoint comes after the end is shown, so it delays no reclaim.
func (r *Runner) saveCheckpoint(t *task, end container.End) error {
	dir, key := filepath.Join(r.cfg.scratch(t.record.ID), checkpointDir), t.record.CheckpointKey
	if _, err := os.Stat(dir); err != nil || t.record.Checkpoint == "" || r.cfg.Store == nil {
		return nil //nolint:nilerr // It was never whole, or an earlier agent has saved it.
	}
	err := persist(context.Background(), func(ctx context.Context) error {
		switch {
		case end.Reason == container.Exited && end.ExitCode == 0:
			return r.cfg.Store.DiscardCheckpoint(ctx, key)
		case end.Reason == container.OverDisk || end.Usage.Started == 0 || r.checkScratch(t) != nil:
			return r.cfg.Store.ReleaseCheckpoint(ctx, key)
		}
		return r.cfg.Store.SaveCheckpoint(ctx, key, dir, r.cfg.Scratch)
	})
	// An agent that died while it removed the folder would leave a part of it for the next to save.
	return errors.Join(err, os.Rename(dir, dir+".saved"))
}
