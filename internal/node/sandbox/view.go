//go:build linux

package sandbox

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/scratch"
)

// A bare command sees some of the node's files. A read-only mount would still let it connect to a Unix socket there, so each of the
// node's mounts is copied in a way that does not:
//
//   - Idmapped, with no group mapped but the container's own. The kernel refuses all writing to a file whose group is not
//     mapped, and connecting counts as writing.
//   - Where the file system can't be idmapped, under an overlay, in which no socket has a listener. An overlay may go on
//     showing a file that the node has since replaced, so it is the second choice.

// remoteTypes are file systems that are shown as they are: an overlay would read them as root, and wait for their servers.
var remoteTypes = []string{"nfs", "nfs4", "cifs", "smb3", "ceph", "lustre", "gpfs", "beegfs", "afs", "fuse", "autofs"}

// ownFolders are never the node's.
var ownFolders = []string{"/proc", "/sys", "/dev", "/tmp", "/var/tmp"}

const viewAttributes = unix.MOUNT_ATTR_RDONLY | unix.MOUNT_ATTR_NOSUID | unix.MOUNT_ATTR_NODEV

// idmaps holds, for each group, the user namespace with which mounts are idmapped.
type idmaps struct {
	mu    sync.Mutex
	byGID map[int]*os.File
}

// open returns a file that the caller must close. It is /dev/null if none is needed, or if the node allows no user namespaces.
func (m *idmaps) open(gid int, needed bool) (*os.File, error) {
	if !needed {
		return os.Open(os.DevNull)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.byGID == nil {
		m.byGID = map[int]*os.File{}
	}
	if m.byGID[gid] == nil {
		namespace, err := newIdmap(gid)
		if err != nil {
			return os.Open(os.DevNull)
		}
		m.byGID[gid] = namespace
	}
	return os.Open(fmt.Sprint("/proc/self/fd/", m.byGID[gid].Fd()))
}

// newIdmap needs a process for a moment, since nothing else can make a user namespace.
func newIdmap(gid int) (*os.File, error) {
	cmd := exec.Command(proc.Shell, "-c", "read line")
	cmd.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER,
		UidMappings: []syscall.SysProcIDMap{{Size: min(math.MaxUint32, math.MaxInt)}},
		GidMappings: []syscall.SysProcIDMap{{ContainerID: gid, HostID: gid, Size: 1}},
	}
	stdin, err := cmd.StdinPipe()
	if err := cmp.Or(err, proc.Start(cmd)); err != nil {
		return nil, err
	}
	namespace, err := os.Open(fmt.Sprintf("/proc/%d/ns/user", cmd.Process.Pid))
	_, _ = stdin.Close(), cmd.Wait() // It exits 1.
	return namespace, err
}

func beneath(path string, dirs []string) bool {
	return slices.ContainsFunc(dirs, func(dir string) bool { return path == dir || strings.HasPrefix(path, strings.TrimSuffix(dir, "/")+"/") })
}

// mountsToShow returns the type of the file system at each place that needs a mount, and which of them need an overlay.
// A mount on a file falls off when the node replaces that file, but not through an overlay.
func (p *Plan) mountsToShow() (types map[string]string, overlaid map[string]bool, err error) {
	mounts, err := mountinfo.GetMounts(nil)
	types, overlaid = map[string]string{}, map[string]bool{}
	for _, m := range mounts {
		types[m.Mountpoint] = m.FSType
	}
	for _, path := range slices.Concat(p.Visible, p.Spared) {
		if p.Links[path] != "" {
			continue
		}
		top := path
		for types[top] == "" && top != "/" {
			top = filepath.Dir(top)
		}
		types[path] = types[top]
	}
	for _, hidden := range p.Hidden {
		if path, _ := filepath.EvalSymlinks(hidden); isRegular(path) {
			overlaid[filepath.Dir(path)], types[filepath.Dir(path)] = true, ""
		}
	}
	if len(p.Spared) > 0 {
		types[localSettings] = ""
	}
	for name := range p.NameFiles {
		overlaid["/etc"], types["/etc"] = true, ""
		delete(types, "/etc/"+name)
	}
	return types, overlaid, err
}

// hideTargets also hides where each hidden path leads. A link that the container lacks may lead to what it has.
func (p *Plan) hideTargets() {
	for _, path := range p.Hidden {
		if target, err := filepath.EvalSymlinks(path); err == nil && target != path {
			p.Hidden = append(p.Hidden, target)
		}
	}
	for _, name := range p.Shared { // Each is shown under the name that it was given.
		target, err := filepath.EvalSymlinks(name)
		if err != nil || target == name {
			continue
		}
		for _, path := range p.Hidden {
			if beneath(path, []string{target}) {
				p.Hidden = append(p.Hidden, filepath.Join(name, strings.TrimPrefix(path, target)))
			}
		}
	}
}

// showNode builds the view of the node's files at root. The working directory is the container's scratch space.
func (p *Plan) showNode(root string) error {
	p.hideTargets()
	types, overlaid, err := p.mountsToShow()
	if err := cmp.Or(err, p.makeLayers()); err != nil {
		return err
	}
	if p.sees("/") {
		err = p.copyMount("/", "", root, overlaid["/"])
	} else {
		err = p.makeRoot(root)
	}
	if err != nil {
		return err
	}
	view, err := unix.Open(root, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return err
	}
	defer unix.Close(view)
	for _, path := range slices.Sorted(maps.Keys(types)) { // Each comes after those above it.
		if path == "/" || !p.sees(path) || beneath(path, ownFolders) || beneath(path, p.Hidden) {
			continue
		}
		if path == localSettings && len(p.Spared) > 0 {
			if err := p.veil(root); err != nil {
				return err
			}
			continue
		}
		var at int
		if p.asUser(func() (err error) {
			at, err = unix.Openat2(view, path, &unix.OpenHow{Flags: unix.O_PATH | unix.O_CLOEXEC, Resolve: unix.RESOLVE_IN_ROOT})
			return err
		}) != nil {
			continue // The command could not reach it either, as with most of a kubelet's mounts.
		}
		target := fmt.Sprint("/proc/self/fd/", at)
		if err = p.copyMount(path, types[path], target, overlaid[path]); err != nil && !overlaid[path] {
			err = cover(target) // It must not pass for an empty folder.
		}
		if err := cmp.Or(err, unix.Close(at)); err != nil {
			return err
		}
	}
	return nil
}

// The overlays' own layers, in scratch space. They are in a tmpfs, as no layer may lie within another. It covers the folder
// above /tmp, which has been opened by then: a folder of its own would be one more to make and remove on the disk.
const (
	layersDir  = scratch.BareDir
	emptyLayer = layersDir + "/empty"
	etcLayer   = layersDir + "/etc"
)

func (p *Plan) makeLayers() error {
	err := cmp.Or(mountNew(layersDir, "tmpfs", noPrivileges, "mode=755"), os.Mkdir(emptyLayer, 0o755), os.Mkdir(etcLayer, 0o755))
	for name, content := range p.NameFiles {
		err = cmp.Or(err, os.WriteFile(filepath.Join(etcLayer, name), []byte(content), 0o644))
	}
	return err
}

// copyMount shows one of the node's folders or files at target, without the mounts beneath it.
func (p *Plan) copyMount(path, fsType, target string, overlay bool) error {
	flags := uint(unix.OPEN_TREE_CLONE | unix.OPEN_TREE_CLOEXEC | unix.AT_NO_AUTOMOUNT)
	tree, err := unix.OpenTree(unix.AT_FDCWD, path, flags)
	if err != nil {
		return &fs.PathError{Op: "open_tree (Linux 5.12 or later is needed)", Path: path, Err: err}
	}
	defer unix.Close(tree)
	set := func(attr unix.MountAttr) bool {
		if fsType != "autofs" { // What the node mounts later would come in unguarded.
			attr.Propagation = unix.MS_PRIVATE
		}
		return unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH, &attr) == nil
	}
	family, _, _ := strings.Cut(fsType, ".")
	switch {
	case overlay:
	case set(unix.MountAttr{Attr_set: viewAttributes | unix.MOUNT_ATTR_IDMAP, Userns_fd: idmapFD}),
		(slices.Contains(remoteTypes, family) || isRegular(path)) && set(unix.MountAttr{Attr_set: viewAttributes}):
		return unix.MoveMount(tree, "", unix.AT_FDCWD, target, unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_SYMLINKS)
	}
	layers := strings.NewReplacer(`\`, `\\`, ":", `\:`, ",", `\,`).Replace(path) + ":" + emptyLayer // The top one gives the folder its mode.
	if path == "/etc" {
		layers = etcLayer + ":/etc"
	}
	return mount("overlay", target, "overlay", noPrivileges|unix.MS_RDONLY, "lowerdir="+layers)
}

func isRegular(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().IsRegular()
}

// asUser looks up paths as the command will. Root has no special rights to a file whose group is not mapped.
func (p *Plan) asUser(f func() error) error {
	if err := cmp.Or(unix.Setfsgid(p.GID), unix.Setfsuid(p.UID)); err != nil {
		return err
	}
	return errors.Join(f(), unix.Setfsuid(0), unix.Setfsgid(0))
}

// cover puts nothing readable in the place of a folder or a file.
func cover(path string) error {
	info, err := os.Stat(path)
	switch {
	case err != nil:
		return err
	case info.IsDir():
		return mount("tmpfs", path, "tmpfs", noPrivileges|unix.MS_RDONLY, "mode=0")
	}
	return mount(os.DevNull, path, "", unix.MS_BIND, "")
}

// hide covers the agent's keys and state, whatever their permissions are.
func (p *Plan) hide() error {
	for _, path := range p.Hidden {
		if err := cover(path); err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, unix.EACCES) {
			return err
		}
	}
	return nil
}
