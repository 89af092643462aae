package authority

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"sync"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
)

// errNeedsLedger is for a call that may succeed later. Its caller is told why.
var errNeedsLedger = errors.New("the authority needs the ledger")

// enrol signs only on a file that can't be wrong about the token, or about the name that a token with none asks for.
func (s *Server) enrol(ctx context.Context, secret, name string, key crypto.PublicKey) (b pki.Bundle, err error) {
	token, err := s.Store.invitation(secret, key)
	if err != nil {
		return b, err
	}
	over, lastErr := s.lastSyncErr()
	switch {
	case over && s.Store.freshness.isFirstUse(): // The first brokers enrol before there is a ledger.
		return s.Store.enrol(secret, name, key)
	case token.Name == "":
		return s.enrolAnyNode(ctx, secret, name, key)
	case !s.Store.freshness.covers(token.Made):
		if err := s.awaitSync(ctx, syncWait); err != nil {
			return b, fmt.Errorf("%w to tell whether a token from before its start has been used, though not for one that is made now: %w", errNeedsLedger, err)
		}
	}
	b, err = s.Store.enrol(secret, name, key)
	if err == nil && lastErr == nil {
		_ = s.awaitSync(ctx, courtesyWait) // A broker that is to mend the ledger must be able to enrol without it.
	}
	return b, err
}

// enrolAnyNode hands out no certificate until the ledger has its name, so that no restore of the file can free that.
func (s *Server) enrolAnyNode(ctx context.Context, secret, name string, key crypto.PublicKey) (pki.Bundle, error) {
	const failed = "%w to keep the names that a token with no name gives out, though not for a token with a name: %w"
	since := s.Store.freshness.unchangedSince()
	if err := s.awaitSync(ctx, syncWait); err != nil {
		return pki.Bundle{}, fmt.Errorf(failed, errNeedsLedger, err)
	}
	b, err := s.Store.enrol(secret, name, key)
	if err != nil {
		return b, err
	}
	if err := s.awaitSync(ctx, syncWait); err != nil {
		return pki.Bundle{}, fmt.Errorf(failed, errNeedsLedger, err) // The node asks again, with the same key.
	}
	if s.Store.freshness.unchangedSince() != since {
		return pki.Bundle{}, fmt.Errorf(failed, errNeedsLedger, errors.New("its file has just been put back"))
	}
	return b, nil
}

// freshness is what one process knows of whether the file is an old copy.
type freshness struct {
	mu      sync.Mutex
	commits int           // The most that the file has been seen with.
	since   registry.Time // It has not been put back since then.
	synced  bool          // It has had all of the ledger's rows since then.
	first   bool          // This process is its first server.
}

// watch notices a copy that is put back under a running process, by bbolt's count of commits.
func (f *freshness) watch(t *tx) {
	commits := t.ID()
	if t.Writable() {
		t.OnCommit(func() { f.note(commits+1, t.now) })
		commits--
	}
	f.note(commits, t.now)
}

func (f *freshness) note(commits int, now registry.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if commits < f.commits {
		f.since, f.synced, f.first = now, false, false
	}
	f.commits = commits
}

func (f *freshness) set(flag *bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	*flag = true
}

func (f *freshness) unchangedSince() registry.Time {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.since
}

// covers reports whether the file knows of any use of a token that was made at some time.
func (f *freshness) covers(made registry.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.synced || made >= f.since
}

// isFirstUse reports whether nobody else can have served the file's tokens, and no ledger has been found yet.
func (f *freshness) isFirstUse() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.first && !f.synced
}

// noteServed is for a server's start.
func (s *Store) noteServed() error {
	return s.update(func(t *tx) error {
		if t.head.Served {
			return nil
		}
		t.head.Served = true
		t.OnCommit(func() { s.freshness.set(&s.freshness.first) })
		return t.put(headBucket, headKey, t.head)
	})
}
