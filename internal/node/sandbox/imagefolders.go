//go:build linux

package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"

	"golang.org/x/sys/unix"
)

// makeVolumes gives the container's user each volume that its image declares, and that no layer has.
func (p *Plan) makeVolumes() error {
	for _, dir := range p.Volumes {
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
	built := os.DirFS(p.Checkpoint)
	err := inOrder(
		func() error { return os.NewSyscallError("fchdir", unix.Fchdir(own[0].tree)) },
		func() error { return os.CopyFS(".", built) },
		func() error { return fs.WalkDir(built, ".", copyAttributes) },
		func() error { return os.Chdir("/") })
	if err != nil {
		return fmt.Errorf("checkpoint: copying what the image has there: %w", err)
	}
	return nil
}

// copyAttributes leaves the top folder its user's.
func copyAttributes(name string, original fs.DirEntry, err error) error {
	if err != nil || name == "." {
		return err
	}
	info, err := original.Info()
	if err != nil {
		return err
	}
	if err := setAccess(name, info); err != nil || info.Mode()&fs.ModeSymlink != 0 {
		return err
	}
	return os.Chtimes(name, info.ModTime(), info.ModTime())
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
	info, err := os.Lstat(path)
	if err != nil || !info.IsDir() {
		return
	}
	isRoot := k.plan.Namespace != nil && k.plan.Namespace.UID == 0
	if uid, _ := ownerOf(info); isRoot || uid == k.plan.UID || info.Mode()&0o002 != 0 {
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
