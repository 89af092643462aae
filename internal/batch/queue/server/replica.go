package server

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"runtime/debug"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// replica is the state machine of the queue's log: a store, and while this scheduler does not lead, a Core that follows it.
//
// The store is on disk already, so a snapshot of the log is only a Head: the store had flushed at least that much.
// A restart copies nothing, and skips the entries that the store has. A store that is behind a snapshot, because it is
// old or missing, is replaced with a peer's files (copy.go).
type replica struct {
	ctx     context.Context
	options *Options
	fetch   func(least *pb.Head, into string) error // Waits until a peer has given its files.
	fail    func(error)                             // Stops the scheduler. Optional.

	head atomic.Pointer[pb.Head] // The store's, for any goroutine.
	// compared is the first session that has seen this queue since the process started, or zero. No folder is put back under a running one.
	compared atomic.Uint64
	term     func() uint64 // Raft's present one. Optional.
	loaded   atomic.Bool   // It has a Core, or a term has.

	swapping sync.RWMutex // Held to replace or close store, and shared by those who read it beside the log.
	store    *store.Store // Nil while it is being replaced, and once closed.

	applying  sync.Mutex  // Taken before swapping.
	warm      *queue.Core // Nil while a term has it.
	logged    uint64      // The last change that the log has given, whether or not the store had it.
	copies    bool        // The log's snapshot has changes, so an empty replica copies the database.
	origin    origin
	midChange bool // Specs or output have come ahead of the next change.
}

// Apply returns whether the entry took effect.
func (r *replica) Apply(term uint64, data []byte) (any, error) {
	r.applying.Lock()
	defer r.applying.Unlock()
	if r.store == nil {
		return nil, errNoCopy
	}
	e, err := store.UnpackAfter(data, r.store.Head().GetSequence())
	if err != nil {
		return nil, err
	}
	if e.GetTerm() == term && e.GetChange() != nil {
		r.logged = max(r.logged, e.GetSequence())
	}
	switch last := r.store.Head().GetSequence(); {
	case e.GetTerm() != term || e.GetSequence() <= last:
		return false, nil
	case e.GetSequence() > last+1:
		return nil, r.options.damaged(fmt.Errorf("its database ends at change %d, and its log goes on from %d", last, e.GetSequence()))
	}
	if r.compared.Load() == 0 && r.term != nil && e.GetChange().GetProgress().GetVouched() > r.store.Head().GetProgress().GetVouched() &&
		!e.GetChange().GetFirst() && term == r.term() {
		r.compared.CompareAndSwap(0, e.GetChange().GetProgress().GetSession()) // The mark rises only in a session, and this is no replay.
	}
	tasks, err := r.store.Apply(e)
	if err != nil {
		return nil, fmt.Errorf("write the queue in %s: %w", r.options.Dir, err)
	}
	r.head.Store(r.store.Head())
	if change := e.GetChange(); change != nil && (change.GetUnwitnessed() || r.origin.doubts(e.GetSequence()-1)) && r.term != nil && term == r.term() {
		if err := r.origin.settle(r.options.path(originFile), e.GetSequence()); err != nil {
			return nil, err
		}
	}
	r.midChange = e.GetChange() == nil
	if r.warm != nil && e.GetChange() != nil {
		mark, err := queue.DecodeMark(e.GetChange().GetProgress())
		if err != nil {
			return nil, err
		}
		secrets, err := r.store.OpenSecrets(e.GetChange().GetSecrets())
		if err != nil {
			return nil, err
		}
		r.warm.ReplaySecrets(secrets...)
		r.warm.ReplayTeams(e.GetChange().GetTeams())
		r.warm.ReplayRecentUse(e.GetChange().GetRecentUse())
		r.warm.ReplayJobs(e.GetChange().GetJobs()...)
		r.warm.Replay(mark, tasks...)
		gctune.Limit(r.warm.MemoryLimit())
	}
	return true, nil
}

// Snapshot names the next change if entries have come ahead of it. With the last one, a replica that had only come as far
// as that would keep its store, and never see those entries.
func (r *replica) Snapshot() (write func(io.Writer) error, release func()) {
	r.applying.Lock()
	defer r.applying.Unlock()
	head := r.head.Load()
	least := head.GetSequence() + uint64(oneIf(r.midChange))
	return func(w io.Writer) error {
		for head.GetSequence() < least {
			if err := mono.Sleep(r.ctx, retryEvery); err != nil {
				return err
			}
			head = r.head.Load()
		}
		if err := r.read(r.flush); err != nil {
			return err
		}
		return writeHead(w, head)
	}, func() {}
}

func (r *replica) flush(s *store.Store) error { return s.Flush(r.ctx) }

func writeHead(w io.Writer, head *pb.Head) error {
	data, err := proto.Marshal(head)
	if err == nil {
		_, err = w.Write(data)
	}
	return err
}

func (r *replica) Restore(from io.Reader) error {
	least := new(pb.Head)
	data, err := io.ReadAll(from)
	if err == nil {
		err = errors.Join(proto.Unmarshal(data, least), store.CheckFormat(least), r.options.checkPool(least))
	}
	if err != nil {
		return err
	}
	r.applying.Lock()
	defer r.applying.Unlock()
	r.logged, r.copies = least.GetSequence(), least.GetSequence() > 0
	if !reaches(r.head.Load(), least) {
		if err := r.replace(least); err != nil {
			return err
		}
	} else if r.warm != nil {
		return nil
	}
	return r.warmUp()
}

func reaches(head, least *pb.Head) bool {
	return head.GetGroup() == least.GetGroup() && head.GetSequence() >= least.GetSequence()
}

// replace drops the store first, so that a disk needs room for only one.
func (r *replica) replace(least *pb.Head) error {
	if least.GetAlone() && least.GetSequence() > 0 {
		return r.options.damaged(fmt.Errorf("its database has %d of at least %d changes", r.head.Load().GetSequence(), least.GetSequence()))
	}
	r.warm = nil
	r.loaded.Store(false)
	dir := r.options.path(databaseFolder)
	if err := errors.Join(r.swap(nil), os.RemoveAll(r.options.path(purgedFile)), discard(dir), os.RemoveAll(r.options.path(copiedFile))); err != nil {
		return err
	}
	if least.GetSequence() > 0 {
		if err := r.fetch(least, dir); err != nil {
			return err
		}
	}
	s, err := r.options.openStore()
	if err != nil {
		return err
	}
	if least.GetSequence() == 0 {
		err = s.SetHead(least)
	}
	if err == nil && !reaches(s.Head(), least) {
		err = r.options.damaged(errors.New("a peer's copy is incomplete"))
	}
	if err == nil {
		err = r.options.noteCopied(s.Head())
	}
	return errors.Join(err, r.swap(s))
}

// discard removes a folder so that a crash leaves all of it or none.
func discard(dir string) error {
	if err := os.Rename(dir, dir+scratchSuffix); err != nil {
		return err
	}
	return os.RemoveAll(dir + scratchSuffix)
}

// swap closes the store, if there is one, and takes another, which may be nil.
func (r *replica) swap(next *store.Store) (err error) {
	r.swapping.Lock()
	defer r.swapping.Unlock()
	if r.store != nil {
		err = r.store.Close()
	}
	if r.store = next; next != nil {
		r.head.Store(next.Head())
		if r.fail != nil {
			context.AfterFunc(next.Sound(), func() { r.fail(context.Cause(next.Sound())) })
		}
	} else {
		r.head.Store(new(pb.Head))
	}
	return err
}

func (r *replica) close() error {
	r.applying.Lock()
	defer r.applying.Unlock()
	r.origin.leave(r.options.path(originFile), r.head.Load().GetSequence())
	return r.swap(nil)
}

var errNoCopy = fmt.Errorf("%w: it has no copy of the queue", ErrStandby)

// read runs f beside the log's entries. It must not use the store's head.
func (r *replica) read(f func(*store.Store) error) error {
	r.swapping.RLock()
	defer r.swapping.RUnlock()
	if r.store == nil {
		return errNoCopy
	}
	return f(r.store)
}

func (r *replica) warmUp() (err error) {
	if r.warm, err = r.store.Load(r.options.Observer); err != nil {
		return r.options.damaged(err)
	}
	gctune.Limit(r.warm.MemoryLimit())
	r.loaded.Store(true)
	return nil
}

// lend hands the Core to a term, with the head that it reflects.
func (r *replica) lend() (*queue.Core, *pb.Head) {
	r.applying.Lock()
	defer r.applying.Unlock()
	core := r.warm
	r.warm = nil
	return core, r.head.Load()
}

// takeBack follows a term. Its Core may hold changes that were never committed, so a new one is read from the store.
func (r *replica) takeBack() error {
	r.loaded.Store(false)
	debug.FreeOSMemory() // So that the process never holds both.
	r.applying.Lock()
	defer r.applying.Unlock()
	if r.warm != nil || r.store == nil {
		r.loaded.Store(r.warm != nil)
		return nil
	}
	return r.warmUp()
}
