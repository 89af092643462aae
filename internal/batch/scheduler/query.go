package scheduler

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2"
)

// maxLooks bounds the tasks that one page of a list looks at.
const maxLooks = 50_000

// Filter chooses tasks. Its zero value takes all.
type Filter struct {
	States []State
	Owner  string
	Job    TaskID
}

func (f Filter) wants(s State) bool { return len(f.States) == 0 || slices.Contains(f.States, s) }

func (f Filter) tables() (tables []table) {
	if f.wants(Queued) || f.wants(Starting) || f.wants(Running) {
		tables = append(tables, unfinishedTable)
	}
	if f.wants(Succeeded) || f.wants(Failed) || f.wants(Cancelled) {
		tables = append(tables, finalTable)
	}
	return tables
}

// passes takes a stored task. The store shows every unfinished one as queued, so their states are left to the caller,
// except that one which has never started is not running.
func (f Filter) passes(t *Task) bool {
	switch {
	case f.Owner != "" && f.Owner != t.Job.Owner:
		return false
	case t.State.Final():
		return f.wants(t.State)
	}
	return t.Last != "" || f.wants(Queued) || f.wants(Starting)
}

// get returns a task as it is stored.
func (s *store) get(id TaskID) (task Task, err error) {
	// In this order, because a task may become final between the two reads.
	for _, in := range []table{unfinishedTable, finalTable} {
		found, err := read(s.db, in.of(id), func(row []byte) (err error) {
			task, err = decodeRow(row)
			return err
		})
		if err != nil {
			return Task{}, err
		}
		if found && task.keyed {
			_, err = read(s.db, keyOfTable.of(id), func(full []byte) error { task.Key = plainKey(full); return nil })
		}
		if found {
			return task, err
		}
	}
	return Task{}, ErrNotFound
}

// plainKey undoes fullKey.
func plainKey(full []byte) string {
	key, _, _ := strings.Cut(string(full[1:]), " ")
	return key
}

// list returns up to limit stored tasks in order of id, starting at from, and where to go on, which is zero at the end.
func (s *store) list(from TaskID, limit int, f Filter) (tasks []Task, next TaskID, err error) {
	from = max(from, f.Job)
	moment := s.db.NewSnapshot()
	defer moment.Close()
	keys, err := moment.NewIter(keyOfTable.from(from))
	if err != nil {
		return nil, 0, err
	}
	defer func() { err = errors.Join(err, keys.Close()) }()
	var tables []*pebble.Iterator
	for _, in := range f.tables() {
		rows, bad := moment.NewIter(in.from(from))
		if bad != nil {
			return nil, 0, bad
		}
		defer func() { err = errors.Join(err, rows.Close()) }()
		rows.First()
		tables = append(tables, rows)
	}
	for looks := 0; ; looks++ {
		if tables = slices.DeleteFunc(tables, func(rows *pebble.Iterator) bool { return !rows.Valid() }); len(tables) == 0 {
			return tasks, 0, nil
		}
		rows := slices.MinFunc(tables, func(a, b *pebble.Iterator) int { return bytes.Compare(a.Key()[1:], b.Key()[1:]) })
		t, err := decodeRow(rows.Value())
		if err == nil && f.Job != 0 && t.Job.ID != f.Job { // A job's ids are in a row.
			return tasks, 0, nil
		}
		if err != nil || len(tasks) == limit || looks == maxLooks {
			return tasks, t.ID, err
		}
		if f.passes(&t) {
			if t.keyed && !keys.SeekGE(keyOfTable.of(t.ID)) {
				return nil, 0, fmt.Errorf("task %d has no key", t.ID)
			}
			if t.keyed {
				t.Key = plainKey(keys.Value())
			}
			tasks = append(tasks, t)
		}
		rows.Next()
	}
}
