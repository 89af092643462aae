package server

import (
	"errors"
	"math"
	"os"
	"path/filepath"

	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/batch/queue/store"
)

// A replica is its log's [raftlog.Database], so that a folder from before a restore, or from before the queue grew, is set aside whole.

func (r *replica) Origin() string { return r.head.Load().GetQueue() }

func (r *replica) Holds(term uint64, data []byte) (bool, error) {
	e, err := store.UnpackAfter(data, math.MaxUint64)
	return e.GetTerm() == term && e.GetChange() != nil && e.GetSequence() <= r.head.Load().GetSequence(), err
}

func (r *replica) MoveTo(aside string) error {
	r.applying.Lock()
	defer r.applying.Unlock()
	o := r.options
	dir := o.path(databaseFolder)
	if err := errors.Join(r.swap(nil), os.Rename(dir, filepath.Join(aside, databaseFolder)), durable.Sync(aside), durable.Sync(o.Dir)); err != nil {
		return err
	}
	s, err := o.openStore()
	if err != nil {
		return err
	}
	return errors.Join(o.noteCopied(s.Head()), r.swap(s))
}
