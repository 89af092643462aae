package store

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"time"

	"sublet.example/sublet/internal/base/offload"
)

// Follower is a broker's watch on the store's id. The ledger keeps the id of a folder, since a broker that starts while its mount
// has failed would otherwise take the mount point for a new store. It is not safe for concurrent use.
type Follower struct {
	store   *Store
	foundIn map[string]fs.FileInfo // By id.
}

// Follow returns a Follower that has yet to look.
func (s *Store) Follow() *Follower { return &Follower{store: s, foundIn: map[string]fs.FileInfo{}} }

// Folder returns the store's path, or nothing if it is in S3, which never reads as empty for a fault.
func (s *Store) Folder() string { return s.folder }

// Look takes the id that the ledger has for the store, if any, and returns the one that it should have. That is another only if
// the ledger's was once found in the very folder that now lacks it, as after a rule that expires old files. It is empty
// while the store waits for an agent to give it one.
func (f *Follower) Look(ctx context.Context, kept string) (string, error) {
	if f.store.folder == "" {
		return f.store.ID(ctx)
	}
	before := f.stat()
	id, err := f.store.ID(ctx)
	if err != nil {
		return "", err
	}
	if !os.SameFile(before, f.stat()) {
		return "", fmt.Errorf("%s does not answer, or its mount has just changed", f.store.folder)
	}
	if kept != "" && id != kept && !os.SameFile(before, f.foundIn[kept]) {
		return "", errAnotherStore(id, kept)
	}
	f.foundIn[id] = before
	return id, nil
}

// stat returns nil if the folder does not answer.
func (f *Follower) stat() fs.FileInfo {
	info, _ := new(offload.Call[fs.FileInfo]).Try(time.Second, func() fs.FileInfo {
		info, _ := os.Stat(f.store.folder)
		return info
	})
	return info
}
