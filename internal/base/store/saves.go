package store

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strconv"
	"strings"

	"sublet.example/sublet/container"
)

// kind is the end of the name of one of an attempt's objects.
type kind string

const (
	// kindPending is there from an attempt's restore until its save is over. Its content changes while the save is under way.
	kindPending kind = "pending"
	kindArchive kind = "tar"
	// kindNone says that the attempt has ended, and has no archive of its own.
	kindNone kind = "none"
	// kindImported is a copy of the archive that an earlier release left. See legacy.go.
	kindImported kind = "imported"
)

// Generation orders the attempts of one key. Each is higher than all that the store had when its attempt began.
type Generation uint64

// object is one name in a key's folder: GENERATION.ID.KIND. A folder's drafts are there too, with a dot in front and no known kind.
type object struct {
	name       string // In the bucket.
	generation Generation
	id         container.ID
	kind       kind
}

const checkpointsDir, savesSuffix = "v1/checkpoints", ".saves"

func savesDir(key string) string { return path.Join(checkpointsDir, key+savesSuffix) }

func (a Attempt) object(k kind) string {
	return path.Join(savesDir(a.Key), fmt.Sprintf("%d.%s.%s", a.Generation, a.ID, k))
}

// saves is what the store has of one key, from the lowest generation up.
type saves []object

func (s *Store) listKey(ctx context.Context, key string) (saves, error) {
	names, err := s.bucket.List(ctx, savesDir(key))
	all := make(saves, len(names))
	for i, name := range names {
		number, rest, _ := strings.Cut(strings.TrimPrefix(name, "."), ".")
		generation, _ := strconv.ParseUint(number, 10, 63) // What has none is nobody's, and goes with the oldest.
		ext := path.Ext(rest)
		all[i] = object{path.Join(savesDir(key), name), Generation(generation), container.ID(strings.TrimSuffix(rest, ext)), kind(strings.TrimPrefix(ext, "."))}
	}
	slices.SortFunc(all, func(a, b object) int {
		return cmp.Or(cmp.Compare(a.generation, b.generation), strings.Compare(a.name, b.name))
	})
	return all, err
}

// CheckpointKeys returns the keys, of any pool, of which the store may have an attempt's object.
func (s *Store) CheckpointKeys(ctx context.Context) (keys []string, _ error) {
	names, err := s.bucket.List(ctx, checkpointsDir)
	for _, name := range names {
		if key, is := strings.CutSuffix(name, savesSuffix); is {
			keys = append(keys, key)
		}
	}
	return keys, err
}

// newest returns the zero object if there is none of the kind.
func (all saves) newest(k kind) object {
	for _, o := range slices.Backward(all) {
		if o.kind == k {
			return o
		}
	}
	return object{}
}

// settled reports whether an attempt's save is over.
func (all saves) settled(id container.ID) bool {
	return slices.ContainsFunc(all, func(o object) bool { return o.id == id && (o.kind == kindArchive || o.kind == kindNone) })
}

// pending returns the pending objects of the attempts that may yet save something newer than the newest archive.
func (all saves) pending() (names []string) {
	saved := all.newest(kindArchive).generation
	for _, o := range all {
		if o.kind == kindPending && o.generation > saved && !all.settled(o.id) {
			names = append(names, o.name)
		}
	}
	return names
}

// before returns the names of the generations under one.
func (all saves) before(g Generation) (names []string) {
	for _, o := range all {
		if o.generation < g {
			names = append(names, o.name)
		}
	}
	return names
}

// deleteAll goes in order, and stops at the first failure.
func (s *Store) deleteAll(ctx context.Context, names ...string) error {
	for _, name := range names {
		if err := s.bucket.Delete(ctx, name); err != nil {
			return err
		}
	}
	return nil
}
