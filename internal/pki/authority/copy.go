package authority

import (
	"errors"
	"reflect"
	"slices"
	"time"

	"sublet.example/sublet/internal/pki/registry"
)

// progress is how far the file has followed the ledger. It is in the file, so that a restore takes it back too.
type progress struct {
	Cursor registry.Cursor
	// Settled is the version of the ledger's list of revoked certificates that every record has been checked against, if any.
	Settled string
}

func (t *tx) progress() (p progress, err error) {
	_, err = t.get(headBucket, progressKey, &p)
	return p, err
}

func (t *tx) changeProgress(change func(*progress)) error {
	p, err := t.progress()
	if err != nil {
		return err
	}
	change(&p)
	return t.put(headBucket, progressKey, p)
}

// unsettle is for a record that the ledger's list may revoke as it stands.
func (t *tx) unsettle() error { return t.changeProgress(func(p *progress) { p.Settled = "" }) }

// row returns the zero Row if there is none.
func (t *tx) row(key string) (r registry.Row, err error) {
	_, err = t.get(registryBucket, key, &r)
	return r, err
}

// merge adds to a row of the copy. It returns the row as it was, and as it is.
func (t *tx) merge(r registry.Row) (old, merged registry.Row, err error) {
	if old, err = t.row(r.Key()); err != nil {
		return old, merged, err
	}
	merged = r.Merge(old)
	return old, merged, t.put(registryBucket, r.Key(), merged)
}

// record adds to a row, and leaves it to be sent to the ledger.
func (t *tx) record(r registry.Row) error {
	if _, _, err := t.merge(r); err != nil {
		return err
	}
	return t.put(unsentBucket, r.Key(), true)
}

// nextRequest returns a page of the unsent rows, and whether there are more.
func (s *Store) nextRequest() (request registry.Request, more bool, err error) {
	err = s.view(func(t *tx) error {
		p, err := t.progress()
		request = registry.Request{After: p.Cursor, Now: t.now}
		request.Rows, more = registry.Page(func(yield func(registry.Row) bool) {
			cursor := t.Bucket([]byte(unsentBucket)).Cursor()
			for key, _ := cursor.First(); key != nil && err == nil; key, _ = cursor.Next() {
				var r registry.Row
				if r, err = t.row(string(key)); !yield(r) {
					return
				}
			}
		})
		return err
	})
	return request, more, err
}

// takeReply reports false, and does nothing, if the file's cursor is no longer the request's: another process has
// synced meanwhile, or the file has been put back.
func (s *Store) takeReply(after registry.Cursor, reply registry.Reply) (taken, learned bool, err error) {
	transact := s.update
	if reply.Next == after { // Nothing has changed.
		transact = s.view
	}
	err = transact(func(t *tx) error {
		p, err := t.progress()
		taken = err == nil && p.Cursor == after
		if taken && !reply.More && !reply.Restarted {
			s.freshness.set(&s.freshness.synced)
		}
		if !taken || reply.Next == after {
			return err
		}
		if reply.Restarted {
			if err := t.resendAll(); err != nil {
				return err
			}
		}
		for _, r := range reply.Rows {
			isNews, err := t.takeRow(r)
			if err != nil {
				return err
			}
			if isNews {
				p.Settled, learned = "", true
			}
		}
		p.Cursor = reply.Next
		return t.put(headBucket, progressKey, p)
	})
	return taken, learned, err
}

func (t *tx) takeRow(theirs registry.Row) (isNews bool, err error) {
	if err := theirs.Check(); err != nil {
		return false, err
	}
	old, merged, err := t.merge(theirs)
	if err == nil {
		err = t.repeatLostSteps(old, theirs)
	}
	if err == nil && reflect.DeepEqual(merged, theirs) {
		err = t.delete(unsentBucket, theirs.Key())
	}
	return !reflect.DeepEqual(merged, old), err
}

func (t *tx) resendAll() error {
	rows, err := all[registry.Row](t, registryBucket, "")
	for _, e := range rows {
		if err == nil && t.now < e.value.KeptUntil() {
			err = t.put(unsentBucket, e.key, true)
		}
	}
	return err
}

// settle marks each certificate that the file or the ledger's list revokes, unless that has been done for this version of the list.
func (s *Store) settle(list []string, version string) error {
	var p progress
	if err := s.view(func(t *tx) (err error) { p, err = t.progress(); return err }); err != nil || p.Settled == version {
		return err
	}
	return s.update(func(t *tx) error {
		if err := t.takeEntriesOf030(list); err != nil {
			return err
		}
		rows, err := all[registry.Row](t, registryBucket, registry.HolderKeys)
		if err != nil {
			return err
		}
		for _, e := range rows {
			isRevoked, err := t.revokedBy(e.value.Holder.Subject, list)
			if err != nil {
				return err
			}
			if err := t.revokeEach(holder(*e.value.Holder), isRevoked); err != nil {
				return err
			}
		}
		return t.changeProgress(func(p *progress) { p.Settled = version })
	})
}

// difference is how the serial numbers and families in the ledger's list must change.
type difference struct{ add, forget []string }

func (s *Store) compare(list []string) (d difference, err error) {
	err = s.view(func(t *tx) error {
		for _, bucket := range []string{revokedServersBucket, revokedClientsBucket} {
			entries, err := all[time.Time](t, bucket, "")
			if err != nil {
				return err
			}
			for _, e := range entries {
				if t.now > registry.TimeOf(e.value).Add(registry.KeptAfterExpiry) {
					d.forget = append(d.forget, e.key)
				} else if _, listed := slices.BinarySearch(list, e.key); !listed {
					d.add = append(d.add, e.key)
				}
			}
		}
		return nil
	})
	return d, err
}

func (s *Store) forget(numbers []string) error {
	return s.update(func(t *tx) error {
		for _, number := range numbers {
			if err := errors.Join(t.delete(revokedServersBucket, number), t.delete(revokedClientsBucket, number)); err != nil {
				return err
			}
		}
		return nil
	})
}
