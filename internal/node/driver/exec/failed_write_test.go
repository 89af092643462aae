//go:build linux

package exec

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/internal/node/scratch/scratchtest"
)

// duringSave is a store in whose every save something happens.
type duringSave struct {
	fullStore
	happen func(sound func() error)
}

func (s duringSave) SaveCheckpoint(_ context.Context, _ store.Attempt, _ string, _ grant.Bytes, sound func() error) error {
	s.happen(sound)
	return nil
}

func TestASaveIsToldOfAWriteThatFailsOnItsWay(t *testing.T) {
	d, task := exitedTask(t)
	failWrites := scratchtest.ThinDisk(t, d.disk.Path(""))
	dir := d.disk.Path(task.ID)
	err := errors.Join(d.makeScratch(task), os.Mkdir(filepath.Join(dir, scratch.CheckpointDir), 0o700), os.WriteFile(filepath.Join(dir, scratch.ExitedFile), nil, 0o600))
	var before, after error
	task.record.Checkpoint, d.cfg.Store = "/tmp/saved", duringSave{happen: func(sound func() error) {
		before = sound()
		failWrites()
		after = sound()
	}}
	err = errors.Join(err, d.saveCheckpoint(task, container.End{Reason: container.Drained, Usage: container.Usage{Started: 1}}, func() {}), before)
	if err != nil || !errors.Is(after, scratch.ErrWriteFailed) {
		t.Errorf("it gave %v, and after the failure %v", err, after)
	}
}
