package server

import (
	"errors"
	"fmt"
	"time"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/mono"
)

// reclaimEvery is the least time between two tries to win back disk.
const reclaimEvery = 5 * time.Second

// checkDisk returns ErrFull while the disk lacks the room that the log and the database need to work off the tasks that they have.
func (o *Options) checkDisk(space func(string) (free, size grant.Bytes, err error), adding grant.Bytes) error {
	free, size, err := space(o.Dir)
	if reserve := min(grant.GiB, size/4); err == nil && free < reserve+2*adding {
		return fmt.Errorf("%w: the scheduler's disk has %v free, and keeps %v in reserve", queue.ErrFull, free, reserve)
	}
	return err
}

// checkDisk refuses new tasks for want of disk, and then has some won back.
func (t *term) checkDisk(adding grant.Bytes) error {
	err := t.options.checkDisk(t.diskSpace, adding)
	if errors.Is(err, queue.ErrFull) {
		signal(t.cramped)
	}
	return err
}

// keepReclaiming frees the disk that deleted specs take. Otherwise only new writes would, and those are being refused.
func (t *term) keepReclaiming() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.cramped:
		}
		var live grant.Bytes
		t.client.Do(func(mono.Time, *session.Core) { live = t.core.Counts().SpecBytes })
		free, _, err := t.diskSpace(t.options.Dir)
		if err == nil {
			err = t.replica.read(func(s *store.Store) error { return s.Reclaim(t.ctx, live, free) })
		}
		if err != nil && t.ctx.Err() == nil {
			t.options.Logger.Warn("can't win back the disk that deleted specs take", "cause", err)
		}
		_ = mono.Sleep(t.ctx, reclaimEvery) // The loop checks.
	}
}
