// Package store keeps one replica's copy of the queue on disk. It applies the entries of the queue's log in order, and answers
// reads beside that. It knows nothing of leaders or callers.
package store

import (
	"context"
	"encoding/binary"
	"errors"
	"log/slog"
	"math"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/raftlog"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// ErrDamaged marks a data folder whose content is not what was written.
var ErrDamaged = raftlog.ErrDamaged

// table is the first byte of a key in the database.
type table byte

// The tables. Their letters are stored.
const (
	headTable       table = 'h' // The one Head.
	unfinishedTable table = 'u' // A Row for each task id.
	finalTable      table = 'f' // The same.
	specTable       table = 's' // A Spec for the id of each task that is unfinished, or may be revived.
	periodTable     table = 'G' // A Usage for each team and each of the last day's periods.
	attemptTable    table = 'A' // An AttemptRow for each task id that has one.
	shownSpecTable  table = 'S' // A RedactedSpec for each listed job's id.
	keyTable        table = 'k' // A KeyRow for each scope and key.
	keyOfTable      table = 'n' // The scope and key for each task id.
	keyedTable      table = 'a' // A Finished for each number in Head.keyed.
	unkeyedTable    table = 'b' // The same for Head.unkeyed.
	jobTable        table = 'j' // A JobRow for each listed job's id.
	jobSpecTable    table = 'm' // A Spec for each of those that is open, or may be revived.
	openJobTable    table = 'o' // Nothing, for each that is open.
	finalJobTable   table = 'e' // Nothing, for each final one's age and id.
	teamsTable      table = 't' // The one Teams.
	recentUseTable  table = 'r' // The one RecentUse.
	teamUsageTable  table = 'g' // A Usage for each day and team.
	jobUsageTable   table = 'p' // The same for each day, team and job.
	outputTable     table = 'w' // A KeptOutput for each task id, and after it the pieces, by part and number.
	heldTable       table = 'x' // An OutputHeld for each id that output is kept with.
	teamHeldTable   table = 'y' // The same for each team.
	secretTable     table = 'z' // A SecretRow for each name and team.
	checkpointTable table = 'c' // Nothing, for each final task whose checkpoint is yet to be deleted.
	resumableTable  table = 'C' // Its job's id, for each such task that a retry of that job could resume. It is not in the last table.
	retryKeyTable   table = 'R' // Nothing, for each job's id and each key with which it was retried.
	dependantTable  table = 'd' // Nothing, for each job's id and that of one that was submitted to wait for it.
)

func (t table) at(n uint64) []byte        { return binary.BigEndian.AppendUint64([]byte{byte(t)}, n) }
func (t table) of(id queue.TaskID) []byte { return t.at(uint64(id)) }
func (t table) from(id queue.TaskID) *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: t.of(id), UpperBound: []byte{byte(t) + 1}}
}

// FullKey is a key with its scope, as the store files it. A key holds no space.
func FullKey(scope, key string) string { return string(rune(keyTable)) + key + " " + scope }

// Store is one replica's copy of the queue, in a Pebble database. It has no write-ahead log of its own: after a crash it
// is back at some earlier change, whole, and the Raft log has the rest. Only one goroutine may apply; any may read.
type Store struct {
	db   *pebble.DB
	keys Keyring
	head *pb.Head // Empty in a new database. It is replaced, never changed.
	// recentUsage has some of the stored sums, by key. Only the goroutine that applies uses it.
	recentUsage  map[string]*pb.Usage
	newestPeriod uint32                                   // Of the usage that it has applied.
	redacted     struct{ failed, others redactionBudget } // The same goes for this.

	// After a failed write the database itself would try for ever, and keep every commit waiting once its memory is full.
	sound      context.Context
	committing sync.WaitGroup
}

// Open opens the database in a folder, or makes an empty one. files is nil for the real file system.
func Open(files vfs.FS, dir string, log *slog.Logger) (*Store, error) {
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
	s := &Store{db: db, head: new(pb.Head), sound: sound, recentUsage: map[string]*pb.Usage{}}
	found, err := read(db, headTable.at(0), func(data []byte) error { return proto.Unmarshal(data, s.head) })
	if err == nil && found {
		err = CheckFormat(s.head)
	}
	if err != nil {
		return nil, errors.Join(err, db.Close())
	}
	return s, nil
}

// Head returns how far the store has come. Only the goroutine that applies may call it.
func (s *Store) Head() *pb.Head { return s.head }

// Sound ends, with the cause, when a write fails or damage is found.
func (s *Store) Sound() context.Context { return s.sound }

// Metrics returns the database's.
func (s *Store) Metrics() *pebble.Metrics { return s.db.Metrics() }

// LinkTo makes a folder with a copy of all that was flushed, out of hard links.
func (s *Store) LinkTo(dir string) error { return s.db.Checkpoint(dir) }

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
	age   time.Duration             // The queue's, if it applies a change.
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

func (s *Store) commit(w *write, head *pb.Head) error {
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

// Flush makes all that was committed durable.
func (s *Store) Flush(ctx context.Context) error {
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

// Close does not wait for a database that has failed, whose commits may never end.
func (s *Store) Close() error {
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

// SetHead changes the head durably.
func (s *Store) SetHead(head *pb.Head) error {
	return errors.Join(s.commit(&write{batch: s.db.NewBatch()}, head), s.Flush(context.Background()))
}

// Apply stores the next entry, and returns the tasks of its change.
func (s *Store) Apply(e *pb.Entry) ([]queue.Task, error) {
	w := &write{batch: s.db.NewBatch(), held: map[string]*pb.OutputHeld{}}
	change := e.GetChange()
	w.age = time.Duration(change.GetProgress().GetAgeMicros()) * time.Microsecond
	if change.GetFirst() {
		w.check(w.batch.DeleteRange(specTable.at(s.head.GetProgress().GetNextTask()), specTable.at(math.MaxUint64), nil))
	}
	for _, added := range e.GetAdded() {
		w.set(specTable.at(added.GetId()), added.GetSpec())
	}
	s.dropReplacedOutput(w, e)
	for _, p := range e.GetPieces() {
		w.set(pieceKey(queue.TaskID(p.GetTask()), p.GetPart(), p.GetNumber()), p.GetData())
	}
	if change == nil {
		return nil, s.commit(w, s.head)
	}
	for _, row := range change.GetKeys() {
		key := []byte(FullKey(row.GetScope(), row.GetKey()))
		w.put(key, &pb.KeyRow{Id: row.GetId(), Digest: row.GetDigest()})
		w.set(keyOfTable.at(row.GetId()), key)
	}
	tasks := s.applyRows(w, change.GetRows())
	s.applyAttempts(w, change.GetAttempts())
	applyCheckpoints(w, tasks, change.GetDeletedCheckpoints())
	s.applySecrets(w, change)
	s.applyOutputs(w, change.GetOutputs())
	s.applyJobs(w, change.GetJobs(), change.GetProgress().GetAgeMicros())
	s.forgetJobs(w, change.GetProgress().GetAgeMicros())
	if s.addUsage(w, change.GetUsage(), change.GetPeriodUsage()); change.GetTeams() != nil {
		w.put(teamsTable.at(0), change.GetTeams())
	}
	if change.GetRecentUse() != nil {
		w.put(recentUseTable.at(0), change.GetRecentUse())
	}
	head := proto.CloneOf(s.head)
	head.Sequence, head.Progress, head.Format = e.GetSequence(), change.GetProgress(), max(head.GetFormat(), e.GetFormat())
	if key := change.GetSecretsKey(); key != "" {
		head.SecretsKey, head.SecretsKeySince = key, e.GetSequence()
	}
	s.keepHistory(w, head, tasks)
	return tasks, s.commit(w, head)
}

// Load makes a Core of the unfinished tasks.
func (s *Store) Load(observer queue.Observer) (*queue.Core, error) {
	mark, err := queue.DecodeMark(s.head.GetProgress())
	if err != nil {
		return nil, err
	}
	rows, err := s.db.NewIter(unfinishedTable.from(0))
	if err != nil {
		return nil, err
	}
	core := queue.NewCore(s.head.GetQueue(), observer)
	core.Replay(mark)
	secrets, err := s.Secrets()
	core.ReplaySecrets(secrets...)
	err = errors.Join(err, s.loadJobs(core))
	for rows.First(); rows.Valid() && err == nil; rows.Next() {
		var t queue.Task
		t, err = queue.DecodeRow(rows.Value())
		core.Replay(mark, t)
	}
	return core, errors.Join(err, rows.Close())
}

// Keys returns those of some full keys that name a task. Most are new, so it asks every level's Bloom filter, where Get
// would read a block of the last.
func (s *Store) Keys(all []string) (map[string]*pb.KeyRow, error) {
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

// Reclaim stores the deletions that are only in memory. It also rewrites the specs, if most are dead and the live ones fit the free disk.
func (s *Store) Reclaim(ctx context.Context, live, free grant.Bytes) error {
	from, to := jobSpecTable.at(0), []byte{byte(specTable) + 1}
	if err := s.Flush(ctx); err != nil {
		return err
	}
	used, err := s.db.EstimateDiskUsage(from, to)
	if err != nil || 2*live > min(grant.Bytes(used), free) {
		return err
	}
	return s.db.Compact(ctx, from, to, false)
}
