// Package authority is a cluster's certificate authority as a service: join tokens, enrolment, renewal, revocation
// by name, and the replacement of the CA itself. It also holds the holder's side, [Enrol] and [KeepFresh].
//
// The CA's key is in one file on one machine, and no broker has it. Nothing on the path of a grant or a container
// calls the authority, so it may be down for most of a certificate's life.
package authority

import (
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

	"sublet.example/sublet/internal/pki"
)

const (
	// File is all of an authority's state, the CA's key included.
	File   = "authority.db"
	format = 1
	// lockWait is how long one use of the file waits for another process's.
	lockWait = 10 * time.Second
)

// The buckets. Values are JSON.
const (
	headBucket    = "head"    // One head, under headKey, and perhaps the other keys below.
	holdersBucket = "holders" // ROLE/NAME: Holder.
	tokensBucket  = "tokens"  // ID: Invitation.
	// SERIAL: when the certificate expires. Those of servers, viewers and operators are apart because every holder is sent them.
	revokedServersBucket = "revoked-servers"
	revokedClientsBucket = "revoked-clients"

	headKey = "head"
	// uncheckedKey, in the head's bucket, has the revocations by name that have not been compared with the ledger's list.
	uncheckedKey = "unchecked"
	spendingKey  = "spending"
	servedKey    = "served"
	onTrustKey   = "on-trust" // Whether any certificate has FallsWith.
)

// RefusalError is an error for which the caller is to blame. Nothing was changed.
type RefusalError struct{ error }

func refuse(format string, args ...any) error { return RefusalError{fmt.Errorf(format, args...)} }

// Store is an authority's folder. It opens the file for each transaction, so that commands work beside a running
// server, and with none. It is safe for concurrent use.
type Store struct {
	path string
	mu   sync.RWMutex // The file's lock is polled, so goroutines queue here.

	opened      mark
	levelled    atomic.Pointer[mark] // The mark, when it was last compared with the ledger's.
	neverServed bool                 // This server is the file's first.
	asking      atomic.Bool          // Its first try at the ledger is not over.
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
	return Open(dir)
}

func writeFirst(path string, first keyPair) error {
	db, err := bbolt.Open(path, 0o600, nil)
	if err != nil {
		return err
	}
	defer db.Close()
	return db.Update(func(raw *bbolt.Tx) error {
		for _, name := range []string{headBucket, holdersBucket, tokensBucket, revokedServersBucket, revokedClientsBucket} {
			if _, err := raw.CreateBucket([]byte(name)); err != nil {
				return err
			}
		}
		return (&tx{Tx: raw}).put(headBucket, headKey, head{Format: format, CAs: []keyPair{first}})
	})
}

// Open checks that a folder holds an authority.
func Open(dir string) (*Store, error) {
	s := &Store{path: filepath.Join(dir, File), opened: mark(time.Now().UnixNano())}
	err := s.view(func(*tx) error { return nil })
	if errors.Is(err, fs.ErrNotExist) {
		return nil, refuse("%s holds no CA: run this on the CA's machine, or run 'sublet pki init' first", dir)
	}
	return s, err
}

// tx is one transaction, at one time.
type tx struct {
	*bbolt.Tx
	head head
	now  time.Time
}

func (s *Store) view(f func(*tx) error) error {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.transact(true, (*bbolt.DB).View, f)
}

// update changes nothing if f returns an error.
func (s *Store) update(f func(*tx) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.transact(false, (*bbolt.DB).Update, f)
}

func (s *Store) transact(readOnly bool, run func(*bbolt.DB, func(*bbolt.Tx) error) error, f func(*tx) error) error {
	neverCreate := func(name string, flag int, mode os.FileMode) (*os.File, error) {
		return os.OpenFile(name, flag&^os.O_CREATE, mode)
	}
	db, err := bbolt.Open(s.path, 0o600, &bbolt.Options{ReadOnly: readOnly, Timeout: lockWait, OpenFile: neverCreate})
	if err != nil {
		return fmt.Errorf("the CA's file: %w", err)
	}
	defer db.Close()
	return run(db, func(raw *bbolt.Tx) error {
		t := &tx{Tx: raw, now: time.Now()}
		if raw.Bucket([]byte(headBucket)) != nil {
			if _, err := t.get(headBucket, headKey, &t.head); err != nil {
				return err
			}
		}
		if t.head.Format != format {
			return fmt.Errorf("%s has format %d, and this version reads only %d", s.path, t.head.Format, format)
		}
		return f(t)
	})
}

func (t *tx) get(bucket, key string, into any) (found bool, err error) {
	value := t.Bucket([]byte(bucket)).Get([]byte(key))
	if value == nil {
		return false, nil
	}
	return true, json.Unmarshal(value, into)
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

// all returns a bucket in the order of its keys.
func all[T any](t *tx, bucket string) (entries []entry[T], err error) {
	err = t.Bucket([]byte(bucket)).ForEach(func(key, value []byte) error {
		entries = append(entries, entry[T]{key: string(key)})
		return json.Unmarshal(value, &entries[len(entries)-1].value)
	})
	return entries, err
}
