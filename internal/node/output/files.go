//go:build linux

package output

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/internal/node/scratch"
)

// Files is what a container is to leave, besides its streams.
type Files struct {
	Scratch    string            // Its scratch space.
	Named      map[string]string // Where in there each output of its spec is. See [Probe] for a folder or a glob.
	Pack       bool              // Its spec has PackOutputs.
	Checkpoint string            // The path by which it knows its checkpoint, if it has one.
	Mounts     []string          // Where it sees folders of the node's.
	Message    bool              // It may leave a termination message, and need not.
	MaxSize    grant.Bytes       // Of each file.
	// Spare returns what the disk of the logs has above its reserve. A copy that would take that fails with [ErrNoRoom]. It may be nil.
	Spare func() (grant.Bytes, error)
}

// ErrNoRoom ends one container, where a short disk would end all.
var ErrNoRoom = errors.New("the node's disk has no room for a copy of it above its reserve")

func alwaysFits(int64) error { return nil }

// fitsIn returns a check that so many more bytes may be written. Old logs give way, as they do on a short disk.
func (s *Logs) fitsIn(spare func() (grant.Bytes, error)) func(size int64) error {
	const forOthers = 4 * grant.MiB // They may be writing just now.
	if spare == nil {
		return alwaysFits
	}
	look := func(size int64) error {
		room, err := spare()
		if err == nil && grant.Bytes(size) > room-forOthers {
			return ErrNoRoom
		}
		return err
	}
	return func(size int64) error {
		if look(size) == nil {
			return nil
		}
		s.DropLong()
		return look(size)
	}
}

// Defect is what is wrong with the named files through the command's own doing, so that no other node would do better.
// The zero value means that all of them are kept.
type Defect struct {
	Cause  container.Cause
	Detail string
}

// unkeepableError is a named file in a form that no node could keep.
type unkeepableError struct{ error }

var errMissing = errors.New("there is no such file")

func (s *Logs) filePath(id container.ID, name string) string {
	sum := sha256.Sum256([]byte(name))
	return filepath.Join(s.folder(id), "file-"+hex.EncodeToString(sum[:16]))
}

// collect puts beside the log each named file that can be kept. An error is the node's fault.
func (s *Logs) collect(id container.ID, files Files) (Defect, error) {
	if len(files.Named) == 0 {
		return Defect{}, nil
	}
	left, err := openRemains(files.Scratch, files.Checkpoint, files.Mounts...)
	if err != nil {
		return Defect{}, err
	}
	var missing []string
	var defect Defect
	fits := s.fitsIn(files.Spare)
	for _, name := range slices.Sorted(maps.Keys(files.Named)) {
		var err error
		if files.Pack && container.IsArchive(name) {
			err = keepArchive(left, files.Named[name], name, s.filePath(id, name), files.MaxSize, fits)
		} else {
			err = keepFile(left, files.Named[name], s.filePath(id, name), files.MaxSize, fits)
		}
		_, unkeepable := errors.AsType[unkeepableError](err)
		switch {
		case errors.Is(err, errMissing):
			missing = append(missing, name)
		case unkeepable:
			defect = cmp.Or(defect, Defect{container.CauseUnkeepableOutput, fmt.Sprintf("keeping the output %s: %v", name, err)})
		case err != nil:
			return Defect{}, fmt.Errorf("keeping the output %s: %w", name, err)
		}
	}
	return cmp.Or(defect, missingDefect(missing)), nil
}

func missingDefect(names []string) Defect {
	switch len(names) {
	case 0:
		return Defect{}
	case 1:
		return Defect{container.CauseMissingOutput, "it exited with 0, but did not write the output " + names[0]}
	}
	return Defect{container.CauseMissingOutput, fmt.Sprintf("it exited with 0, but did not write %d outputs: %s", len(names), strings.Join(names, ", "))}
}

// blamed marks the errors of a path that are the command's own doing. It returns errMissing only if the command would not have found the file either.
func blamed(err error) error {
	switch {
	case errors.Is(err, fs.ErrNotExist), errors.Is(err, unix.ENOTDIR):
		return errMissing
	case errors.Is(err, errOutside), errors.Is(err, unix.ELOOP), errors.Is(err, unix.ENAMETOOLONG):
		return unkeepableError{cmp.Or(errors.Unwrap(err), err)}
	}
	return err
}

func keepFile(left *remains, inScratch, as string, limit grant.Bytes, fits func(int64) error) error {
	path, err := left.find(inScratch)
	var info fs.FileInfo
	if err == nil {
		info, err = os.Lstat(path)
	}
	switch {
	case err != nil:
		return blamed(err)
	case info.IsDir():
		return unkeepableError{errors.New("it is a folder, so its name must end with a slash")}
	case !info.Mode().IsRegular():
		return unkeepableError{errors.New("it is not a regular file")}
	case info.Size() > int64(limit): // Holes hid its length from the bound on scratch space.
		return unkeepableError{errors.New("it is longer than the scratch space that the node allows")}
	}
	switch err := os.Link(path, as); {
	case errors.Is(err, unix.EXDEV), errors.Is(err, unix.EMLINK): // Scratch space, or the image, has a disk of its own.
		return copyFile(path, as, info.Size(), fits)
	case errors.Is(err, fs.ErrExist):
		return nil
	default:
		return err
	}
}

// copyFile keeps the file's holes, which have counted against no bound.
func copyFile(path, as string, size int64, fits func(int64) error) error {
	from, err := os.Open(path)
	if err != nil {
		return err
	}
	defer from.Close()
	return writeAs(as, fits, func(to *yielding) error {
		if err := to.to.Truncate(size); err != nil {
			return err
		}
		for at := int64(0); ; {
			data, err := from.Seek(at, unix.SEEK_DATA)
			if errors.Is(err, unix.ENXIO) { // The rest is a hole.
				return nil
			} else if err != nil {
				return err
			}
			if at, err = from.Seek(data, unix.SEEK_HOLE); err != nil {
				return err
			}
			if err := fits(at - data); err != nil {
				return err
			}
			if _, err := to.to.Seek(data, io.SeekStart); err != nil {
				return err
			}
			if _, err := io.CopyN(to, io.NewSectionReader(from, data, at-data), at-data); err != nil {
				return err
			}
		}
	})
}

// yielding rests between writes, while the services need the CPU. Its pages are not batch's, so it also waits for them every few MiB.
type yielding struct {
	to        *os.File
	fits      func(size int64) error
	unwritten int
}

func (y *yielding) Write(b []byte) (int, error) {
	chore.Yield()
	if err := y.fits(int64(len(b))); err != nil {
		return 0, err
	}
	n, err := y.to.Write(b)
	if y.unwritten += n; err == nil && y.unwritten >= writeBackEvery {
		y.unwritten, err = 0, writeBack(y.to.Name())
	}
	return n, err
}

func writeAs(as string, fits func(int64) error, write func(*yielding) error) error {
	to, err := os.Create(as + ".new")
	if err != nil {
		return err
	}
	err = write(&yielding{to: to, fits: fits})
	if err := cmp.Or(err, to.Close()); err != nil {
		_ = os.Remove(to.Name()) // A full disk needs the room.
		return err
	}
	return os.Rename(to.Name(), as)
}

// HasMessage reports whether the container may have left a termination message. It can hang with the disk.
func (f Files) HasMessage() bool {
	if !f.Message {
		return false
	}
	info, err := os.Stat(filepath.Join(f.Scratch, scratch.MessageFile))
	if err != nil {
		return !errors.Is(err, fs.ErrNotExist) // Its launcher may not have got as far as making the file.
	}
	return info.Size() > 0
}

// collectMessage puts the end of the container's message beside its log, as a kubelet keeps the end.
func (s *Logs) collectMessage(id container.ID, files Files) error {
	if !files.HasMessage() {
		return nil
	}
	f, err := os.Open(filepath.Join(files.Scratch, scratch.MessageFile))
	if err != nil {
		return err
	}
	defer f.Close()
	size, err := f.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	text, err := io.ReadAll(io.NewSectionReader(f, max(0, size-container.MaxMessage), container.MaxMessage))
	if err != nil {
		return err
	}
	return os.WriteFile(s.filePath(id, container.MessagePath), text, 0o600)
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}
