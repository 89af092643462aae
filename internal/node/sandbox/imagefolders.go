//go:build linux

package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// makeVolumes gives the container's user each volume that its image declares, and for which neither it nor the spec has anything.
func (p *Plan) makeVolumes() error {
	for _, dir := range p.Volumes {
		if beneath(filepath.Clean(dir), p.MountTargets()) {
			continue
		}
		if err := p.makeFolder(dir); err != nil && !errors.Is(err, fs.ErrExist) { // It may be a link to nowhere.
			return fmt.Errorf("the image's volumes: %w", err)
		}
	}
	return nil
}

// seedCheckpoint copies what the image has in the checkpoint's place to the folder that will cover it, unless that was restored.
// It is the only graft of an image's own.
func (p *Plan) seedCheckpoint(own []graft) error {
	if _, err := os.Stat(p.Checkpoint); p.Restored || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	err := inOrder(
		func() error { return os.NewSyscallError("fchdir", unix.Fchdir(own[0].tree)) },
		func() error { return filepath.Walk(p.Checkpoint+"/", p.copyToCheckpoint) },
		func() error { return os.Chdir("/") })
	if err != nil {
		return fmt.Errorf("checkpoint: copying what the image has there: %w", err)
	}
	return nil
}

// copyToCheckpoint copies one entry to the working folder. [os.CopyFS] would refuse a name that is not UTF-8, and a pipe, which no checkpoint keeps.
func (p *Plan) copyToCheckpoint(path string, info fs.FileInfo, err error) error {
	name := "." + strings.TrimPrefix(path, p.Checkpoint)
	switch {
	case err != nil, name == "./" && !p.couldWriteTo(info):
		return err
	case info.IsDir():
		err = os.MkdirAll(name, 0o700)
	case info.Mode().IsRegular():
		err = copyFile(path, name)
	case info.Mode().Type() == fs.ModeSymlink:
		target, err := os.Readlink(path)
		return cmp.Or(err, os.Symlink(target, name), setAccess(name, info))
	default:
		return nil
	}
	return cmp.Or(err, setAccess(name, info), os.Chtimes(name, info.ModTime(), info.ModTime()))
}

func copyFile(from, to string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(target, source)
	return cmp.Or(err, target.Close())
}

// couldWriteTo reports whether a folder is open to the container's user as its owner, its first group or anyone.
func (p *Plan) couldWriteTo(folder fs.FileInfo) bool {
	switch uid, gid := ownerOf(folder); {
	case p.Namespace != nil && p.Namespace.UID == 0:
		return true
	case uid == p.UID:
		return folder.Mode()&0o200 != 0
	case gid == p.GID:
		return folder.Mode()&0o020 != 0
	}
	return folder.Mode()&0o002 != 0
}

func ownerOf(info fs.FileInfo) (uid, gid int) {
	s, _ := info.Sys().(*syscall.Stat_t) // It always is, on Linux.
	return int(s.Uid), int(s.Gid)
}

func setAccess(path string, like fs.FileInfo) error {
	uid, gid := ownerOf(like)
	if err := os.Lchown(path, uid, gid); err != nil || like.Mode()&fs.ModeSymlink != 0 {
		return err
	}
	return os.Chmod(path, like.Mode())
}

// keptFolders is the folders beneath an archive that keep their owner and mode: those of an image in which the container's user
// could write already. The image's other users may count on them.
type keptFolders struct {
	plan   *Plan
	before map[string]fs.FileInfo // Nil if the archive is laid over nothing.
}

func (p *Plan) keepFolders(top string) keptFolders {
	k := keptFolders{plan: p}
	if _, err := os.Stat(top); err == nil && len(p.Layers) > 0 {
		k.before = map[string]fs.FileInfo{}
		k.note(top + "/.")
	}
	return k
}

// note must come before the archive's entry of that name.
func (k keptFolders) note(path string) {
	if k.before == nil {
		return
	}
	if info, err := os.Lstat(path); err == nil && info.IsDir() && k.plan.couldWriteTo(info) {
		k.before[path] = info
	}
}

func (k keptFolders) restore() (err error) {
	for path, info := range k.before {
		if now, _ := os.Lstat(path); now != nil && now.IsDir() { // The archive may have replaced a link on the way to it.
			err = cmp.Or(err, setAccess(path, info))
		}
	}
	return err
}
