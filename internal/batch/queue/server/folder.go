package server

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/durable"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/internal/raftlog"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// What a data folder holds.
const (
	logFolder = "log"
	// databaseFolder has a name at which release 0.1.0 stops, where it would otherwise start an empty queue beside this one.
	databaseFolder = "queue-db"
	// foundingFile says that the database is the whole queue, and that the log is yet to be made for it.
	foundingFile = "founding"
	// mismatchedFile says that the database was found to be ahead of the log.
	mismatchedFile = "mismatched"
	// copiedFile has the number of the last change that the database may have without the log.
	copiedFile = "copied"
	// purgedFile has the number of the change that brought the secrets' key, once the folder holds no value from before that.
	purgedFile    = "purged"
	scratchSuffix = ".tmp"
)

// loneMember is the group of a scheduler that has no replicas. Nobody dials it.
var loneMember = raftlog.Peer{Name: "scheduler", Address: "localhost:7410"}

var errInUse = errors.New("another scheduler is using it; give each scheduler a --data folder of its own")

func (o *Options) path(name string) string { return filepath.Join(o.Dir, name) }
func (o *Options) alone() bool             { return len(o.Replicas) == 1 }

func (o *Options) damaged(cause error) error {
	if err := raftlog.Unusable(o.Dir, cause); err != nil {
		return err
	}
	if errors.Is(cause, store.ErrFormat) || errors.Is(cause, store.ErrKeyMissing) {
		return fmt.Errorf("%s: %w", o.Dir, cause)
	}
	if cause = raftlog.WithoutAdvice(cause); !errors.Is(cause, store.ErrDamaged) {
		cause = fmt.Errorf("%w: %s: %w", store.ErrDamaged, o.Dir, cause)
	}
	if o.alone() {
		return fmt.Errorf("%w. This was the only copy of the queue: put back a backup, or empty the folder to go on without its tasks", cause)
	}
	return fmt.Errorf("%w. Empty the folder and start again, and this scheduler copies the queue from the others", cause)
}

func (o *Options) checkPool(head *pb.Head) error {
	if pool := head.GetPool(); pool != "" && pool != o.Client.Pool {
		return fmt.Errorf("the queue in %s belongs to pool %s, not %s: give each pool a --data folder of its own", o.Dir, pool, o.Client.Pool)
	}
	return nil
}

func (o *Options) openStore() (*store.Store, error) {
	s, err := store.Open(o.files, o.path(databaseFolder), o.Logger)
	if err != nil {
		return nil, err
	}
	if !o.isPurged(s.Head()) {
		err = os.RemoveAll(o.path(purgedFile)) // It is of another database, as when a backup is written over the folder.
	}
	if err := errors.Join(err, s.UseKeys(o.SecretsKeys)); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	return s, nil
}

// lockFolder keeps other schedulers out of a folder until the file is closed.
func lockFolder(dir string) (*os.File, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return nil, err
	}
	if err = syscall.Flock(int(folder.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); errors.Is(err, syscall.EWOULDBLOCK) {
		err = errInUse
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%s: %w", dir, err), folder.Close())
	}
	return folder, nil
}

// newHead is that of an empty queue. Its 40 random bits tell its containers from those of every other queue.
func (o *Options) newHead() *pb.Head {
	return &pb.Head{Format: store.Format, Queue: strings.ToLower(rand.Text()[:8]), Pool: o.Client.Pool}
}

// open opens the store, and founds a log for it where that needs no peer: for a lone scheduler's first queue, for one
// that was converted, and for a lone scheduler's that is now to be one of three. The other two then copy it.
func (r *replica) open() error {
	o := r.options
	if exists(o.path(mismatchedFile)) {
		return o.mismatched()
	}
	scratch, err := fs.Glob(os.DirFS(o.Dir), "*"+scratchSuffix)
	for _, name := range scratch {
		err = errors.Join(err, os.RemoveAll(o.path(name)))
	}
	if err != nil {
		return err
	}
	if hasLegacy(o) {
		return fmt.Errorf("%s holds a queue of release 0.1.0: run 'sublet convert-queue --data %[1]s --pool %s' once, and then start the scheduler", o.Dir, o.Client.Pool)
	}
	s, err := o.openStore()
	if err != nil {
		return o.damaged(err)
	}
	if err := errors.Join(r.swap(s), o.checkPool(s.Head())); err != nil {
		return err
	}
	if err := s.Verify(o.path(databaseFolder)); err != nil {
		return o.damaged(err)
	}
	if !exists(o.path(copiedFile)) { // It is new, or of 0.2.0, or was stopped just as its copy arrived.
		if err := o.noteCopied(s.Head()); err != nil {
			return err
		}
	}
	if s.Head().GetQueue() != "" {
		r.origin.noteQueue(o.path(originFile))
	}
	if err := r.origin.check(o.path(originFile)); err != nil {
		return err
	}
	switch {
	case exists(o.path(foundingFile)):
	case !exists(o.path(logFolder)) && (s.Head().GetSequence() > 0 || s.Head().GetAlone()): // Until its first flush, all changes are only in the log.
		return o.damaged(errors.New("its log is missing"))
	case !exists(o.path(logFolder)) && o.alone():
		o.Logger.Warn("found no queue, so an empty one starts; if this pool had one, its tasks are lost", "dir", o.Dir)
	case s.Head().GetAlone() && !o.alone():
		if err := errors.Join(raftlog.Salvage(o.path(logFolder), r), r.flush(s)); err != nil {
			return o.damaged(err)
		}
	case s.Head().GetGroup() != 0 && !s.Head().GetAlone() && o.alone():
		return fmt.Errorf("%s holds one of three copies of a queue: set --replicas and --name", o.Dir)
	default:
		return nil
	}
	return r.found()
}

func (r *replica) found() error {
	o, s := r.options, r.store
	if err := markFounding(o); err != nil {
		return err
	}
	if err := os.RemoveAll(o.path(logFolder)); err != nil {
		return err
	}
	head := proto.CloneOf(s.Head())
	if head.GetQueue() == "" {
		head = o.newHead()
	}
	_, err := raftlog.Found(o.path(logFolder), o.Name, o.Replicas, func(group grant.ClusterID, w io.Writer) error {
		head.Group, head.Alone = uint64(group), o.alone()
		return errors.Join(s.SetHead(head), writeHead(w, head))
	})
	if err != nil {
		return fmt.Errorf("start the queue's log in %s: %w", o.Dir, err)
	}
	r.head.Store(head)
	return errors.Join(os.Remove(o.path(foundingFile)), durable.Sync(o.Dir))
}

func markFounding(o *Options) error {
	return errors.Join(os.WriteFile(o.path(foundingFile), nil, 0o600), durable.Sync(o.Dir), durable.Sync(filepath.Dir(filepath.Clean(o.Dir))))
}

// exists says yes when it can't tell, so that nothing is founded over a queue that can't be seen.
func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func diskSpace(dir string) (free, size grant.Bytes, err error) {
	var disk syscall.Statfs_t
	err = syscall.Statfs(dir, &disk)
	return grant.Bytes(disk.Bavail) * grant.Bytes(disk.Bsize), grant.Bytes(disk.Blocks) * grant.Bytes(disk.Bsize), err
}
