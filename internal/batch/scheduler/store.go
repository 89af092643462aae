package scheduler

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
)

const (
	folderPrefix = "queue-"
	fileName     = "tasks"
	// A file is rewritten once it is this far past twice its snapshot, in bytes or in changes. Changes compress to a
	// few bytes each, so bytes alone would not bound the time that a restart takes.
	slackBytes   = 16 << 20
	slackChanges = 200_000
)

// errDeposed means that another scheduler has the pool or the queue.
var errDeposed = errors.New("another scheduler has taken over")

// store is a queue on disk: one file, in a folder whose name carries a generation.
//
// A lock would let a frozen scheduler shut out its standby. So a successor takes the queue by renaming the folder,
// and only then reads it, and a write counts only if the folder still has its name afterwards. Whatever counted is
// thus read by the successor. The successor works on a copy, which its predecessor's open file can't reach.
type store struct {
	folder      string
	file        *os.File
	size        int64
	limit       int64 // The size at which the file is rewritten.
	changesLeft int   // Until it is rewritten.

	rewriting chan rewritten // Nil unless a rewrite is under way.
	rewriteAt int64          // The size of the file when its snapshot was taken.
}

type rewritten struct {
	file *os.File
	err  error
}

// takeStore takes the queue in dir from whoever has it, or makes one.
func takeStore(dir string) (*store, Snapshot, error) {
	folder, err := takeFolder(dir)
	if err != nil {
		return nil, Snapshot{}, fmt.Errorf("take the queue in %s: %w", dir, err)
	}
	s := &store{folder: folder}
	snapshot, err := s.load()
	if err != nil {
		return nil, Snapshot{}, fmt.Errorf("read the queue %s: %w", filepath.Join(folder, fileName), err)
	}
	return s, snapshot, nil
}

func takeFolder(dir string) (string, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return "", err
	}
	names, err := fs.Glob(os.DirFS(dir), folderPrefix+"*")
	if err != nil {
		return "", err
	}
	if len(names) > 1 {
		return "", fmt.Errorf("it holds more than one: %s", strings.Join(names, ", "))
	}
	folder := filepath.Join(dir, folderPrefix+"1")
	if len(names) == 0 {
		err = os.Mkdir(folder, 0o700)
	} else {
		generation, bad := strconv.ParseUint(strings.TrimPrefix(names[0], folderPrefix), 10, 63)
		if bad != nil {
			return "", fmt.Errorf("%s is not a queue", names[0])
		}
		folder = filepath.Join(dir, folderPrefix+strconv.FormatUint(generation+1, 10))
		err = os.Rename(filepath.Join(dir, names[0]), folder)
	}
	if err != nil {
		return "", err
	}
	return folder, errors.Join(syncFolder(dir), syncFolder(filepath.Dir(filepath.Clean(dir))))
}

func (s *store) load() (Snapshot, error) {
	// 40 random bits tell this queue's containers from those of every other queue that the cluster has seen.
	snapshot := Snapshot{Queue: strings.ToLower(rand.Text()[:8]), Mark: Mark{Next: 1}}
	fill := func(w io.Writer) error { return writeSnapshot(w, snapshot) }
	data, err := os.ReadFile(filepath.Join(s.folder, fileName))
	if err == nil {
		var good int
		snapshot, good, err = readQueue(data)
		fill = func(w io.Writer) error { _, err := w.Write(data[:good]); return err }
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Snapshot{}, err
	}
	file, err := s.draft(fill)
	if err == nil {
		err = s.install(file)
	}
	s.changesLeft = 0 // How much of the file is dead weight is unknown, so a rewrite comes first.
	return snapshot, err
}

// draft writes the next file. It always makes a new one, because a predecessor may still be writing its own draft.
func (s *store) draft(fill func(io.Writer) error) (*os.File, error) {
	path := filepath.Join(s.folder, fileName+".draft")
	if err := os.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, err
	}
	if err := errors.Join(fill(file), file.Sync()); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

// install makes a synced draft the file.
func (s *store) install(draft *os.File) error {
	size, err := draft.Seek(0, io.SeekEnd)
	if err == nil {
		err = os.Rename(draft.Name(), filepath.Join(s.folder, fileName))
	}
	if err != nil {
		return errors.Join(err, draft.Close())
	}
	if s.file != nil {
		go s.file.Close() // Freeing its blocks takes a while, and everything in it is in the draft.
	}
	s.file, s.size, s.limit = draft, size, 2*size+slackBytes
	return syncFolder(s.folder)
}

// save makes changes durable. After an error the store is of no further use.
func (s *store) save(changes Changes) error {
	s.changesLeft -= len(changes.Tasks)
	n, err := writeFrame(s.file, "", changes)
	if s.size += n; err == nil {
		err = s.file.Sync()
	}
	if err == nil {
		err = s.finishRewrite()
	}
	if deposed := s.check(); deposed != nil || err == nil {
		return deposed
	}
	return fmt.Errorf("write the queue in %s: %w", s.folder, err)
}

// check returns errDeposed if a successor has taken the queue.
func (s *store) check() error {
	_, err := os.Stat(s.folder)
	if errors.Is(err, fs.ErrNotExist) {
		return errDeposed
	}
	return err
}

// wantsRewrite reports whether the file holds enough dead weight for startRewrite.
func (s *store) wantsRewrite() bool {
	return s.rewriting == nil && (s.size > s.limit || s.changesLeft <= 0)
}

// startRewrite writes a new file in the background, from a snapshot of about so many tasks. The snapshot must
// have begun at exactly what is saved.
func (s *store) startRewrite(tasks int, finish func() Snapshot) {
	done := make(chan rewritten, 1)
	s.rewriting, s.rewriteAt, s.changesLeft = done, s.size, tasks+slackChanges
	go func() {
		snapshot := finish()
		file, err := s.draft(func(w io.Writer) error { return writeSnapshot(w, snapshot) })
		done <- rewritten{file, err}
	}()
}

// finishRewrite moves to the new file if it is ready, with the changes that were saved meanwhile.
func (s *store) finishRewrite() error {
	select {
	case r := <-s.rewriting:
		if s.rewriting = nil; r.err != nil {
			return r.err
		}
		_, err := io.Copy(r.file, io.NewSectionReader(s.file, s.rewriteAt, s.size-s.rewriteAt))
		if err := errors.Join(err, r.file.Sync()); err != nil {
			return errors.Join(err, r.file.Close())
		}
		return s.install(r.file)
	default:
		return nil
	}
}

// close can lose nothing: whatever counts is synced.
func (s *store) close() {
	if s.rewriting != nil {
		if r := <-s.rewriting; r.err == nil {
			_ = r.file.Close()
		}
	}
	_ = s.file.Close()
}

func syncFolder(path string) error {
	folder, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}
