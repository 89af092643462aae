//go:build linux

package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/scratch"
)

const noPrivileges = unix.MS_NOSUID | unix.MS_NODEV

const commandsUmask = 0o022

// graft is a folder of the node that is carried into the container's root.
type graft struct {
	tree int // From open_tree.
	at   string
}

func (g graft) move() error {
	return unix.MoveMount(g.tree, "", unix.AT_FDCWD, g.at, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS)
}

// carried is all the grafts of one container.
type carried struct{ own, message, cgroups, mounts []graft }

// detachMounts keeps all that is mounted in the thread's namespace from reaching the node's.
func detachMounts() error { return mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "") }

// privateFolder is in memory, in the container's mount namespace, but outside its root. It covers a folder that every node has, and that
// neither launcher nor waiter needs any more: one in scratch space would be one more to make and remove on the disk.
const privateFolder = "/sys"

func mountPrivateFolder() error {
	return mount("tmpfs", privateFolder, "tmpfs", noPrivileges, "mode=700")
}

// enterRoot builds the container's view of the files, and moves into it.
//
// Whatever is done by path is done from inside, and before /proc is there, so that no link in an image leads out.
// It ends in a chroot on purpose: the kernel lets no chrooted process make a user namespace, in which it would have
// capabilities again.
func (p *Plan) enterRoot() error {
	defer unix.Umask(commandsUmask)
	unix.Umask(0)
	if err := detachMounts(); err != nil {
		return NodeFault(err)
	}
	closeStaged, err := p.openStaged()
	if err != nil {
		return NodeFault(err)
	}
	defer closeStaged()
	root := filepath.Join(p.Scratch, scratch.RootDir)
	unmade := os.Mkdir(root, 0o755)
	own, err := p.openTmp()
	if err := cmp.Or(unmade, err); err != nil {
		return NodeFault(err)
	}
	if p.Checkpoint != "" {
		checkpoint, err := openGrafts(map[string]string{p.Checkpoint: filepath.Join(p.Scratch, scratch.CheckpointDir)}, 0)
		if err != nil {
			return NodeFault(err)
		}
		own = append(own, checkpoint...) // Last, as it may be beneath /tmp.
	}
	saved, _ := os.Stat(filepath.Join(p.Scratch, scratch.CheckpointDir)) // Most have none.
	message, unopened := p.openMessage()
	cgroups, err := openGrafts(p.Cgroups, unix.MOUNT_ATTR_RDONLY)
	if err := cmp.Or(unopened, err); err != nil {
		return NodeFault(err)
	}
	if err := inOrder(mountPrivateFolder, p.leaveState); err != nil {
		return NodeFault(err)
	}
	mounts, err := p.openMounts()
	if err != nil {
		return err
	}
	enter := p.enterNode
	if len(p.Layers) > 0 {
		enter = p.enterImage
	}
	if err := enter(root, carried{own, message, cgroups, mounts}); err != nil || p.Checkpoint == "" {
		return err
	}
	if seen, err := os.Stat(p.Checkpoint); err != nil || !os.SameFile(seen, saved) {
		return errors.New("checkpoint: it can't be in a mount, a shared folder, /dev, /proc or /sys, which would cover it")
	}
	return nil
}

// openTmp makes the container's /tmp and /var/tmp, unless those are a part of its image.
func (p *Plan) openTmp() ([]graft, error) {
	if len(p.Layers) > 0 {
		return nil, nil
	}
	bare := filepath.Join(p.Scratch, scratch.BareDir)
	tmp, varTmp, err := bare+"/tmp", bare+"/var/tmp", os.Mkdir(bare, 0o755)
	if p.Version <= oneTmpUntil {
		tmp = filepath.Join(p.Scratch, scratch.TmpDir)
		varTmp = tmp
	} else {
		err = cmp.Or(err, os.Mkdir(filepath.Dir(varTmp), 0o755), os.Mkdir(varTmp, tmpMode), os.Symlink(scratch.BareDir, filepath.Join(p.Scratch, scratch.UpperDir)))
	}
	if err := cmp.Or(err, os.Mkdir(tmp, tmpMode)); err != nil {
		return nil, err
	}
	return openGrafts(map[string]string{"/tmp": tmp, "/var/tmp": varTmp}, 0)
}

const tmpMode = 0o777 | fs.ModeSticky

// shareTmp lets the command write to its image's temporary folders, whether or not the image has them.
func (p *Plan) shareTmp() error {
	for _, dir := range []string{"/tmp", "/var/tmp"} {
		path, err := securejoin.SecureJoin("/", dir)
		if err != nil {
			return err
		}
		if err := makeFolders(path, p.giveToRoot); err != nil {
			return err
		}
		if err := os.Chmod(path, tmpMode); err != nil {
			return err
		}
	}
	return nil
}

// enterNode shows a bare command some of the node's files, read-only, with a /tmp of its own.
func (p *Plan) enterNode(root string, g carried) error {
	shared, err := p.openShared()
	if err != nil {
		return NodeFault(err)
	}
	if err := inOrder(func() error { return os.Chdir(p.Scratch) }, func() error { return p.showNode(root) }); err != nil {
		return NodeFault(err)
	}
	if err := inOrder(
		func() error { return chroot(root) },
		p.furnishRoot,
		func() error { return p.attach(g.own) },
		p.dropRestored,
		func() error { return p.writeFiles(p.Files) },
		p.sealFiles); err != nil {
		return err
	}
	return p.keepingFiles(
		mountDev,
		func() error { return p.attachMessage(g.message) },
		func() error { return p.mountSys(g.cgroups) },
		func() error { return p.attachLast(g.mounts, p.shareAndHide(shared), p.mountProcAndExtras) },
		p.sealRoot)
}

// enterImage shows a command its image under an overlay, and nothing of the node but its name service and its mounts.
func (p *Plan) enterImage(root string, g carried) error {
	var files []container.File
	for _, name := range []string{"resolv.conf", "hosts"} {
		content, err := os.ReadFile("/etc/" + name)
		if own, ok := p.NameFiles[name]; ok {
			content, err = []byte(own), nil
		}
		if name == "hosts" && p.hostname() != "" {
			content, err = fmt.Appendf(content, "\n127.0.0.1 %s\n", p.hostname()), nil
		}
		if err == nil {
			files = append(files, container.File{Path: "/etc/" + name, Content: content, Mode: 0o444})
		}
	}
	if err := inOrder(
		p.makeUserNamespace,
		func() error { return p.mountLayers(root) },
		func() error { return chroot(root) },
		func() error { return NodeFault(p.giveToRoot("/")) },
		p.shareTmp,
		p.emptyFolders,
		p.dropCovered,
		p.takeHostname,
		p.addAccounts,
		func() error { return p.seedCheckpoint(g.own) },
		func() error { return p.attach(g.own) },
		p.dropRestored,
		func() error { return p.writeFiles(append(files, p.Files...)) },
		p.makeVolumes,
		func() error { return p.makeFolder(p.workingDir()) },
		p.sealFiles); err != nil {
		return err
	}
	return p.keepingFiles(
		mountDev,
		func() error { return p.attachMessage(g.message) },
		func() error { return p.mountSys(g.cgroups) },
		func() error { return p.attachLast(g.mounts, p.mountProcAndExtras) })
}

// addAccounts names the container's user in its image, if that does not. An image with no such files has no names at all.
func (p *Plan) addAccounts() error {
	for name, line := range p.missingAccounts() {
		if path := "/etc/" + name; isRegular(path) {
			f, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
			if err != nil {
				return err
			}
			_, err = f.WriteString("\n" + line)
			if err := cmp.Or(err, f.Close()); err != nil {
				return err
			}
		}
	}
	return nil
}

// emptyFolders hides what an image has in the spec's folders.
func (p *Plan) emptyFolders() error {
	for _, f := range p.Files {
		if !f.Folder {
			continue
		}
		path, err := securejoin.SecureJoin("/", f.Path) // As a mount would, it follows a link such as /var/run.
		if err == nil {
			err = cmp.Or(os.RemoveAll(path), p.makeFolder(path))
		}
		if err != nil {
			return fmt.Errorf("files: %w", err)
		}
	}
	return nil
}

// filesDir is where the paths of the spec's files start.
func (p *Plan) filesDir() string {
	if len(p.Layers) > 0 {
		return "/"
	}
	return "/tmp"
}

func (p *Plan) workingDir() string {
	if filepath.IsAbs(p.Dir) {
		return p.Dir
	}
	return filepath.Join(p.filesDir(), p.Dir)
}

// Absolute returns a path of the spec's as the command sees it.
func (p *Plan) Absolute(path string) string {
	if filepath.IsAbs(path) {
		return filepath.Clean(path)
	}
	return filepath.Join(p.workingDir(), path)
}

// mountLayers names the layers by short links, because a mount's options must fit one page.
func (p *Plan) mountLayers(root string) error {
	const most = 500 // The kernel's bound, and the only way in which an image can fail this.
	if len(p.Layers) > most {
		return fmt.Errorf("the image has over %d layers", most)
	}
	if err := cmp.Or(os.Chdir(p.Scratch), os.Chmod(scratch.UpperDir, 0o755), os.Mkdir(scratch.WorkDir, 0o700)); err != nil {
		return NodeFault(err)
	}
	links := make([]string, len(p.Layers))
	for i, layer := range p.Layers {
		links[i] = strconv.Itoa(i)
		if err := os.Symlink(layer, links[i]); err != nil {
			return NodeFault(err)
		}
	}
	// With any of these on, the upper layer would not hold all of a changed file, which package output counts on.
	options := fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s,metacopy=off,redirect_dir=off,index=off", strings.Join(links, ":"), scratch.UpperDir, scratch.WorkDir)
	return NodeFault(mount("overlay", root, "overlay", noPrivileges, options))
}

func (p *Plan) writeFiles(files []container.File) error {
	for _, f := range p.outermostFirst(files) {
		if err := p.checkOwnFolder(p.folderOf(f)); err != nil {
			return err
		}
		path, mode := filepath.Join(p.filesDir(), f.Path), fs.FileMode(f.Mode)
		var err error
		if f.Folder {
			err = cmp.Or(p.makeFolder(path), os.Chmod(path, cmp.Or(mode, 0o755)), os.Chown(path, p.UID, p.GID))
		} else {
			err = p.writeContent(path, f)
		}
		if err != nil {
			return fmt.Errorf("files: %w", err)
		}
	}
	return nil
}

// makeFolder makes a folder, and any that are missing above it, for the container's user.
func (p *Plan) makeFolder(path string) error {
	return makeFolders(path, func(made string) error { return os.Chown(made, p.UID, p.GID) })
}

func makeFolders(path string, own func(made string) error) error {
	if _, err := os.Stat(path); !errors.Is(err, fs.ErrNotExist) || path == filepath.Dir(path) {
		return err
	}
	return inOrder(
		func() error { return makeFolders(filepath.Dir(path), own) },
		func() error { return os.Mkdir(path, 0o755) },
		func() error { return own(path) })
}

// mountDev makes a /dev with only the harmless devices. What is put in /dev/shm counts as the container's memory.
func mountDev() error {
	errs := []error{mountNew("/dev", "tmpfs", unix.MS_NOSUID, "mode=755,size=64k")} // One of the extras is a library.
	if errs[0] != nil {
		return errs[0]
	}
	for name, n := range map[string][2]uint32{"null": {1, 3}, "zero": {1, 5}, "full": {1, 7}, "random": {1, 8}, "urandom": {1, 9}, "tty": {5, 0}} {
		errs = append(errs, os.NewSyscallError("mknod", unix.Mknod("/dev/"+name, unix.S_IFCHR|0o666, int(unix.Mkdev(n[0], n[1])))))
	}
	for name, target := range map[string]string{"fd": "", "stdin": "/0", "stdout": "/1", "stderr": "/2"} {
		errs = append(errs, os.Symlink("/proc/self/fd"+target, "/dev/"+name))
	}
	errs = append(errs, os.Symlink("pts/ptmx", "/dev/ptmx"))
	return cmp.Or(cmp.Or(errs...), mountNew("/dev/shm", "tmpfs", noPrivileges, "mode=1777"),
		// The machine has only 4,096 terminals in all.
		mountNew("/dev/pts", "devpts", unix.MS_NOSUID|unix.MS_NOEXEC, "ptmxmode=0666,mode=0620,max=256"))
}

// mountSys shows the container its own cgroup as the top one. Runtimes such as the JVM size themselves from it.
func (p *Plan) mountSys(cgroups []graft) error {
	return inOrder(
		func() error { return os.NewSyscallError("unshare", unix.Unshare(unix.CLONE_NEWCGROUP)) },
		func() error { return mountNew("/sys", "sysfs", noPrivileges|unix.MS_RDONLY|unix.MS_NOEXEC, "") },
		func() error {
			return mountNew("/sys/fs/cgroup", "tmpfs", noPrivileges|unix.MS_NOEXEC, "mode=755,size=64k")
		},
		func() error { return p.attach(cgroups) })
}

// mountProc shows the container only its own processes, and not its waiter.
func mountProc() error { return mountNew("/proc", "proc", noPrivileges|unix.MS_NOEXEC, "hidepid=2") }

func openGrafts(sources map[string]string, attributes uint64) ([]graft, error) {
	var grafts []graft
	for _, at := range slices.Sorted(maps.Keys(sources)) { // Each comes after those above it.
		source := sources[at]
		tree, err := unix.OpenTree(unix.AT_FDCWD, source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
		if err == nil {
			err = unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV | attributes})
		}
		if err != nil {
			return nil, &fs.PathError{Op: "share", Path: source, Err: err}
		}
		grafts = append(grafts, graft{tree, at})
	}
	return grafts, nil
}

func (p *Plan) attach(grafts []graft) error {
	for _, g := range grafts {
		err := p.makeFolder(g.at)
		if err == nil {
			err = g.move()
		} else if errors.Is(err, unix.EROFS) && g.at == "/var/tmp" || errors.Is(err, unix.EACCES) && p.isSharedPlace(g.at) {
			err = nil // The command could not have reached the node's.
		}
		if err := cmp.Or(err, unix.Close(g.tree)); err != nil {
			return &fs.PathError{Op: "mount", Path: g.at, Err: err}
		}
	}
	return nil
}

func chroot(root string) error {
	return NodeFault(os.NewSyscallError("chroot", inOrder(
		func() error { return unix.Chroot(root) },
		func() error { return unix.Chdir("/") })))
}

func mountNew(at, kind string, flags uintptr, options string) error {
	if err := os.MkdirAll(at, 0o755); err != nil {
		return err
	}
	return mount(kind, at, kind, flags, options)
}

func mount(source, at, kind string, flags uintptr, options string) error {
	if err := unix.Mount(source, at, kind, flags, options); err != nil {
		return &fs.PathError{Op: strings.TrimSpace("mount " + kind), Path: at, Err: err}
	}
	return nil
}

// inOrder stops at the first step that fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
