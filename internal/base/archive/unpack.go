package archive

import (
	"archive/tar"
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"syscall"

	"sublet.example/sublet/internal/base/chore"
)

var (
	errEntryType = errors.New("an archive may hold only files, folders and links")
	errCut       = fmt.Errorf("the archive is cut short: %w", io.ErrUnexpectedEOF)
)

// unending fails at its end. Package tar reads nothing past the two empty blocks that end an archive, but does not miss them either.
type unending struct{ io.Reader }

func (r unending) Read(b []byte) (int, error) {
	n, err := r.Reader.Read(b)
	if errors.Is(err, io.EOF) {
		err = errCut
	}
	return n, err
}

type unpacker struct {
	root    *os.Root
	owner   Owner
	folders []*tar.Header
	buffer  []byte
	// parent is the last entry's folder. A root walks a whole path for each call, and most entries are beside the one before.
	parent     *os.Root
	parentName string
	written    map[[2]uint64]bool // By device and inode.
	hidden     map[string]string  // Where in the folder hiddenIn each skipped file is.
	hiddenIn   string
}

// Unpack adds an archive's entries to a folder, in place of files that have their names. Nothing in the archive can lead it out of root.
func Unpack(root *os.Root, from io.Reader, owner Owner) error {
	return UnpackExcept(root, from, owner, skipNone)
}

func skipNone(string) bool { return false }

// UnpackExcept is [Unpack] without the entries whose clean names skip accepts.
func UnpackExcept(root *os.Root, from io.Reader, owner Owner, skip func(name string) bool) error {
	return unpack(root, bufio.NewReaderSize(from, bufferSize), owner, skip)
}

// unpack leaves in from whatever follows the archive.
func unpack(root *os.Root, from *bufio.Reader, owner Owner, skip func(name string) bool) error {
	u := &unpacker{root: root, owner: owner, buffer: make([]byte, bufferSize), written: map[[2]uint64]bool{}}
	defer u.leave()
	r := tar.NewReader(unending{from})
	for {
		chore.Yield()
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			return errors.Join(u.dropHidden(), u.finishFolders())
		} else if err != nil {
			return err
		}
		if mode, err := strconv.ParseInt(h.PAXRecords[topKey], 8, 64); err == nil {
			u.folders = append(u.folders, &tar.Header{Name: ".", Mode: mode})
		}
		if err := owner.chownTop(root, h); err != nil {
			return err
		}
		h.Name = path.Clean(h.Name)
		if h.Name == "." || h.Typeflag == tar.TypeXGlobalHeader { // As from `tar -c .` and `git archive`.
			continue
		}
		if skip(h.Name) {
			if h.Typeflag != tar.TypeReg && h.Typeflag != tar.TypeGNUSparse {
				continue
			}
			h.Name = u.hide(h.Name)
		}
		if err := u.enter(path.Dir(h.Name)); err != nil {
			return err
		}
		if err := u.replace(h, r); err != nil {
			return err
		}
	}
}

func (u *unpacker) leave() {
	if u.parent != nil {
		_ = u.parent.Close() // Nothing was written through it.
	}
}

// enter makes the folder if the archive had no entry for it.
func (u *unpacker) enter(dir string) error {
	if dir == u.parentName {
		return nil
	}
	if _, err := u.root.Lstat(dir); errors.Is(err, fs.ErrNotExist) && dir != "." {
		if err := u.enter(path.Dir(dir)); err != nil {
			return err
		}
		if err := errors.Join(u.root.Mkdir(dir, 0o755), u.root.Lchown(dir, u.owner.UID, u.owner.GID)); err != nil {
			return err
		}
	}
	parent, err := u.root.OpenRoot(dir)
	if err != nil {
		return err
	}
	u.leave()
	u.parent, u.parentName = parent, dir
	return nil
}

func (u *unpacker) replace(h *tar.Header, content io.Reader) error {
	name := path.Base(h.Name)
	err := u.create(name, h, content)
	if errors.Is(err, fs.ErrExist) && !u.isFolder(name) {
		if err := u.parent.Remove(name); err != nil {
			return err
		}
		err = u.create(name, h, content)
	}
	if err != nil {
		return err
	}
	return u.owner.chown(u.parent, name, h)
}

func (u *unpacker) isFolder(name string) bool {
	info, err := u.parent.Lstat(name)
	return err == nil && info.IsDir()
}

func (u *unpacker) create(name string, h *tar.Header, content io.Reader) error {
	switch {
	case h.Typeflag == tar.TypeDir:
		u.folders = append(u.folders, h)
		if u.isFolder(name) {
			return nil
		}
		return u.parent.Mkdir(name, 0o700)
	case h.Typeflag == tar.TypeSymlink:
		return u.parent.Symlink(h.Linkname, name)
	case h.Typeflag == tar.TypeLink, h.PAXRecords[linkKey] != "":
		return u.link(name, h)
	case h.Typeflag != tar.TypeReg && h.Typeflag != tar.TypeGNUSparse:
		return &fs.PathError{Op: "unpack", Path: h.Name, Err: errEntryType}
	}
	if err := u.writeFile(name, h, content); err != nil {
		return err
	}
	return u.parent.Chtimes(name, h.ModTime, h.ModTime)
}

func (u *unpacker) writeFile(name string, h *tar.Header, content io.Reader) error {
	offset, err := offsetOf(h)
	if err != nil {
		return err
	}
	flags := os.O_WRONLY | os.O_CREATE | os.O_EXCL
	if h.PAXRecords[offsetKey] != "" {
		if info, err := u.parent.Lstat(name); err == nil && info.Mode().IsRegular() { // An earlier piece has made it.
			flags = os.O_WRONLY
		}
	}
	f, err := u.parent.OpenFile(name, flags, 0o600)
	if err != nil {
		return err
	}
	if to := io.NewOffsetWriter(f, offset); h.PAXRecords[holesKey] == "" {
		_, err = io.CopyBuffer(to, content, u.buffer)
	} else {
		err = copyWithHoles(to, content, h.Size)
	}
	if err == nil && (offset > 0 || h.PAXRecords[holesKey] != "") {
		err = f.Truncate(offset + h.Size)
	}
	info, unknown := f.Stat()
	if unknown == nil {
		u.written[inodeOf(info)] = true
	}
	return errors.Join(err, unknown, f.Chmod(fs.FileMode(h.Mode).Perm()), f.Close())
}

// finishFolders comes last, since filling a folder changes its time, and its mode may forbid that.
func (u *unpacker) finishFolders() error {
	for _, h := range slices.Backward(u.folders) {
		dir, err := u.root.OpenFile(h.Name, os.O_RDONLY|syscall.O_DIRECTORY, 0) // Before Linux 6.6, a root's own Chmod needs /proc.
		if err != nil {
			return err
		}
		if err := errors.Join(u.root.Chtimes(h.Name, h.ModTime, h.ModTime), dir.Chmod(h.FileInfo().Mode()&folderBits), dir.Close()); err != nil {
			return err
		}
	}
	return nil
}

// copyWithHoles passes over the blocks that are all zeros.
func copyWithHoles(to io.WriterAt, from io.Reader, size int64) error {
	var zeros, buf [holeSize]byte
	from = bufio.NewReaderSize(from, 16*holeSize)
	for at := int64(0); at < size; at += holeSize {
		block := buf[:min(holeSize, size-at)]
		_, err := io.ReadFull(from, block)
		if err == nil && !bytes.Equal(block, zeros[:len(block)]) {
			_, err = to.WriteAt(block, at)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
