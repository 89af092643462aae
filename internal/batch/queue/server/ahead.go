package server

import (
	"errors"
	"fmt"
	"os"
	"strconv"

	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/batch/queue/store"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// A database is ahead of its log from when it is copied from a peer until the log catches up. A backup that is taken
// then is sound, and the emptied replicas copy it in turn. A database that is ahead for another reason is not this log's.

// noteCopied records how far a database came without this folder's log.
func (o *Options) noteCopied(head *pb.Head) error {
	scratch := o.path(copiedFile + scratchSuffix)
	if err := errors.Join(os.WriteFile(scratch, strconv.AppendUint(nil, head.GetSequence(), 10), 0o600), durable.Sync(scratch)); err != nil {
		return err
	}
	return errors.Join(os.Rename(scratch, o.path(copiedFile)), durable.Sync(o.Dir))
}

// checkLog is for a leader that has applied all of its log.
func (r *replica) checkLog() error {
	r.applying.Lock()
	defer r.applying.Unlock()
	o, last := r.options, r.head.Load().GetSequence()
	if last <= r.logged || o.alone() {
		return nil
	}
	copied, err := os.ReadFile(o.path(copiedFile))
	if err != nil || r.copies && string(copied) == strconv.FormatUint(last, 10) {
		return err
	}
	// As a follower it would skip the next leader's changes, and so it must not start again.
	return errors.Join(o.mismatched(), os.WriteFile(o.path(mismatchedFile), nil, 0o600), durable.Sync(o.Dir))
}

func (o *Options) mismatched() error {
	return fmt.Errorf("%w: %s: its database is ahead of its log, as when a backup is copied over a used folder. If the other two serve the queue, "+
		"empty this folder. Otherwise stop all three, empty their folders, and then put the backup in this one", store.ErrDamaged, o.Dir)
}
