package store

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"sync/atomic"
	"time"

	"sublet.example/sublet/internal/base/offload"
)

// A mount that has failed leaves an empty folder, which can be written like any other. So what an agent writes counts
// as stored only if the store has the id that its broker, which will read it, finds in its own.
const idName = "v1/id"

// ID returns the text that tells this store from any other. It is empty until an agent has used the store.
func (s *Store) ID(ctx context.Context) (string, error) {
	id, err := s.getBytes(ctx, idName, 0, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return string(id), err
}

// Expect takes the ID that a broker has found. An empty one, as from a broker that has just started, replaces no other.
func (s *Store) Expect(id string) (changed bool) {
	last := s.expected.Load()
	if changed = last == nil || id != "" && id != *last; changed {
		s.expected.Store(&id)
	}
	return changed
}

// mount tells a folder whose id was removed, as by a rule that expires old files, from the one beneath a failed mount.
type mount struct {
	folder string
	proven atomic.Pointer[fs.FileInfo] // The folder in which the brokers' id was last found.
}

// look returns nil if the folder does not answer.
func (m *mount) look() fs.FileInfo {
	info, _ := new(offload.Call[fs.FileInfo]).Try(time.Second, func() fs.FileInfo {
		info, _ := os.Stat(m.folder)
		return info
	})
	return info
}

// readID fails if the id has gone with a mount. A new one there would pass for the store's with a broker whose mount has failed too.
func (s *Store) readID(ctx context.Context) (string, error) {
	want := s.expected.Load()
	if s.mount == nil || want == nil || *want == "" {
		return s.ID(ctx)
	}
	before := s.mount.look()
	id, err := s.ID(ctx)
	if err != nil {
		return "", err
	}
	steady, proven := os.SameFile(before, s.mount.look()), s.mount.proven.Load()
	if steady && id == *want {
		s.mount.proven.Store(&before)
	}
	if id == "" && (!steady || proven == nil || !os.SameFile(before, *proven)) {
		return "", fmt.Errorf("%s is gone from it; has a mount failed? If this is a new store, restart this agent", idName)
	}
	return id, nil
}

// verify gives the store an ID if it has none, and fails if the brokers have found another.
func (s *Store) verify(ctx context.Context) error {
	id, err := s.readID(ctx)
	if err == nil && id == "" {
		id = rand.Text()
		err = s.putBytes(ctx, idName, []byte(id))
	}
	switch want := s.expected.Load(); {
	case err != nil || want == nil || *want == id:
		return err
	case *want == "":
		return fmt.Errorf("its broker has yet to find %s there. In a new store that takes a second; if it lasts, a mount has failed", idName)
	default:
		return fmt.Errorf("its broker does not find there what this node does (%s is %q here, and %q there); has a mount failed?", idName, id, *want)
	}
}

// Check reports whether this is the cluster's store, and allows every kind of call that a container needs.
func (s *Store) Check(ctx context.Context) error {
	const missing = "v1/never-written"
	if err := s.putBytes(ctx, "v1/check", []byte("ok\n")); err != nil {
		return err
	}
	if _, err := s.getBytes(ctx, missing, 0, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading an object that is not there, for which S3 needs s3:ListBucket: %w", err)
	}
	if err := s.bucket.Delete(ctx, missing); err != nil {
		return fmt.Errorf("deleting an object: %w", err)
	}
	return s.verify(ctx)
}
