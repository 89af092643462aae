//go:build linux

package scratch

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
)

// A volume is a file system that only batch writes to: an ext4 in a file whose blocks were all set aside, on a loop device. The file
// has no name, and the mount is only in a namespace that has no process. So the kernel frees all of it once the last process that uses
// it is gone, and no crash or boot leaves anything to check or clear away.
type volume struct {
	mounts *os.File // That namespace, in which the volume covers the run folder.
	root   *os.File // Its spacesDir.
	watch  *os.File // A volatile overlay on it: see writeWatch. It is as old as the volume, so it forgets no failure.
	device uint64
}

// A volume's folders.
const spacesDir, watchDir = "scratch-spaces", "watch"

const (
	bytesPerInode, inodeSize = 16 * grant.KiB, 256
	// leastInodes lets a container reach maxFiles on the smallest volume.
	leastInodes = 1 << 18
	journalSize = 32 * grant.MiB
)

// inodesFor gives each block of a small volume an inode, so that files which hold anything run out of room first.
func inodesFor(room grant.Bytes) int64 {
	const block, small = 4 * grant.KiB, 16 * grant.GiB
	return max(leastInodes, int64(min(room, small)/block), int64(room/bytesPerInode))
}

// imageSize returns what a volume with so much room takes of the disk beneath it.
func imageSize(room grant.Bytes) grant.Bytes {
	const forBitmaps = 8 << 10 // Two blocks in each group of 32,768, and the table of groups.
	size := room + room/forBitmaps + grant.Bytes(inodesFor(room)*inodeSize) + journalSize
	heldBack := min(size/50, 16*grant.MiB) // Ext4 gives writers none of that.
	return ((size+heldBack)/grant.MiB + 2) * grant.MiB
}

// makeVolume takes its room from the file system of dir.
func makeVolume(dir, runDir string, room grant.Bytes) (*volume, error) {
	if s, err := statfs(dir); err != nil {
		return nil, err
	} else if s.Type == unix.TMPFS_MAGIC { // An image would take all of its size in memory, and in the agent's name.
		return mountVolume(runDir, "scratch", "tmpfs", fmt.Sprintf("mode=700,size=%d,nr_inodes=%d", room, inodesFor(room)))
	}
	image, err := makeImage(dir, room)
	if err != nil {
		return nil, err
	}
	defer image.Close()
	RemoveIdleLoops()
	device, err := attachLoop(image)
	if err != nil {
		return nil, fmt.Errorf("attaching a loop device, which needs the kernel module loop: %w", err)
	}
	defer device.Close()
	// Nothing on it outlives a boot, so no write need be flushed or ordered. Without a journal, ext4 is slow to reuse inodes.
	return mountVolume(runDir, device.Name(), "ext4", "nobarrier,data=writeback,nodiscard,noinit_itable,errors=remount-ro")
}

func makeImage(dir string, room grant.Bytes) (_ *os.File, err error) {
	const noCopyOnWrite = 0x00800000      // FS_NOCOW_FL
	name := filepath.Join(dir, ".volume") // An agent that dies in the moment that it has one leaves an empty file, for the next.
	image, err := os.OpenFile(name, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	defer func() {
		if err != nil {
			_ = image.Close() // That frees it.
		}
	}()
	if err := os.Remove(name); err != nil {
		return nil, err
	}
	_ = unix.IoctlSetPointerInt(int(image.Fd()), unix.FS_IOC_SETFLAGS, noCopyOnWrite) // Only Btrfs needs it, and the others refuse it.
	if err := image.Truncate(int64(imageSize(room))); err != nil {
		return nil, err
	}
	var said bytes.Buffer
	format := exec.Command("/sbin/mke2fs",
		"-q", "-F", "-t", "ext4", "-b", "4096", "-m", "0", "-I", strconv.Itoa(inodeSize), "-N", fmt.Sprint(inodesFor(room)),
		"-J", fmt.Sprint("size=", int64(journalSize/grant.MiB)), "-O", "^resize_inode,sparse_super2",
		"-E", "nodiscard,lazy_itable_init=1,lazy_journal_init=1,num_backup_sb=0", "/proc/self/fd/3")
	format.ExtraFiles, format.Stdout, format.Stderr = []*os.File{image}, &said, &said
	if err = proc.Start(format); err == nil {
		err = format.Wait()
	}
	if err != nil {
		return nil, fmt.Errorf("running mke2fs, of e2fsprogs: %w: %s", err, bytes.TrimSpace(said.Bytes()))
	}
	if err := unix.Fallocate(int(image.Fd()), 0, 0, int64(imageSize(room))); err != nil { // Only now, since mke2fs may punch holes.
		return nil, &os.PathError{Op: fmt.Sprintf("set %v aside in", imageSize(room)), Path: dir, Err: err}
	}
	_, _ = unix.FcntlInt(image.Fd(), unix.F_SETFL, unix.O_DIRECT) // The device then takes the block size that direct I/O needs here.
	return image, nil
}

func mountVolume(runDir, source, kind, options string) (*volume, error) {
	own, err := os.Open("/proc/self/ns/mnt")
	if err != nil {
		return nil, err
	}
	defer own.Close()
	var mounts *os.File
	err = proc.InNamespace(own, func() (err error) {
		if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
			return os.NewSyscallError("unshare", err)
		}
		if err := keepMountsHere(); err != nil {
			return err
		}
		if err := unix.Mount(source, runDir, kind, unix.MS_NOSUID|unix.MS_NODEV, options); err != nil {
			return &os.PathError{Op: "mount " + kind, Path: source, Err: err}
		}
		if err := unix.Chdir(runDir); err != nil { // The thread has its own.
			return os.NewSyscallError("chdir", err)
		}
		for _, dir := range []string{spacesDir, watchDir, "lower", "upper", "work"} {
			err = cmp.Or(err, os.Mkdir(dir, 0o700))
		}
		err = cmp.Or(err, os.NewSyscallError("mount overlay", unix.Mount("overlay", watchDir, "overlay", 0, "lowerdir=lower,upperdir=upper,workdir=work,volatile")))
		if err == nil {
			mounts, err = os.Open("/proc/thread-self/ns/mnt")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return openVolume(mounts, runDir)
}

// keepMountsHere keeps what is mounted in the thread's namespace from reaching the node's.
func keepMountsHere() error {
	return os.NewSyscallError("mount", unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""))
}

// openVolume takes over the file of a volume's namespace.
func openVolume(mounts *os.File, runDir string) (*volume, error) {
	v := &volume{mounts: mounts}
	err := proc.InNamespace(mounts, func() error {
		root, noRoot := os.Open(filepath.Join(runDir, spacesDir))
		watch, noWatch := os.Open(filepath.Join(runDir, watchDir))
		inode, err := proc.InodeOf(runDir)
		v.root, v.watch, v.device = root, watch, inode.Device
		return cmp.Or(noRoot, noWatch, err)
	})
	if err != nil {
		v.close()
		return nil, err
	}
	return v, nil
}

// close may wait for what is still to be written.
func (v *volume) close() { _, _, _ = v.watch.Close(), v.root.Close(), v.mounts.Close() } // A nil file is fine.

// check fails for good once the volume has failed a write: of a file's pages, or of its own records, after which it takes no more.
func (v *volume) check() error {
	if err := errors.Join(v.watch.Sync(), unix.Futimes(int(v.root.Fd()), nil)); err != nil {
		return ErrWriteFailed
	}
	return nil
}

// show mounts one of the volume's spaces on a folder, in another namespace.
func (v *volume) show(name string, in *os.File, at string) error {
	var tree int
	if err := proc.InNamespace(v.mounts, func() (err error) {
		tree, err = unix.OpenTree(int(v.root.Fd()), name, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
		return os.NewSyscallError("open_tree", err)
	}); err != nil {
		return err
	}
	defer unix.Close(tree)
	return proc.InNamespace(in, func() error {
		if err := keepMountsHere(); err != nil {
			return err
		}
		return os.NewSyscallError("move_mount", unix.MoveMount(tree, "", unix.AT_FDCWD, at, unix.MOVE_MOUNT_F_EMPTY_PATH))
	})
}
