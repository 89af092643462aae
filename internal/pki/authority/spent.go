package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A file that is put back has tokens that were used or withdrawn since. So the ledger's list of revoked serials holds one more
// entry, a mark, which says when a token was last spent, or a node enrolled. A file that finds a later mark there than its own is an old one, and
// drops every token from before that mark.

// mark is a time, in Unix nanoseconds. Zero is none.
type mark int64

// markPrefix gives an entry a length that no family has.
const markPrefix, markDigits = "5be47000", 16

func (m mark) entry() string { return fmt.Sprintf("%s%0*x", markPrefix, markDigits, int64(m)) }

// splitMarks takes the marks out of the ledger's list.
func splitMarks(listed []string) (serials []string, marks []mark) {
	for _, entry := range listed {
		digits, marked := strings.CutPrefix(entry, markPrefix)
		if n, err := strconv.ParseInt(digits, 16, 64); marked && len(digits) == markDigits && err == nil {
			marks = append(marks, mark(n))
		} else {
			serials = append(serials, entry)
		}
	}
	return serials, marks
}

// spending is a file's side of it.
type spending struct {
	Mark mark
	// Since says that a token was spent after Mark. The mark moves only once it has been compared, or it would hide a restore.
	Since bool
	// Restored is when the file was last found to be an old one, or to be of release 0.2.0, which left no way to tell.
	Restored mark `json:",omitempty"`
}

func (t *tx) spending() (sp spending, err error) {
	_, err = t.get(headBucket, spendingKey, &sp)
	return sp, err
}

func (t *tx) noteSpent() error {
	sp, err := t.spending()
	sp.Since = true
	return cmp.Or(err, t.put(headBucket, spendingKey, sp))
}

// owesMark reports whether a token has been spent that no mark covers.
func (s *Store) owesMark() (owed bool) {
	_ = s.view(func(t *tx) error { sp, err := t.spending(); owed = sp.Since; return err }) // The next Publish reports a failure.
	return owed
}

// level takes in the ledger's marks, and returns the one that it should have.
func (s *Store) level(marks []mark) (mark, error) {
	var theirs mark
	for _, m := range marks {
		theirs = max(theirs, m)
	}
	var sp spending
	err := s.view(func(t *tx) (err error) { sp, err = t.spending(); return err })
	if err == nil && (sp.Since || theirs > sp.Mark) {
		err = s.update(func(t *tx) (err error) {
			if sp, err = t.spending(); err == nil && theirs > sp.Mark {
				sp.Restored = mark(t.now.UnixNano())
				sp.Mark, err = theirs, t.dropTokens(func(i invitation) bool { return i.Made <= theirs })
			}
			if sp.Since {
				sp.Mark, sp.Since = max(sp.Mark+1, mark(t.now.UnixNano())), false
			}
			return cmp.Or(err, t.put(headBucket, spendingKey, sp))
		})
	}
	if err == nil {
		s.levelled.Store(&sp.Mark)
	}
	return sp.Mark, err
}

var errUnchecked = errors.New("the token is older than the authority's start, and the authority has yet to ask a broker whether it has been used; " +
	"a token that is made now works without one")

// noteServed is for a server's start. Only at the first can nobody have used the file's tokens.
func (s *Store) noteServed() error {
	var served bool
	err := s.view(func(t *tx) error { _, err := t.get(headBucket, servedKey, &served); return err })
	if err == nil && !served {
		s.asking.Store(true)
		s.neverServed = true
		err = s.update(func(t *tx) error {
			return cmp.Or(t.put(headBucket, servedKey, true), t.endEarlyFamilies(), t.doubtIfEarly())
		})
	}
	return err
}

// doubtIfEarly takes a file with certificates of release 0.2.0 for a restored one.
func (t *tx) doubtIfEarly() error {
	entries, err := all[holder](t, holdersBucket)
	if !slices.ContainsFunc(entries, func(e entry[holder]) bool { return e.value.hasEarly(t.now) }) {
		return err
	}
	return cmp.Or(err, t.noteRestored(t.now))
}

// noteRestored takes the news that the file may lack what happened at some time, unless a restore was found after that.
func (t *tx) noteRestored(lacks time.Time) error {
	sp, err := t.spending()
	if err != nil || sp.Restored > mark(lacks.UnixNano()) {
		return err
	}
	sp.Restored = mark(t.now.UnixNano())
	return t.put(headBucket, spendingKey, sp)
}

// settingUp reports whether there may be no ledger yet to ask, as when the first brokers enrol.
func (s *Store) settingUp() bool { return s.neverServed && !s.asking.Load() }

// vouchFor fails while the file may be an old one, which would not know that the token was spent.
func (s *Store) vouchFor(t *tx, i invitation) error {
	sp, err := t.spending()
	if levelled := s.levelled.Load(); levelled != nil {
		if *levelled > sp.Mark && i.Made <= *levelled {
			return errUnchecked
		}
		return err
	}
	if i.Made < s.opened && (i.Made == 0 || !s.settingUp()) { // Release 0.2.0 noted neither its starts nor when a token was made.
		return errUnchecked
	}
	return err
}
