package scheduler

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/container"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const storeFormat = 2

// table is the first byte of a key in the database.
type table byte

// The tables. Their letters are stored.
const (
	headTable       table = 'h' // The one Head.
	unfinishedTable table = 'u' // A Row for each task id.
	finalTable      table = 'f' // The same.
	specTable       table = 's' // A Spec for each unfinished task's id.
	keyTable        table = 'k' // A KeyRow for each scope and key.
	keyOfTable      table = 'n' // The scope and key for each task id.
	keyedTable      table = 'a' // A Finished for each number in Head.keyed.
	unkeyedTable    table = 'b' // The same for Head.unkeyed.
	jobTable        table = 'j' // A JobRow for each listed job's id.
	jobSpecTable    table = 'm' // A Spec for each of those that is open.
	openJobTable    table = 'o' // Nothing, for the same.
	finalJobTable   table = 'e' // Nothing, for each final one's age and id.
	teamsTable      table = 't' // The one Teams.
	teamUsageTable  table = 'g' // A Usage for each day and team.
	jobUsageTable   table = 'p' // The same for each day, team and job.
	outputTable     table = 'w' // A KeptOutput for each task id, and after it the pieces, by part and number.
	heldTable       table = 'x' // An OutputHeld for each id that output is kept with.
	teamHeldTable   table = 'y' // The same for each team.
	checkpointTable table = 'c' // Nothing, for each final task whose checkpoint is yet to be deleted.
)

func (t table) at(n uint64) []byte  { return binary.BigEndian.AppendUint64([]byte{byte(t)}, n) }
func (t table) of(id TaskID) []byte { return t.at(uint64(id)) }
func (t table) from(id TaskID) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: t.of(id), UpperBound: []byte{byte(t) + 1}}
}

// fullKey is a key with its scope, as the store files it. A key holds no space.
func fullKey(scope, key string) string { return string(rune(keyTable)) + key + " " + scope }

// store is one replica's copy of the queue, in a Pebble database. It has no write-ahead log of its own: after a crash it
// is back at some earlier change, whole, and the Raft log has the rest. Only one goroutine may apply; any may read.
type store struct {
	db   *pebble.DB
	head *pb.Head // Empty in a new database. It is replaced, never changed.

	// sound ends, with the cause, when a write fails or damage is found. The database itself would try for ever, and
	// keep every commit waiting once its memory is full.
	sound      context.Context
	committing sync.WaitGroup
}

func openStore(dir string, log *slog.Logger) (*store, error) { return openStoreOn(nil, dir, log) }

// openStoreOn takes nil for the real file system.
func openStoreOn(files vfs.FS, dir string, log *slog.Logger) (*store, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	sound, fail := context.WithCancelCause(context.Background())
	options := &pebble.Options{
		FS: files, DisableWAL: true, FormatMajorVersion: pebble.FormatValueSeparation, CacheSize: 48 << 20, MemTableSize: 8 << 20,
		L0CompactionThreshold: 16, L0StopWritesThreshold: 64,
		// One compaction at a time keeps up with about 50,000 tasks a second. More start only once it falls behind.
		CompactionConcurrencyRange: func() (int, int) { return 1, 3 },
		EventListener:              failOn(dir, fail, log),
	}
	options.Levels[0].BlockSize, options.Levels[0].FilterPolicy = 16<<10, bloom.FilterPolicy(10)
	db, err := openPebble(dir, options, log)
	if err != nil {
		return nil, err
	}
	s := &store{db: db, head: new(pb.Head), sound: sound}
	found, err := read(db, headTable.at(0), func(data []byte) error { return proto.Unmarshal(data, s.head) })
	if err == nil && found {
		err = checkFormat(s.head)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

var errFormat = errors.New("another release wrote the queue")

func checkFormat(head *pb.Head) error {
	if head.GetFormat() != storeFormat {
		return fmt.Errorf("%w: it has format %d, and this version reads only %d", errFormat, head.GetFormat(), storeFormat)
	}
	return nil
}

// read gives use a value, if there is one. The value lasts only for the call.
func read(from pebble.Reader, key []byte, use func([]byte) error) (found bool, _ error) {
	data, closer, err := from.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	}
	if err != nil {
		return false, err
	}
	return true, errors.Join(use(data), closer.Close())
}

// write is one atomic change of the database. It keeps the first error, for commit.
type write struct {
	batch *pebble.Batch
	held  map[string]*pb.OutputHeld // By key. The database does not show these until the commit.
	err   error
}

func (w *write) check(err error) {
	if w.err == nil {
		w.err = err
	}
}

func (w *write) set(key, value []byte) { w.check(w.batch.Set(key, value, nil)) }
func (w *write) delete(key []byte)     { w.check(w.batch.Delete(key, nil)) }

func (w *write) put(key []byte, m proto.Message) {
	data, err := proto.Marshal(m)
	w.check(err)
	w.set(key, data)
}

func (s *store) commit(w *write, head *pb.Head) error {
	if w.put(headTable.at(0), head); w.err != nil {
		return errors.Join(w.err, w.batch.Close())
	}
	done := make(chan error, 1)
	s.committing.Go(func() { done <- errors.Join(w.batch.Commit(pebble.NoSync), w.batch.Close()) })
	select {
	case err := <-done:
		if err == nil {
			s.head = head
		}
		return err
	case <-s.sound.Done():
		return context.Cause(s.sound)
	}
}

// flush makes all that was committed durable.
func (s *store) flush(ctx context.Context) error {
	done := make(chan error, 1)
	s.committing.Go(func() { done <- s.db.Flush() })
	select {
	case err := <-done:
		return err
	case <-s.sound.Done():
		return context.Cause(s.sound)
	case <-ctx.Done():
		return ctx.Err()
	}
}

// close does not wait for a database that has failed, whose commits may never end.
func (s *store) close() error {
	done := make(chan error, 1)
	go func() {
		s.committing.Wait()
		done <- s.db.Close()
	}()
	select {
	case err := <-done:
		return err
	case <-s.sound.Done():
		return nil
	}
}

// setHead changes the head durably.
func (s *store) setHead(head *pb.Head) error {
	return errors.Join(s.commit(&write{batch: s.db.NewBatch()}, head), s.flush(context.Background()))
}

// apply stores the next entry, and returns the tasks of its change.
func (s *store) apply(e *pb.Entry) ([]Task, error) {
	w := &write{batch: s.db.NewBatch(), held: map[string]*pb.OutputHeld{}}
	change := e.GetChange()
	if change.GetFirst() {
		w.check(w.batch.DeleteRange(specTable.at(s.head.GetProgress().GetNextTask()), specTable.at(math.MaxUint64), nil))
	}
	for _, added := range e.GetAdded() {
		w.set(specTable.at(added.GetId()), added.GetSpec())
	}
	for _, p := range e.GetPieces() {
		w.set(pieceKey(TaskID(p.GetTask()), p.GetPart(), p.GetNumber()), p.GetData())
	}
	if change == nil {
		return nil, s.commit(w, s.head)
	}
	for _, row := range change.GetKeys() {
		key := []byte(fullKey(row.GetScope(), row.GetKey()))
		w.put(key, &pb.KeyRow{Id: row.GetId(), Digest: row.GetDigest()})
		w.set(keyOfTable.at(row.GetId()), key)
	}
	tasks := make([]Task, len(change.GetRows()))
	for i, row := range change.GetRows() {
		t, err := decodeRow(row)
		w.check(err)
		if tasks[i] = t; !t.State.Final() {
			w.set(unfinishedTable.of(t.ID), row)
			continue
		}
		w.set(finalTable.of(t.ID), row)
		w.delete(unfinishedTable.of(t.ID))
		w.delete(specTable.of(t.ID))
	}
	applyCheckpoints(w, tasks, change.GetDeletedCheckpoints())
	s.applyOutputs(w, change.GetOutputs())
	applyJobs(w, change.GetJobs(), change.GetProgress().GetAgeMicros())
	s.forgetJobs(w, change.GetProgress().GetAgeMicros())
	if s.addUsage(w, change.GetUsage()); change.GetTeams() != nil {
		w.put(teamsTable.at(0), change.GetTeams())
	}
	head := proto.CloneOf(s.head)
	head.Sequence, head.Progress = e.GetSequence(), change.GetProgress()
	s.keepHistory(w, head, tasks)
	return tasks, s.commit(w, head)
}

// load makes a Core of the unfinished tasks.
func (s *store) load(observer Observer) (*Core, error) {
	mark, err := markFrom(s.head.GetProgress())
	if err != nil {
		return nil, err
	}
	rows, err := s.db.NewIter(unfinishedTable.from(0))
	if err != nil {
		return nil, err
	}
	core := NewCore(s.head.GetQueue(), observer)
	core.Replay(mark)
	err = s.loadJobs(core)
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		var t Task
		t, err = decodeRow(rows.Value())
		core.Replay(mark, t)
	}
	return core, errors.Join(err, rows.Close())
}

// specs returns nil for a task that has none. Placement waits for it, so it reads on several cores.
func (s *store) specs(ids []TaskID) ([]*container.Spec, error) {
	const readers, leastEach = 4, 64
	specs, each := make([]*container.Spec, len(ids)), max(leastEach, len(ids)/readers+1)
	var group errgroup.Group
	for from := 0; from < len(ids); from += each {
		group.Go(func() error {
			for i := from; i < min(from+each, len(ids)); i++ {
				_, err := read(s.db, specTable.of(ids[i]), func(data []byte) (err error) {
					specs[i], err = decodeSpec(data)
					return err
				})
				if err != nil {
					return fmt.Errorf("read the spec of task %d: %w", ids[i], err)
				}
			}
			return nil
		})
	}
	return specs, group.Wait()
}

// keys returns those of some full keys that name a task. Most are new, so it asks every level's Bloom filter, where Get
// would read a block of the last.
func (s *store) keys(all []string) (map[string]*pb.KeyRow, error) {
	rows, err := s.db.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, err
	}
	found := map[string]*pb.KeyRow{}
	for _, key := range slices.Sorted(slices.Values(all)) {
		if rows.SeekPrefixGE([]byte(key)) {
			found[key] = new(pb.KeyRow)
			err = errors.Join(err, proto.Unmarshal(rows.Value(), found[key]))
		}
		err = errors.Join(err, rows.Error()) // The next seek clears it.
	}
	return found, errors.Join(err, rows.Close())
}
