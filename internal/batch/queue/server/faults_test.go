package server

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/queuetest"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/pki/pkitest"
	"sublet.example/sublet/internal/raftlog"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

func noisySpec(size int) *container.Spec {
	spec := queuetest.JobSpec()(0)
	spec.Stdin = make([]byte, size)
	_, _ = rand.Read(spec.Stdin) // It never fails.
	return spec
}

func flipABitOfATable(dir string) {
	var largest []byte
	var name string
	for _, path := range must(filepath.Glob(filepath.Join(dir, databaseFolder, "*.sst"))) {
		if data := must(os.ReadFile(path)); len(data) > len(largest) {
			largest, name = data, path
		}
	}
	file, at := must(os.OpenFile(name, os.O_WRONLY, 0)), len(largest)/2 // In place, since the database may be reading it.
	must(file.WriteAt([]byte{largest[at] ^ 1}, int64(at)))
	must(0, file.Close())
}

// openReplica returns one of three, with no log.
func openReplica(t *testing.T) *replica {
	o := loneOptions(pkitest.New(t), t.TempDir())
	r := &replica{ctx: t.Context(), options: &o}
	must(0, o.noteCopied(nil))
	must(0, r.swap(must(store.Open(nil, o.path(databaseFolder), o.Logger))))
	must(0, r.store.SetHead(&pb.Head{Format: store.Format, Queue: "q", Group: 1}))
	r.head.Store(r.store.Head())
	t.Cleanup(func() { _ = r.close() })
	return r
}

func (r *replica) applyChange(sequence uint64) {
	must(r.Apply(1, must(store.Pack(&pb.Entry{Term: 1, Sequence: sequence, Change: &pb.Change{Progress: new(pb.Progress)}}))))
}

func (r *replica) applyAhead(sequence uint64) {
	spec := must(queue.EncodeSpec(noisySpec(1 << 18)))
	must(r.Apply(1, must(store.Pack(&pb.Entry{Term: 1, Sequence: sequence, Added: []*pb.Addition{{Id: 7, Spec: spec}}}))))
}

// snapshot starts one, and returns the head that it writes.
func (r *replica) snapshot() <-chan *pb.Head {
	write, _ := r.Snapshot()
	done := make(chan *pb.Head, 1)
	go func() {
		var data bytes.Buffer
		if head := new(pb.Head); write(&data) == nil && proto.Unmarshal(data.Bytes(), head) == nil {
			done <- head
		}
		close(done)
	}()
	return done
}

func TestASchedulerWithADamagedTableDoesNotStart(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false)
	for range 8 {
		s.add("", noisySpec(1<<18))
	}
	must(0, s.replica.read(s.replica.flush))
	s.stop()
	flipABitOfATable(dir)
	started, err := New(loneOptions(ca, dir))
	if err == nil {
		_ = started.close()
	}
	if !errors.Is(err, store.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestDamageThatAReadFindsStopsTheScheduler(t *testing.T) {
	o := loneOptions(pkitest.New(t), t.TempDir())
	s, done := must(New(o)), make(chan error)
	go func() { done <- s.Run(t.Context()) }()
	id := lone{Scheduler: s}.add("", noisySpec(1<<16))
	must(0, s.replica.read(s.replica.flush))
	flipABitOfATable(o.Dir)
	_ = s.replica.read(func(s *store.Store) error { _, err := s.Specs(queue.Recipe{Task: id}); return err })
	if err := <-done; !errors.Is(err, store.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestACopyIsRefusedIfItIsDamagedAndEndsIfItCannotBeWritten(t *testing.T) {
	source := openReplica(t)
	source.applyAhead(1)
	source.applyChange(1)
	server := httptest.NewTLSServer(source)
	defer server.Close()
	peer := raftlog.Peer{Name: "peer", Address: server.Listener.Addr().String()}
	s := &Scheduler{options: loneOptions(pkitest.New(t), t.TempDir()), peerClient: server.Client()}
	s.options.Replicas = []raftlog.Peer{peer}
	least := &pb.Head{Group: 1, Sequence: 1}
	must(0, s.fetchFrom(t.Context(), peer, least, s.options.path("whole")))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := s.fetch(ctx, least, s.options.path("no/such/folder")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("a copy that can't be written: %v", err)
	}
	flipABitOfATable(source.options.Dir)
	if err := s.fetchFrom(t.Context(), peer, least, s.options.path("bad")); !strings.Contains(fmt.Sprint(err), "damaged") {
		t.Errorf("a damaged copy: %v", err)
	}
}

func TestASnapshotCoversWhatCameAheadOfAChangeAndIsOnDisk(t *testing.T) {
	r := openReplica(t)
	r.applyChange(1)
	behind := r.head.Load()
	r.applyAhead(2)
	written := r.snapshot()
	r.applyChange(2)
	least := <-written
	if least == nil || reaches(behind, least) {
		t.Fatalf("a replica that lacks the spec has reached %v", least)
	}
	crashed := filepath.Join(t.TempDir(), databaseFolder)
	must(0, r.store.LinkTo(crashed)) // It has only what was flushed.
	s := must(store.Open(nil, crashed, r.options.Logger))
	defer s.Close()
	if !reaches(s.Head(), least) || must(s.Specs(queue.Recipe{Task: 7}))[0] == nil {
		t.Errorf("the disk has %v, and the snapshot says %v", s.Head(), least)
	}
}

func TestTheLogIsKeptForACopyOnlyWhileTheDiskHasRoom(t *testing.T) {
	free := 100 * grant.GiB
	s := &Scheduler{replica: openReplica(t), diskSpace: func(string) (grant.Bytes, grant.Bytes, error) { return free, free, nil }}
	if keep := grant.Bytes(s.keepForCopy()); keep < copySlack || keep > 2*copySlack {
		t.Errorf("%v of log is kept for the copy of an empty queue", keep)
	}
	if free = 10 * grant.MiB; grant.Bytes(s.keepForCopy()) > free/2 {
		t.Errorf("%d bytes are kept with %v free", s.keepForCopy(), free)
	}
}

func TestNoSnapshotWaitsForAPeersCopy(t *testing.T) {
	r := openReplica(t)
	r.applyChange(1)
	server := httptest.NewTLSServer(r)
	defer server.Close()
	s := &Scheduler{peerClient: server.Client()}
	must(0, s.fetchFrom(t.Context(), raftlog.Peer{Address: server.Listener.Addr().String()}, r.head.Load(), filepath.Join(t.TempDir(), "copy")))
	select {
	case <-r.snapshot():
	case <-time.After(copyPatience * 2 / 3):
		t.Error("a replica that has served a copy takes no snapshot, so its log grows")
	}
}

func TestABackupThatWasTakenJustAfterACopyMayLead(t *testing.T) {
	source, r := openReplica(t), openReplica(t)
	for sequence := range uint64(3) {
		source.applyChange(1 + sequence)
	}
	must(0, source.read(source.flush))
	r.fetch = func(_ *pb.Head, into string) error { return source.store.LinkTo(into) }
	snapshot := must(proto.Marshal(&pb.Head{Format: store.Format, Group: 1, Sequence: 1}))
	must(0, r.Restore(bytes.NewReader(snapshot)))
	must(0, os.Mkdir(r.options.path(logFolder), 0o700))
	restart := func() error {
		must(0, errors.Join(r.read(r.flush), r.close(), r.open(), r.Restore(bytes.NewReader(snapshot))))
		return r.checkLog()
	}
	if err := restart(); err != nil {
		t.Fatal(err)
	}
	must(0, os.Remove(r.options.path(copiedFile)))
	if err := restart(); err != nil {
		t.Fatal("as 0.2.0 left it:", err)
	}
	r.applyChange(4)
	if err := restart(); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("with the log of the backup, and the database of later: %v", err)
	}
}

func TestALoneSchedulerWhoseChangesAreOnlyInItsLogDoesNotStartWithoutThat(t *testing.T) {
	ca, dir := pkitest.New(t), t.TempDir()
	s := alone(t, ca, dir, false)
	s.add("", queuetest.JobSpec()(0))
	s.stop()
	must(0, os.RemoveAll(filepath.Join(dir, logFolder)))
	started, err := New(loneOptions(ca, dir))
	if err == nil {
		_ = started.close()
	}
	if !errors.Is(err, store.ErrDamaged) {
		t.Fatal(err)
	}
}

func TestAReplicaWhoseDatabaseIsAheadOfItsLogDoesNotLead(t *testing.T) {
	r := openReplica(t)
	r.applyChange(1)
	r.applyChange(2)
	must(0, r.Restore(bytes.NewReader(must(proto.Marshal(&pb.Head{Format: store.Format, Group: 1})))))
	r.applyChange(1)
	if err := r.checkLog(); !errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), "put the backup") {
		t.Errorf("with an old log: %v", err)
	}
	r.applyChange(2)
	must(0, errors.Join(r.checkLog(), r.close()))
	if err := r.open(); !errors.Is(err, store.ErrDamaged) {
		t.Errorf("at its next start: %v", err)
	}
}

func TestADatabaseThatCannotBeWrittenStopsTheScheduler(t *testing.T) {
	var full atomic.Bool
	o := loneOptions(pkitest.New(t), t.TempDir())
	o.files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if full.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
			return syscall.ENOSPC
		}
		return nil
	}))
	s, done := must(New(o)), make(chan error)
	go func() { done <- s.Run(t.Context()) }()
	full.Store(true)
	var acknowledged int
	for err := error(nil); err == nil; acknowledged += oneIf(err == nil) {
		_, err = s.Submit(t.Context(), anyone, []queue.Submission{{Spec: noisySpec(1 << 19)}})
	}
	if err := <-done; !errors.Is(err, syscall.ENOSPC) {
		t.Fatal(err)
	}
	full.Store(false)
	for o.files = nil; ; time.Sleep(10 * time.Millisecond) { // A process would have exited. Here the database closes in its own time.
		if lock, err := vfs.Default.Lock(filepath.Join(o.path(databaseFolder), "LOCK")); err == nil {
			must(0, lock.Close())
			break
		}
	}
	if got := alone(t, pkitest.New(t), o.Dir, false).Counts().ByState[queue.Queued]; got < acknowledged {
		t.Errorf("%d of %d tasks are there once the disk has room", got, acknowledged)
	}
}

func TestADiskThatRefusesAnyStepOfAStartIsNotCalledDamaged(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSync, errorfs.OpOpen} {
		o := loneOptions(pkitest.New(t), t.TempDir())
		must(0, must(New(o)).close())
		o.files = errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == kind {
				return syscall.ENOSPC
			}
			return nil
		}))
		if _, err := New(o); !errors.Is(err, syscall.ENOSPC) || errors.Is(err, store.ErrDamaged) || strings.Contains(err.Error(), "empty") {
			t.Errorf("with %v refused: %v", kind, err)
		}
	}
}

func TestAQueueThatFilledItsDiskTakesTasksAgainOnceItHasEmptied(t *testing.T) {
	const room = 16 * grant.MiB
	s := alone(t, pkitest.New(t), t.TempDir(), false, func(s *Scheduler) {
		s.diskSpace = func(string) (free, size grant.Bytes, _ error) {
			err := s.replica.read(func(s *store.Store) error {
				free = grant.GiB + room - grant.Bytes(s.Metrics().Total().TablesSize)
				return nil
			})
			return free, 100 * grant.GiB, err
		}
	})
	submit := func() ([]queue.TaskID, error) {
		return s.Submit(t.Context(), anyone, []queue.Submission{{Spec: noisySpec(1 << 19)}})
	}
	var all []queue.TaskID
	ids, err := submit()
	for ; err == nil; ids, err = submit() {
		all = append(all, ids...)
		must(0, s.replica.read(s.replica.flush))
	}
	for _, id := range all {
		must(s.Cancel(t.Context(), anyone, id))
	}
	for by := time.Now().Add(time.Minute); errors.Is(err, queue.ErrFull) && time.Now().Before(by); _, err = submit() {
		time.Sleep(100 * time.Millisecond)
	}
	if err != nil {
		t.Fatal(err)
	}
}
