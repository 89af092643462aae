package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"sublet.example/sublet/internal/base/durable"
)

// asidePrefix starts the name of a folder, in the data folder, that holds what was found damaged.
const asidePrefix = "damaged-"

// Unusable returns an error if cause is a refusal of the system's, such as a full disk. That says nothing of what the
// folder holds, so nobody may be advised to empty it. Only a file that is missing, or is not a file, counts as damage.
func Unusable(dir string, cause error) error {
	errno, refused := errors.AsType[syscall.Errno](cause)
	if !refused || errors.Is(cause, ErrDamaged) || errno == syscall.ENOENT || errno == syscall.ENOTDIR || errno == syscall.EISDIR {
		return nil
	}
	return fmt.Errorf("can't use %s: %w. What it holds may be whole: put that right, and start again", dir, cause)
}

// openOrSetAside lets a member that has peers go on as an empty one if its folder is damaged. Nothing is deleted, and the
// gate makes it wait unless the others have their copies.
func (l *Log) openOrSetAside() (*disk, error) {
	o := l.options
	d, damage := openDisk(o.Dir, o.BeforeSync, l.stop)
	if !errors.Is(damage, ErrDamaged) || len(o.Members) == 1 {
		return d, damage
	}
	aside, err := makeAside(o.Dir)
	if err == nil {
		err = moveLog(o.Dir, aside)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; and it could not be set aside: %w", damage, err)
	}
	o.Logger.Error("set a damaged copy aside, to copy it again from the other members", "member", o.Name, "to", aside, "cause", damage)
	return openDisk(o.Dir, o.BeforeSync, l.stop)
}

func makeAside(dir string) (string, error) {
	return os.MkdirTemp(dir, asidePrefix+time.Now().UTC().Format("20060102-150405-"))
}

// moveLog moves the label first. After a crash, a snapshot without it is damage, and is set aside in turn.
func moveLog(from, to string) error {
	for _, name := range []string{logFile, entriesFolder, snapshotFolder} {
		if err := os.Rename(filepath.Join(from, name), filepath.Join(to, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

// emptyInto moves all that an open disk holds to another folder. The library must not be running.
func (d *disk) emptyInto(aside string) error {
	d.relabelling.Lock()
	defer d.relabelling.Unlock()
	if err := errors.Join(moveLog(d.dir, aside), d.close()); err != nil {
		return err
	}
	d.mu.Lock()
	d.bolt, d.entries, d.seats, d.reigns = nil, nil, nil, nil
	d.label, d.term, d.last, d.snapshot, d.synced = label{}, 0, Position{}, Position{}, 0
	d.mu.Unlock()
	if err := errors.Join(durable.Sync(aside), os.Mkdir(filepath.Join(d.dir, snapshotFolder), 0o700)); err != nil {
		return err
	}
	return d.prepare()
}

// hasSetAside reports whether a data folder holds anything that was set aside.
func hasSetAside(dir string) bool {
	found, _ := fs.Glob(os.DirFS(dir), asidePrefix+"*") // The pattern is well formed.
	return len(found) > 0
}
