//go:build linux

package exec

import (
	"cmp"
	"context"
	"os"
	"time"

	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/output"
)

// messageWithin is how long a disk that hangs may hold up an end.
const messageWithin = 2 * time.Second

func (t *task) pipes() output.Pipes { return output.Pipes(t.Folder) }

func (d *Driver) attach(t *task, log *output.Log) error {
	return log.Attach(t.pipes(), t.record.Log, cmp.Or(t.record.StreamLimit, d.cfg.Scratch), t.Kill)
}

func (d *Driver) files(t *task) output.Files {
	files := output.Files{
		Scratch: d.disk.Path(t.ID), Named: t.record.Outputs, Pack: t.record.PackOutputs,
		Checkpoint: t.record.Checkpoint, Message: t.record.Message, MaxSize: d.cfg.Scratch,
		Mounts: t.record.Mounts,
	}
	if d.disk.OnVolume(t.ID) {
		files.Spare = d.disk.Spare
	}
	return files
}

// seal is [output.Log.Seal].
func (d *Driver) seal(t *task, log *output.Log) (output.Defect, error) {
	_, exited := t.status().ExitedAt()
	byItself := t.exited()
	return log.Seal(output.Ending{
		Files: d.files(t), Exited: exited, Settled: t.settled(), CheckScratch: func() error { return d.disk.Check(t.ID, t.space(), byItself) },
	})
}

// upload copies a finished log, and the named files, to the store.
func (d *Driver) upload(ctx context.Context, t *task) error {
	if d.cfg.Store == nil || t.Folder.Has(storedFile) {
		return nil
	}
	if err := d.logs.CheckWhole(t.ID); err != nil {
		return err
	}
	err := output.Persist(ctx, func(ctx context.Context) error {
		return d.logs.Upload(ctx, d.cfg.Store, t.ID, t.record.Pool, d.files(t))
	})
	if err != nil {
		return output.CopyFailed(err)
	}
	_ = os.WriteFile(t.Folder.Path(storedFile), nil, 0o600) // Without it, this is done again.
	return nil
}

// leftMessage reports whether a task may have written a message.
func (d *Driver) leftMessage(t *task) bool {
	if !t.record.Message {
		return false
	}
	left, inTime := new(offload.Call[bool]).Try(messageWithin, d.files(t).HasMessage)
	return left || !inTime
}
