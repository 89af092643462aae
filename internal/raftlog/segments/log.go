// Package segments keeps Raft's entries in a folder of append-only files, with one sync for each append.
//
// A log that syncs once can't tell a torn write from damage by the entries alone. So each file's header says how much
// of it has been synced, and whether another follows. The header is written after each sync, and reaches the disk with
// the next. That relies on a write of a few bytes within one sector being all or nothing.
package segments

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/internal/base/durable"
)

// fullSegment is the length from which the next append starts another file. Space is freed a file at a time.
const fullSegment = 32 << 20

// Log is a run of entries with no gap. It is safe for concurrent use. After a failed write, it is good only for closing.
type Log struct {
	dir        string
	beforeSync func()
	full       int64

	// The locks are taken in this order. Appends go on during a sync.
	writing sync.Mutex
	records []byte // A buffer.
	syncing sync.Mutex

	mu       sync.RWMutex // Writers also hold writing.
	segments []*segment   // Never empty.
	// first is where the log begins for its user. Its file may hold earlier entries, which are back after a restart.
	first, last uint64 // Zero if there are no entries.
}

// Create makes an empty log, in place of whatever is at dir. BeforeSync runs before each sync of a file.
func Create(dir string, beforeSync func()) (*Log, error) {
	if err := os.RemoveAll(dir); err != nil {
		return nil, err
	}
	if err := os.Mkdir(dir, 0o700); err != nil {
		return nil, err
	}
	l := &Log{dir: dir, beforeSync: beforeSync, full: fullSegment}
	s, err := l.create(1)
	if err != nil {
		return nil, err
	}
	l.segments = []*segment{s}
	return l, nil
}

// Open reads and checks a whole log, and changes nothing. Call [Log.Recover] before any write.
func Open(dir string, beforeSync func()) (_ *Log, err error) {
	l := &Log{dir: dir, beforeSync: beforeSync, full: fullSegment}
	defer func() {
		if err != nil {
			_ = l.Close()
		}
	}()
	numbers, err := l.list()
	if err != nil {
		return nil, err
	}
	if len(numbers) == 0 {
		return nil, fmt.Errorf("%s holds no segment", dir)
	}
	for number, followed := numbers[0], true; followed; number++ {
		file, err := os.OpenFile(l.path(number), os.O_RDWR, 0)
		if err != nil {
			return nil, err
		}
		s := &segment{File: file, number: number}
		l.segments = append(l.segments, s)
		followed, err = s.scan()
		if err != nil {
			return nil, fmt.Errorf("%s: %w", s.Name(), err)
		}
		if err := l.follows(s.first, s.count()); err != nil {
			return nil, fmt.Errorf("%s: %w", s.Name(), err)
		}
		l.extend(s.first, s.count())
	}
	return l, nil
}

// Recover drops what a crash left unfinished, and writes again whatever may be only in the page cache. If its sync has
// failed, another would report success and write nothing.
func (l *Log) Recover() error {
	defer l.lockAll()()
	last := len(l.segments) - 1
	if err := l.tail().renew(); err != nil {
		return err
	}
	if last > 0 {
		if err := l.syncHeader(l.segments[last-1], l.segments[last-1].end(), true); err != nil {
			return err
		}
	}
	return l.cut(last, l.tail().count())
}

func (l *Log) lockAll() (unlock func()) {
	l.writing.Lock()
	l.syncing.Lock()
	return func() {
		l.syncing.Unlock()
		l.writing.Unlock()
	}
}

func (l *Log) path(number uint64) string { return filepath.Join(l.dir, fmt.Sprintf("%012d", number)) }
func (l *Log) tail() *segment            { return l.segments[len(l.segments)-1] }

// list returns the numbers of the files, in order.
func (l *Log) list() (numbers []uint64, _ error) {
	files, err := os.ReadDir(l.dir)
	for _, file := range files {
		if number, err := strconv.ParseUint(file.Name(), 10, 64); err == nil {
			numbers = append(numbers, number)
		}
	}
	return numbers, err
}

func (l *Log) follows(index, count uint64) error {
	if count > 0 && l.last != 0 && index != l.last+1 {
		return fmt.Errorf("entry %d can't follow entry %d", index, l.last)
	}
	return nil
}

func (l *Log) extend(index, count uint64) {
	if count == 0 {
		return
	}
	if l.first == 0 {
		l.first = index
	}
	l.last = index + count - 1
}

func (l *Log) sync(s *segment) error {
	l.beforeSync()
	return syncData(s.File)
}

// syncHeader writes a header, and waits for the disk to have it.
func (l *Log) syncHeader(s *segment, synced int64, followed bool) error {
	if err := s.writeHeader(synced, followed); err != nil {
		return err
	}
	return l.sync(s)
}

func (l *Log) create(number uint64) (*segment, error) {
	file, err := os.OpenFile(l.path(number), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	s := &segment{File: file, number: number, starts: []int64{headerSpace}, size: headerSpace}
	if err := errors.Join(s.Truncate(headerSpace), l.syncHeader(s, headerSpace, false), durable.Sync(l.dir)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// Bounds returns the indexes of the first and the last entry, or zeros.
func (l *Log) Bounds() (first, last uint64) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.first, l.last
}

// holder returns the place of the segment that has an entry.
func (l *Log) holder(index uint64) int {
	return slices.IndexFunc(l.segments, func(s *segment) bool { return s.count() > 0 && index < s.first+s.count() })
}

// Read returns one entry, or [raft.ErrLogNotFound].
func (l *Log) Read(index uint64) (raft.Log, error) {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if index == 0 || index < l.first || index > l.last {
		return raft.Log{}, raft.ErrLogNotFound
	}
	s := l.segments[l.holder(index)]
	span := s.starts[index-s.first:]
	record := make([]byte, span[1]-span[0])
	if _, err := s.ReadAt(record, span[0]); err != nil {
		return raft.Log{}, fmt.Errorf("entry %d: %w", index, err)
	}
	e, err := parseRecord(record)
	if err != nil || e.Index != index {
		return raft.Log{}, fmt.Errorf("entry %d: %w", index, errChecksum)
	}
	return e, nil
}

// Append writes consecutive entries after the last. They can be read at once, and are safe after the next [Log.Sync].
func (l *Log) Append(entries []*raft.Log) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if err := l.follows(entries[0].Index, 1); err != nil {
		return err
	}
	if l.tail().end() >= l.full {
		if err := l.startSegment(); err != nil {
			return err
		}
	}
	records := l.records[:0]
	for _, e := range entries {
		records = appendRecord(records, e)
	}
	if cap(records) <= fullSegment/8 { // One large append must not leave a large buffer behind.
		l.records = records
	}
	if err := l.tail().write(records); err != nil {
		return err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range entries {
		l.tail().note(e)
	}
	l.extend(entries[0].Index, uint64(len(entries)))
	return nil
}

// Rotate has later entries go to another file, and returns the index of the last one before those.
func (l *Log) Rotate() (last uint64, _ error) {
	l.writing.Lock()
	defer l.writing.Unlock()
	if l.tail().count() == 0 {
		return l.last, nil
	}
	return l.last, l.startSegment()
}

// Stores reports whether its files have any entry up to an index, even one that was dropped.
func (l *Log) Stores(through uint64) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.ContainsFunc(l.segments, func(s *segment) bool { return s.count() > 0 && s.first <= through })
}

// startSegment names the new file in the old one's header only once both are safe.
func (l *Log) startSegment() error {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	old := l.tail()
	if err := l.sync(old); err != nil {
		return err
	}
	next, err := l.create(old.number + 1)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.segments = append(l.segments, next)
	l.mu.Unlock()
	return l.syncHeader(old, old.end(), true)
}

// Sync makes safe all that was appended before the call, and returns the index of the last such entry.
func (l *Log) Sync() (through uint64, _ error) {
	l.syncing.Lock()
	defer l.syncing.Unlock()
	l.mu.RLock()
	s, end, last := l.tail(), l.tail().end(), l.last
	l.mu.RUnlock()
	if err := l.sync(s); err != nil {
		return 0, err
	}
	return last, s.writeHeader(end, false)
}

// DropFrom drops an entry and all after it. A crash may leave some of them, but no gap.
func (l *Log) DropFrom(index uint64) error {
	defer l.lockAll()()
	if index > l.last || l.last == 0 {
		return nil
	}
	l.mu.Lock()
	place, keep := 0, uint64(0)
	if index > l.first {
		place, l.last = l.holder(index), index-1
		keep = index - l.segments[place].first
	} else {
		l.first, l.last = 0, 0
	}
	l.mu.Unlock()
	return l.cut(place, keep)
}

// cut ends the log after some entries of one segment.
func (l *Log) cut(place int, keep uint64) error {
	l.mu.Lock()
	s, later := l.segments[place], slices.Clone(l.segments[place+1:])
	l.segments, s.starts = l.segments[:place+1], s.starts[:keep+1]
	l.mu.Unlock()
	s.size = s.end()
	if err := errors.Join(closeAll(later), l.sync(s)); err != nil {
		return err
	}
	if err := l.syncHeader(s, s.size, false); err != nil {
		return err
	}
	numbers, err := l.list()
	for _, number := range numbers {
		if number > s.number {
			err = errors.Join(err, os.Remove(l.path(number)))
		}
	}
	return errors.Join(err, s.Truncate(s.size), l.sync(s), durable.Sync(l.dir))
}

// DropThrough drops an entry and all before it, but never the last. Appends go on meanwhile. Calls must not overlap.
func (l *Log) DropThrough(index uint64) error {
	var gone []*segment
	l.writing.Lock()
	l.mu.Lock()
	if l.last != 0 {
		l.first = max(l.first, min(index+1, l.last))
		place := l.holder(l.first)
		gone, l.segments = l.segments[:place], l.segments[place:]
	}
	l.mu.Unlock()
	l.writing.Unlock()
	err := closeAll(gone)
	for _, s := range gone { // One at a time, so that a crash leaves no gap.
		if err == nil {
			err = errors.Join(os.Remove(s.Name()), durable.Sync(l.dir))
		}
	}
	return err
}

// Close syncs nothing. It may be called twice.
func (l *Log) Close() error {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if err := closeAll(l.segments); !errors.Is(err, os.ErrClosed) {
		return err
	}
	return nil
}

func closeAll(segments []*segment) (err error) {
	for _, s := range segments {
		err = errors.Join(err, s.Close())
	}
	return err
}
