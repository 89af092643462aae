// Package results saves tasks' outputs in a folder of this machine.
//
// An output arrives whole in a [Draft], and gets its place by renames, which are undone if one fails. A task can leave a link to
// anywhere in its output, so no link in the folder is followed. Its [os.Root] holds against one that appears meanwhile.
package results

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/container"
)

// Folder is where outputs are saved.
type Folder struct {
	root     *os.Root
	setAside atomic.Int64
	pruned   atomic.Bool

	mu      sync.Mutex
	changed map[string]bool   // The folders whose names Close syncs.
	laid    map[string]string // What has been placed since Open, with the task's name for it.
	aside   map[string]string // Where in Stale the older entries are that Replace has kept.
}

// Open opens a folder that exists.
func Open(dir string) (*Folder, error) {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return nil, err
	}
	return &Folder{root: root, laid: map[string]string{}, aside: map[string]string{}, changed: map[string]bool{}}, nil
}

// Create is [Open] for a folder that may have to be made.
func Create(dir string) (*Folder, error) {
	f, err := Open(dir)
	parent, name := path.Split(strings.TrimRight(dir, "/"))
	if !errors.Is(err, fs.ErrNotExist) || dir == "." {
		return f, err
	}
	above, err := Create(cmp.Or(parent, "."))
	if err != nil {
		return nil, err
	}
	if name != "." && name != ".." {
		err = errors.Join(above.root.MkdirAll(name, 0o777), above.sync("."))
	}
	if err := errors.Join(err, above.Close()); err != nil {
		return nil, err
	}
	return Open(dir)
}

// Close returns once the names of all that was saved are on the disk.
func (f *Folder) Close() error {
	changed := slices.Sorted(maps.Keys(f.changed))
	for _, dir := range slices.Backward(changed) {
		if f.pruned.Load() && strings.HasPrefix(dir+"/", Stale+"/") {
			_ = f.root.Remove(dir) // If nothing has stayed in it.
		}
	}
	return errors.Join(f.sync(changed...), f.root.Close())
}

// Place is where an output goes in a [Folder].
type Place struct {
	name   string                  // Of the file or the folder, or of the folder that a glob's matches go into.
	source string                  // The task's name for that.
	takes  func(entry string) bool // Nil for a file.
	glob   bool
}

// PlaceOf takes an output's local name, its name in the spec, and whether that spec packs outputs.
func PlaceOf(local, output string, pack bool) Place {
	p := Place{name: path.Clean(local), source: path.Clean(output)}
	if pack && container.IsArchive(output) {
		_, p.takes = container.SplitArchive(output)
		if p.glob = !strings.HasSuffix(output, "/"); p.glob {
			p.name, p.source = path.Dir(p.name), path.Dir(p.source)
		}
	}
	return p
}

func (p Place) packed() bool { return p.takes != nil }

// Compare orders places so that each folder is saved before anything makes it on the way to something else.
func (p Place) Compare(o Place) int {
	last := func(is bool) int {
		if is {
			return 1
		}
		return 0
	}
	return cmp.Or(last(!p.packed())-last(!o.packed()), cmp.Compare(p.name, o.name), last(p.glob)-last(o.glob))
}

// SharesFolder reports whether two globs put their matches in one folder.
func (p Place) SharesFolder(o Place) bool { return p.glob && o.glob && p.name == o.name }

// folder is the one that has the output's files.
func (p Place) folder() string {
	if p.packed() {
		return p.name
	}
	return path.Dir(p.name)
}

// obstacleError is a file or a link that stands where a folder is needed.
type obstacleError struct {
	name string
	mode fs.FileMode
}

func (e obstacleError) Error() string {
	if e.mode&fs.ModeSymlink != 0 {
		return e.name + " is a link, which is not followed, since a task may have left it"
	}
	return "the folder " + e.name + ": not a directory"
}

// isSpecial reports whether something is neither file, folder nor link. Some program counts on it, and it is no older result.
func isSpecial(info fs.FileInfo) bool { return info.Mode().Type()&^(fs.ModeDir|fs.ModeSymlink) != 0 }

// reach returns the deepest folder on the way to dir that exists.
func (f *Folder) reach(dir string) (string, error) {
	at := "."
	for part := range strings.SplitSeq(dir, "/") {
		next := path.Join(at, part)
		info, err := f.look(next)
		if info == nil {
			return at, err
		} else if !info.IsDir() {
			return at, obstacleError{next, info.Mode()}
		}
		at = next
	}
	return at, nil
}

// look returns nil, and no error, if nothing has the name.
func (f *Folder) look(name string) (fs.FileInfo, error) {
	info, err := f.root.Lstat(name)
	if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	return info, err
}

// entries does without [os.Root.FS], which refuses names that are not UTF-8.
func (f *Folder) entries(dir string) ([]string, error) {
	opened, err := f.root.OpenFile(dir, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer opened.Close()
	names, err := opened.Readdirnames(0)
	slices.Sort(names)
	return names, err
}

// walk visits a folder before its entries, and leaves out those of one that the task has made unreadable.
func (f *Folder) walk(name string, visit func(name string, info fs.FileInfo) error) error {
	info, err := f.look(name)
	if info != nil {
		err = visit(name, info)
	}
	var entries []string
	if err == nil && info != nil && info.IsDir() {
		entries, err = f.entries(name)
	}
	if errors.Is(err, fs.ErrPermission) {
		return nil
	}
	for _, entry := range entries {
		err = errors.Join(err, f.walk(path.Join(name, entry), visit))
	}
	return err
}

// unlock lets a folder be filled, emptied, or moved to another, until relock is called with the name that it has by then.
func (f *Folder) unlock(name string, info fs.FileInfo) (relock func(name string) error, _ error) {
	if !info.IsDir() || info.Mode()&0o700 == 0o700 {
		return func(string) error { return nil }, nil
	}
	return func(name string) error { return f.root.Chmod(name, info.Mode()) }, f.root.Chmod(name, info.Mode()|0o700)
}

func (f *Folder) removeAll(name string) error {
	return errors.Join(f.walk(name, func(name string, info fs.FileInfo) error {
		_, err := f.unlock(name, info)
		return err
	}), f.root.RemoveAll(name))
}

type move struct{ from, to string }

func (f *Folder) move(from, to string) error {
	info, err := f.root.Lstat(from)
	if err != nil {
		return err
	}
	if err := f.root.MkdirAll(path.Dir(to), 0o777); err != nil {
		return err
	}
	relock, err := f.unlock(from, info)
	if err != nil {
		return err
	}
	if err := f.root.Rename(from, to); err != nil {
		return errors.Join(err, relock(from))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for dir := path.Dir(to); !f.changed[dir]; dir = path.Dir(dir) {
		f.changed[dir] = true
	}
	return relock(to)
}

var (
	errNotUndone = errors.New("what had been moved could not be put back")
	errNotSynced = errors.New("the new names may not be on the disk")
)

// moveAll makes all of the moves or none. They are on the disk when it returns, so what they have replaced may then be removed.
func (f *Folder) moveAll(moves []move) error {
	filled := map[string]bool{}
	for i, m := range moves {
		err := f.move(m.from, m.to)
		if err == nil {
			filled[path.Dir(m.to)] = true
			continue
		}
		for _, done := range slices.Backward(moves[:i]) {
			if stuck := f.move(done.to, done.from); stuck != nil {
				return fmt.Errorf("%w; %w: %w", err, errNotUndone, stuck)
			}
		}
		return err
	}
	if err := f.sync(slices.Collect(maps.Keys(filled))...); err != nil {
		return fmt.Errorf("%w: %w", errNotSynced, err)
	}
	return nil
}

// sync syncs many at once, so that they share the journal's commits.
func (f *Folder) sync(names ...string) error {
	var syncs errgroup.Group
	syncs.SetLimit(32)
	for _, name := range names {
		syncs.Go(func() error {
			opened, err := f.root.Open(name)
			// The task gave it that mode, or it has made way for a later output.
			if errors.Is(err, fs.ErrPermission) || errors.Is(err, fs.ErrNotExist) {
				return nil
			} else if err != nil {
				return err
			}
			defer opened.Close()
			if err := opened.Sync(); !errors.Is(err, syscall.EINVAL) { // That is a file system which has no sync for folders.
				return err
			}
			return nil
		})
	}
	return syncs.Wait()
}

// same reports whether two files, or two links, are known to hold the same.
func (f *Folder) same(a, b string) bool {
	first, err := f.content(a)
	second, other := f.content(b)
	return err == nil && other == nil && bytes.Equal(first, second)
}

func (f *Folder) content(name string) ([]byte, error) {
	if target, err := f.root.Readlink(name); err == nil {
		return []byte("link " + target), nil
	}
	file, err := f.root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0) // The opening of a named pipe would wait.
	if err != nil {
		return nil, err
	}
	defer file.Close()
	digest := sha256.New()
	_, err = io.Copy(digest, file)
	return digest.Sum([]byte("file ")), err
}
