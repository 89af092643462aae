package archive

import (
	"archive/tar"
	"cmp"
	"crypto/rand"
	"errors"
	"os"
	"path"
	"strconv"
	"syscall"
)

// hide returns the name that a skipped file has until the archive ends, since it may have a second name that is not skipped.
func (u *unpacker) hide(name string) string {
	if u.hidden == nil {
		u.hidden, u.hiddenIn = map[string]string{}, ".sublet-skipped-"+rand.Text()
	}
	u.hidden[name] = cmp.Or(u.hidden[name], path.Join(u.hiddenIn, strconv.Itoa(len(u.hidden))))
	return u.hidden[name]
}

func (u *unpacker) dropHidden() error {
	if u.hidden == nil {
		return nil
	}
	return u.root.RemoveAll(u.hiddenIn)
}

// link gives a file a second name, or a copy if a mount is between the two.
func (u *unpacker) link(name string, h *tar.Header) error {
	first := cmp.Or(h.Linkname, h.PAXRecords[linkKey])
	first = cmp.Or(u.hidden[path.Clean(first)], first)
	unlinked := u.root.Link(first, h.Name)
	if !errors.Is(unlinked, syscall.EXDEV) {
		return unlinked
	}
	info, err := u.root.Lstat(first)
	if err != nil || !info.Mode().IsRegular() || !u.written[inodeOf(info)] { // Any other file may be one that the archive's owner can't read.
		return unlinked
	}
	from, err := u.root.Open(first)
	if err != nil {
		return err
	}
	defer from.Close()
	return u.create(name, &tar.Header{Typeflag: tar.TypeReg, Mode: modeOf(info), ModTime: info.ModTime()}, from)
}

func inodeOf(info os.FileInfo) [2]uint64 {
	stat := info.Sys().(*syscall.Stat_t)
	return [2]uint64{uint64(stat.Dev), stat.Ino} //nolint:unconvert // Dev has another type on macOS.
}
