// Package authority is a cluster's certificate authority as a service: join tokens, enrolment, renewal, revocation
// by name, and the replacement of the CA itself. It also holds the holder's side, [Enrol] and [KeepFresh].
//
// The CA's key is in one file on one machine, and no broker has it. Nothing on the path of a grant or a container
// calls the authority, so it may be down for most of a certificate's life.
package authority

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/bbolt"

	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
)

const (
	// File is all of an authority's state, the CA's key included.
	File   = "authority.db"
	format = 2
	// lockWait is how long one use of the file waits for another process's.
	lockWait = 10 * time.Second
)

// The buckets. Values are JSON.
const (
	headBucket   = "head"   // One head, under headKey, and one progress, under progressKey.
	tokensBucket = "tokens" // ID: invitation.
	// registryBucket is the copy of the ledger's tables, by [registry.Row.Key]. unsentBucket has the keys of the rows that
	// say more than the ledger is known to.
	registryBucket, unsentBucket = "registry", "unsent"
	// Serial numbers and families, each with the time at which its certificates have expired. Those of servers, viewers
	// and operators are apart because every holder is sent them.
	revokedServersBucket, revokedClientsBucket = "revoked-servers", "revoked-clients"

	headKey, progressKey = "head", "progress"
)

// RefusalError is an error for which the caller is to blame. Nothing was changed.
type RefusalError struct{ error }

func refuse(format string, args ...any) error { return RefusalError{fmt.Errorf(format, args...)} }

// Store is an authority's folder. It opens the file for each transaction, so that commands work beside a running
// server, and with none. It is safe for concurrent use.
type Store struct {
	path string
	mu   sync.RWMutex // The file's lock is polled, so goroutines queue here.

	freshness freshness
	converted atomic.Bool
}

// Init makes an authority in a folder that has none.
func Init(dir string, ca *pki.CA) (*Store, error) {
	first, err := newKeyPair(ca)
	if err != nil {
		return nil, err
	}
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	draft, err := os.CreateTemp(dir, "."+File)
	if err != nil {
		return nil, err
	}
	defer os.Remove(draft.Name())
	if err := errors.Join(pki.GiveToOwnerOf(dir, draft), draft.Close(), writeFirst(draft.Name(), first)); err != nil {
		return nil, err
	}
	if err := os.Link(draft.Name(), filepath.Join(dir, File)); errors.Is(err, fs.ErrExist) {
		return nil, refuse("%s holds a CA already; 'sublet pki rotate' replaces one", dir)
	} else if err != nil {
		return nil, err
	}
	if err := durable.Sync(dir); err != nil {
		return nil, err
	}
	return Open(dir)
}

func writeFirst(path string, first keyPair) error {
	db, err := bbolt.Open(path, 0o600, nil)
	if err != nil {
		return err
	}
	defer db.Close()
	return db.Update(func(raw *bbolt.Tx) error {
		for _, name := range []string{headBucket, tokensBucket, registryBucket, unsentBucket, revokedServersBucket, revokedClientsBucket} {
			if _, err := raw.CreateBucket([]byte(name)); err != nil {
				return err
			}
		}
		return (&tx{Tx: raw}).put(headBucket, headKey, head{Format: format, CAs: []keyPair{first}})
	})
}

// Open checks that a folder holds an authority.
func Open(dir string) (*Store, error) {
	s := &Store{path: filepath.Join(dir, File), freshness: freshness{since: registry.TimeOf(time.Now())}}
	err := s.transact(read, func(*tx) error { return nil })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, refuse("%s holds no CA: run this on the CA's machine, or run 'sublet pki init' first", dir)
	}
	return s, err
}

// tx is one transaction, at one time.
type tx struct {
	*bbolt.Tx
	head    head
	now     registry.Time
	issuers func() []string // The head's issuerIDs, which take a while to work out.
}

// Converted reports whether this Store has given the file a format that a server of the release before can't read.
func (s *Store) Converted() bool { return s.converted.Load() }

// view shows f the file in the present format, and leaves an older one as it is.
func (s *Store) view(f func(*tx) error) error {
	older := false
	err := s.transact(read, func(t *tx) error {
		if older = t.head.Format < format; older {
			return nil
		}
		return f(t)
	})
	if older {
		return s.transact(rehearse, converting(f))
	}
	return err
}

// update changes nothing if f returns an error.
func (s *Store) update(f func(*tx) error) error {
	return s.transact(write, func(t *tx) error {
		if t.head.Format < format {
			t.OnCommit(func() { s.converted.Store(true) })
		}
		return converting(f)(t)
	})
}

// access is what a transaction may do.
type access int

const (
	read     access = iota
	write           // It commits unless it fails.
	rehearse        // It may write, and never commits.
)

func (s *Store) transact(a access, f func(*tx) error) error {
	lock := sync.Locker(&s.mu)
	if a == read {
		lock = s.mu.RLocker()
	}
	lock.Lock()
	defer lock.Unlock()
	neverCreate := func(name string, flag int, mode os.FileMode) (*os.File, error) {
		return os.OpenFile(name, flag&^os.O_CREATE, mode)
	}
	db, err := bbolt.Open(s.path, 0o600, &bbolt.Options{ReadOnly: a == read, Timeout: lockWait, OpenFile: neverCreate})
	if err != nil {
		return fmt.Errorf("the CA's file: %w", err)
	}
	defer db.Close()
	raw, err := db.Begin(a != read)
	if err != nil {
		return fmt.Errorf("the CA's file: %w", err)
	}
	defer raw.Rollback() //nolint:errcheck // It fails only after a commit.
	t := &tx{Tx: raw, now: registry.TimeOf(time.Now())}
	if _, err := t.get(headBucket, headKey, &t.head); err != nil {
		return err
	}
	if t.head.Format < 1 || t.head.Format > format {
		return fmt.Errorf("%s has format %d, and this version reads only 1 to %d", s.path, t.head.Format, format)
	}
	t.issuers = sync.OnceValue(t.head.issuerIDs)
	s.freshness.watch(t)
	if err := f(t); err != nil || a != write {
		return err
	}
	return raw.Commit()
}

// get finds nothing in a bucket that the file's format lacks.
func (t *tx) get(bucket, key string, into any) (found bool, err error) {
	if !t.has(bucket, key) {
		return false, nil
	}
	return true, json.Unmarshal(t.Bucket([]byte(bucket)).Get([]byte(key)), into)
}

func (t *tx) has(bucket, key string) bool {
	b := t.Bucket([]byte(bucket))
	return b != nil && b.Get([]byte(key)) != nil
}

func (t *tx) put(bucket, key string, value any) error {
	text, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return t.Bucket([]byte(bucket)).Put([]byte(key), text)
}

func (t *tx) delete(bucket, key string) error { return t.Bucket([]byte(bucket)).Delete([]byte(key)) }

type entry[T any] struct {
	key   string
	value T
}

// all returns those of a bucket's entries whose keys have a prefix, in the order of the keys.
func all[T any](t *tx, bucket, prefix string) (entries []entry[T], err error) {
	cursor := t.Bucket([]byte(bucket)).Cursor()
	for key, value := cursor.Seek([]byte(prefix)); key != nil && bytes.HasPrefix(key, []byte(prefix)); key, value = cursor.Next() {
		e := entry[T]{key: string(key)}
		if err := json.Unmarshal(value, &e.value); err != nil {
			return nil, fmt.Errorf("%s in %s: %w", key, bucket, err)
		}
		entries = append(entries, e)
	}
	return entries, nil
}
