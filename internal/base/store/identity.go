package store

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"sublet.example/sublet/internal/link"
)

// A mount that has failed leaves an empty folder, which can be written like any other. So what an agent writes counts
// as stored only if the store has the id that its broker, which will read it, names.
const (
	idName = "v1/id"
	maxID  = 64 // It keeps a damaged store from filling links.

)

// ID returns the text that tells this store from any other. It is empty until an agent has used the store.
func (s *Store) ID(ctx context.Context) (string, error) {
	id, err := s.getBytes(ctx, idName, 0, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return "", nil
	}
	return strings.TrimSpace(string(id[:min(len(id), maxID)])), err // An operator may have typed it.
}

// Expect takes what a broker says of the store. An empty ID, as from a broker that has just started, replaces no other.
func (s *Store) Expect(seen link.StoreSeen) {
	if seen.ID != "" || s.expected.Load() == nil {
		s.expected.Store(&seen)
	}
}

func (s *Store) errAnotherStore(found, want string) error {
	if s.folder == "" {
		return fmt.Errorf("%s is %q there, and the cluster's store has %q; is --store the same as the brokers'?", idName, found, want)
	}
	return fmt.Errorf("%s is %q there, and the cluster's store has %q; has a mount failed? A folder that really replaces that store needs its id in that file", idName, found, want)
}

// verify gives the store an ID if it has none, which is only a stand-in if it once had another. It fails if the brokers have named another.
func (s *Store) verify(ctx context.Context) error {
	id, err := s.ID(ctx)
	if err == nil && id == "" {
		id, err = s.makeID(ctx)
	}
	switch want := s.expected.Load(); {
	case err != nil || want == nil || want.ID == id:
		return err
	case want.StandIn == id:
		if id, err = s.replaceID(ctx, id, want.ID); err != nil || id == want.ID {
			return err
		}
		return s.errAnotherStore(id, want.ID)
	case want.ID == "":
		return fmt.Errorf("its broker has yet to find %s there. In a new store that takes a second; if it lasts, a mount has failed", idName)
	default:
		return s.errAnotherStore(id, want.ID)
	}
}

// makeID lets one caller at a time look again, and write. Otherwise each that came during a slow first write would replace the last one's id.
func (s *Store) makeID(ctx context.Context) (string, error) {
	if err := s.makingID.Acquire(ctx, 1); err != nil {
		return "", err
	}
	defer s.makingID.Release(1)
	if id, err := s.ID(ctx); err != nil || id != "" {
		return id, err
	}
	return s.replaceID(ctx, "", rand.Text())
}

var errIDChanged = errors.New("the store's id has changed")

// replaceID returns the id that the store has afterwards. It looks again once the draft is made, since another volume may have been
// mounted since old was read. A draft can't be renamed onto one that is mounted later still.
func (s *Store) replaceID(ctx context.Context, old, id string) (string, error) {
	err := s.bucket.Put(ctx, idName, io.MultiReader(strings.NewReader(id), whileID{ctx, s, old}), int64(len(id)))
	if errors.Is(err, errIDChanged) {
		return s.ID(ctx)
	}
	return id, err
}

// whileID is an empty reader, which fails unless the store has that id.
type whileID struct {
	ctx   context.Context
	store *Store
	id    string
}

func (w whileID) Read([]byte) (int, error) {
	if id, err := w.store.ID(w.ctx); err != nil || id != w.id {
		return 0, cmp.Or(err, errIDChanged)
	}
	return 0, io.EOF
}

// tryWriting uses a name of this process's own, since Google allows one write a second to a name.
func (s *Store) tryWriting(ctx context.Context) error {
	if err := s.putBytes(ctx, s.trialName, []byte("ok\n")); err != nil {
		return err
	}
	if err := s.bucket.Delete(ctx, s.trialName); err != nil {
		return fmt.Errorf("deleting an object: %w", err)
	}
	return nil
}

// Check reports whether this is the cluster's store, and allows every kind of call that a container needs.
func (s *Store) Check(ctx context.Context) error {
	if err := s.tryWriting(ctx); err != nil {
		return err
	}
	if _, err := s.listKey(ctx, "never-written"); err != nil {
		return fmt.Errorf("listing objects, for which S3 needs s3:ListBucket: %w", err)
	}
	if _, err := s.getBytes(ctx, "v1/never-written", 0, 0); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("reading an object that is not there, for which S3 needs s3:ListBucket: %w", err)
	}
	return s.verify(ctx)
}
