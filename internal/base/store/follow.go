package store

import (
	"context"
	"fmt"
	"io/fs"
	"os"
	"time"

	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/link"
)

// Follower is a broker's watch on the store's id. The ledger keeps the id of a folder, since a broker that starts while its mount
// has failed would otherwise take the mount point for a new store. It is not safe for concurrent use.
type Follower struct {
	store   *Store
	foundIn map[string]fs.FileInfo // By id.
	osStat  func(string) (fs.FileInfo, error)
	asking  offload.Call[fs.FileInfo]
}

// Follow returns a Follower that has yet to look.
func (s *Store) Follow() *Follower {
	return &Follower{store: s, foundIn: map[string]fs.FileInfo{}, osStat: os.Stat}
}

// Folder returns the store's path, or nothing if it is in S3, which never reads as empty for a fault.
func (s *Store) Folder() string { return s.folder }

// Look takes the id that the ledger has for the store, if any, and returns what to tell agents. A folder that lacks that id is
// the store only if the id was once found in that very folder, as before a rule that expires old files.
func (f *Follower) Look(ctx context.Context, kept string) (none link.StoreSeen, _ error) {
	if f.store.folder == "" {
		id, err := f.store.ID(ctx)
		return link.StoreSeen{ID: id}, err
	}
	before := f.stat()
	id, err := f.store.ID(ctx)
	switch {
	case err != nil:
		return none, err
	case !os.SameFile(before, f.stat()):
		return none, fmt.Errorf("%s does not answer, or its mount has just changed", f.store.folder)
	case kept == "" || id == kept:
		f.foundIn[id] = before
		return link.StoreSeen{ID: id}, nil
	case !os.SameFile(before, f.foundIn[kept]):
		return none, f.store.errAnotherStore(id, kept)
	case id == "":
		return none, nil
	}
	return link.StoreSeen{ID: kept, StandIn: id}, nil
}

// stat returns nil if the folder does not answer.
func (f *Follower) stat() fs.FileInfo {
	if f.asking.Outstanding() {
		if _, done := f.asking.Try(0, nil); !done { // A late answer is dropped: it may be of another mount.
			return nil
		}
	}
	info, _ := f.asking.Try(time.Second, func() fs.FileInfo {
		info, _ := f.osStat(f.store.folder)
		return info
	})
	return info
}
