//go:build linux

package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"syscall"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/base/idrange"
	"sublet.example/sublet/internal/node/proc"
)

// UserNamespace is that of a container with an image. It owns none of the container's other namespaces, so its root has no say over
// mounts, the network or the host name.
type UserNamespace struct {
	Account // Who the command starts as.
	Range   idrange.Range
}

func (p *Plan) uidMap() idrange.Map {
	return p.Namespace.Range.Map(p.Namespace.UID, p.UID, p.Namespace.Large.Users)
}

func (p *Plan) gidMap() idrange.Map {
	return p.Namespace.Range.Map(p.Namespace.GID, p.GID, p.Namespace.Large.Groups)
}

// giveToRoot has what the launcher made look like a part of the image. The container's root has no rights to files of the node's root.
func (p *Plan) giveToRoot(path string) error {
	if p.Namespace == nil {
		return nil
	}
	return os.Lchown(path, p.uidMap().OnNode(0)[0], p.gidMap().OnNode(0)[0])
}

// makeUserNamespace also has the image's layers show their owners as that namespace's.
func (p *Plan) makeUserNamespace() (err error) {
	if p.Namespace == nil {
		return nil
	}
	if err := mount("proc", "/proc", "proc", noPrivileges, ""); err != nil { // The node's would know a child by another PID.
		return NodeFault(err)
	}
	p.userNamespace, err = newUserNamespace(p.Namespace.Range.Owner(), p.uidMap(), p.gidMap())
	if err != nil {
		return NodeFault(err)
	}
	return NodeFault(idmapFolder(commonFolder(p.Layers), p.userNamespace))
}

// newUserNamespace needs a thread that is locked.
func newUserNamespace(owner uint32, uids, gids idrange.Map) (*os.File, error) {
	pid, err := forkAs(owner)
	if err != nil {
		return nil, fmt.Errorf("making a user namespace, which takes the sysctl user.max_user_namespaces above 0: %w", err)
	}
	defer reap(pid)
	for name, ids := range map[string]idrange.Map{"uid_map": uids, "gid_map": gids} {
		if err := os.WriteFile(fmt.Sprintf("/proc/%d/%s", pid, name), []byte(ids.String()), 0); err != nil {
			return nil, err
		}
	}
	return os.Open(fmt.Sprintf("/proc/%d/ns/user", pid))
}

// reap waits for a child's end.
func reap(pid int) (status unix.WaitStatus) {
	for {
		if _, err := unix.Wait4(pid, &status, 0, nil); !errors.Is(err, unix.EINTR) {
			return status
		}
	}
}

// forkAs makes a child in a new user namespace, which that user owns. The thread keeps its capabilities meanwhile, since many nodes let
// no unprivileged user make one.
func forkAs(owner uint32) (pid int, _ error) {
	const noSetuidFixup = 1 << 2 // SECBIT_NO_SETUID_FIXUP.
	setEUID := func(uid uint32) error {
		const same = ^uintptr(0)
		return rawCall{number: unix.SYS_SETRESUID, args: [3]uintptr{same, uintptr(uid), same}}.do()
	}
	err := inOrder(
		func() error { return unix.Prctl(unix.PR_SET_SECUREBITS, noSetuidFixup, 0, 0, 0) },
		func() error { return setEUID(owner) },
		func() error {
			child, errno := forkAndExit()
			pid = int(child)
			return asError(errno)
		})
	return pid, errors.Join(err, setEUID(0), unix.Prctl(unix.PR_SET_SECUREBITS, 0, 0, 0, 0))
}

// forkAndExit leaves a zombie, which holds its namespace until it is reaped. Package syscall would have it run a program, at four times the cost.
//
//go:nosplit
//go:norace
func forkAndExit() (pid uintptr, errno syscall.Errno) {
	flags, stack := uintptr(unix.CLONE_NEWUSER|unix.SIGCHLD), uintptr(0)
	if runtime.GOARCH == "s390x" {
		flags, stack = stack, flags
	}
	pid, _, errno = syscall.RawSyscall6(unix.SYS_CLONE, flags, stack, 0, 0, 0, 0)
	if errno == 0 && pid == 0 {
		exitThread()
	}
	return pid, errno
}

// commonFolder returns the deepest folder that holds all the paths. One mount of that serves any number of layers.
func commonFolder(paths []string) string {
	common := paths[0]
	for _, path := range paths {
		for !beneath(path, []string{common}) && common != filepath.Dir(common) {
			common = filepath.Dir(common)
		}
	}
	return common
}

// idmapFolder mounts a folder over itself, with its owners shifted into a user namespace. No file is changed or copied.
func idmapFolder(dir string, namespace *os.File) error {
	tree, err := unix.OpenTree(unix.AT_FDCWD, dir, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return &fs.PathError{Op: "open_tree", Path: dir, Err: err}
	}
	defer unix.Close(tree)
	attr := unix.MountAttr{Attr_set: unix.MOUNT_ATTR_IDMAP | unix.MOUNT_ATTR_RDONLY, Userns_fd: uint64(namespace.Fd())}
	if err := unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &attr); err != nil {
		return fmt.Errorf("the file system of %s has no idmapped mounts, as ext4, XFS and Btrfs have: %w", dir, err)
	}
	return os.NewSyscallError("move_mount", unix.MoveMount(tree, "", unix.AT_FDCWD, dir, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS))
}

// CheckUserNamespaces says why images that are unpacked beneath a folder can't run in user namespaces, if they can't. It changes nothing.
func CheckUserNamespaces(imageDir string) error {
	for !isFolder(imageDir) && imageDir != filepath.Dir(imageDir) { // containerd may not have made it yet.
		imageDir = filepath.Dir(imageDir)
	}
	mounts, err := os.Open("/proc/self/ns/mnt")
	if err != nil {
		return err
	}
	defer mounts.Close()
	return proc.InNamespace(mounts, func() error {
		const ids = idrange.Lowest
		namespace, err := newUserNamespace(ids.Owner(), ids.Map(0, firstOwnID, nil), ids.Map(0, firstOwnID, nil))
		if err != nil {
			return err
		}
		defer namespace.Close()
		if err := inOrder(
			func() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWNS)) },
			detachMounts, mountPrivateFolder,
			func() error { return idmapFolder(imageDir, namespace) },
			func() error { return os.Chdir(imageDir) }); err != nil {
			return err
		}
		if err := mount("overlay", privateFolder, "overlay", unix.MS_RDONLY, "lowerdir=.:"+privateFolder); err != nil {
			return fmt.Errorf("an overlay of idmapped layers takes Linux 5.19 or later: %w", err)
		}
		return nil
	})
}

func isFolder(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.IsDir()
}
