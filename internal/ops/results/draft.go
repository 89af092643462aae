package results

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"strings"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/archive"
)

// A draft's folder has a file that its process keeps locked, and a folder for what arrives.
const draftPrefix, lockFile, arrivals = ".sublet-draft-", "lock", "new"

// Draft is a hidden folder in which outputs arrive. One that a killed process has left is removed when the next is made.
type Draft struct {
	folder *Folder
	dir    string
	lock   *os.File
}

// Draft makes one from which outputs can be renamed to a place. The zero place stands for all on the folder's own file system.
func (f *Folder) Draft(near Place) (*Draft, error) {
	dir, _ := f.reach(near.folder()) // An obstacle is met again once the output is here, and can be kept.
	f.sweep(".")
	if dir != "." {
		f.sweep(dir)
	}
	for {
		d := &Draft{folder: f, dir: draftName(dir)}
		if err := f.root.Mkdir(d.dir, 0o700); err != nil {
			return nil, err
		}
		if err := d.hold(); errors.Is(err, fs.ErrNotExist) { // Another process swept it before it was locked.
			continue
		} else if err != nil {
			return nil, errors.Join(err, f.root.RemoveAll(d.dir))
		}
		// At the top it is inside no result. It stays if that is on another file system, or can't be written.
		if top := path.Base(d.dir); top != d.dir && f.root.Rename(d.dir, top) == nil {
			d.dir = top
		}
		return d, nil
	}
}

func draftName(dir string) string { return path.Join(dir, draftPrefix+rand.Text()) }

func (d *Draft) hold() (err error) {
	d.lock, err = d.folder.root.OpenFile(path.Join(d.dir, lockFile), os.O_RDWR|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_ = unix.Flock(int(d.lock.Fd()), unix.LOCK_EX) // Where there are no locks, no sweep gets one either.
	if err := d.folder.root.Mkdir(path.Join(d.dir, arrivals), 0o700); err != nil {
		return errors.Join(err, d.lock.Close())
	}
	return nil
}

// sweep removes the drafts that no process holds, as far as it may: some are other users'.
func (f *Folder) sweep(dir string) {
	entries, _ := f.entries(dir)
	for _, entry := range entries {
		if !strings.HasPrefix(entry, draftPrefix) {
			continue
		}
		name := path.Join(dir, entry)
		if at, _ := f.reach(name); at != name {
			continue
		}
		lock, err := f.root.OpenFile(path.Join(name, lockFile), os.O_RDWR, 0)
		if err != nil {
			_ = f.root.Remove(name) // If it is empty.
			continue
		}
		// A lock may not reach another machine. After the rename its owner there fails, and can't place what is left.
		dead := &Draft{f, draftName(dir), lock}
		if unix.Flock(int(lock.Fd()), unix.LOCK_EX|unix.LOCK_NB) == nil && f.root.Rename(name, dead.dir) == nil {
			dead.Close()
		} else {
			_ = lock.Close()
		}
	}
}

// Close removes the draft. What it can't remove is left for a sweep, which needs the lock's file.
func (d *Draft) Close() {
	err := d.folder.removeAll(path.Join(d.dir, arrivals))
	_ = d.lock.Close()
	if err == nil {
		_ = d.folder.root.RemoveAll(d.dir)
	}
}

// receive returns the name of what write has written, once all of that is on the disk.
func (d *Draft) receive(p Place, write func(io.Writer) error) (string, error) {
	name := path.Join(d.dir, arrivals, rand.Text())
	var err error
	if p.packed() {
		err = d.folder.unpack(name, p, write)
	} else if err = d.folder.create(name, write); err == nil {
		err = d.folder.keepMode(name, p)
	}
	if err != nil {
		return "", errors.Join(err, d.folder.removeAll(name))
	}
	return name, nil
}

func (f *Folder) create(name string, write func(io.Writer) error) error {
	file, err := f.root.OpenFile(name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o666)
	if err != nil {
		return err
	}
	to := &syncingFile{file: file}
	to.syncs.SetLimit(1)
	if err = errors.Join(write(to), to.syncs.Wait()); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

func (f *Folder) unpack(dir string, p Place, write func(io.Writer) error) error {
	if err := f.root.Mkdir(dir, 0o777); err != nil {
		return err
	}
	root, err := f.root.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	made, err := root.Stat(".")
	if err != nil {
		return err
	}
	packed := PipeFrom(write)
	defer packed.Close()
	if err := archive.Unpack(root, packed, archive.Caller); err != nil {
		return err
	}
	top, err := f.root.Stat(dir)
	if err != nil {
		return err
	}
	mode := made.Mode() // The archive's top may be the task's /tmp, which is open to all.
	if !p.glob {
		mode &^= withheld(top.Mode())
	}
	if err := f.root.Chmod(dir, mode); err != nil {
		return err
	}
	if _, err := io.Copy(io.Discard, packed); err != nil { // Only the end of the read shows that the output is whole.
		return err
	}
	var written []string
	err = f.walk(dir, func(name string, info fs.FileInfo) error {
		if path.Dir(name) == dir && !p.takes(path.Base(name)) {
			return fmt.Errorf("the node sent %q, which was not asked for", path.Base(name))
		}
		if info.Mode()&fs.ModeSymlink == 0 {
			written = append(written, name)
		}
		return nil
	})
	return errors.Join(err, f.sync(written...))
}

// PipeFrom returns what a function writes, and then its error.
func PipeFrom(write func(io.Writer) error) io.ReadCloser {
	r, w := io.Pipe()
	go func() { w.CloseWithError(write(w)) }()
	return r
}

// syncingFile has the disk work while more is still arriving, so that the sync at the end has little to do.
type syncingFile struct {
	file     *os.File
	unsynced int
	syncs    errgroup.Group
}

func (s *syncingFile) Write(data []byte) (int, error) {
	const syncEvery = 32 << 20
	s.unsynced += len(data)
	if s.unsynced >= syncEvery && s.syncs.TryGo(s.file.Sync) {
		s.unsynced = 0
	}
	return s.file.Write(data)
}
