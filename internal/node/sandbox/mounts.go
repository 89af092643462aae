//go:build linux

package sandbox

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/scratch"
)

// A spec's mount is a part of what a bare command of the same user would see. The launcher builds that view, and looks the source up in it
// as that user. So no link leads out of it, what is hidden stays hidden, and a visible folder stays read-only.

// Allow says why the node can't give a spec its mounts, or returns nil.
func (v *View) Allow(mounts []container.Mount) error {
	for _, m := range mounts {
		if !beneath(filepath.Clean(m.Source), slices.Concat(v.Shared, v.Visible)) {
			return fmt.Errorf("a %w of %q, which is in no shared or visible folder", container.ItsMount, m.Source)
		}
	}
	return nil
}

// Shares reports whether a container could write to a shared folder, or read there what its team has written.
func (v *View) Shares(spec *container.Spec) bool {
	if spec.Image == "" {
		return len(v.Shared) > 0
	}
	return slices.ContainsFunc(spec.Mounts, func(m container.Mount) bool {
		source := filepath.Clean(m.Source)
		return beneath(source, v.Shared) || slices.ContainsFunc(v.Shared, func(dir string) bool { return beneath(dir, []string{source}) })
	})
}

// SetMounts gives the plan a spec's mounts.
func (p *Plan) SetMounts(mounts []container.Mount, from View) {
	if len(mounts) > 0 {
		p.Mounts, p.MountsFrom = mounts, from
	}
}

// MountTargets returns where the container sees its mounts.
func (p *Plan) MountTargets() (targets []string) {
	for _, m := range p.Mounts {
		targets = append(targets, filepath.Clean(m.Target))
	}
	return targets
}

// openMounts returns a graft for each of the spec's mounts. It leaves the root as it was.
func (p *Plan) openMounts() (grafts []graft, _ error) {
	if len(p.Mounts) == 0 {
		return nil, nil
	}
	nodesRoot, err := os.Open("/")
	if err != nil {
		return nil, NodeFault(err)
	}
	defer nodesRoot.Close()
	if err := p.enterSources(); err != nil {
		return nil, NodeFault(err)
	}
	for i, m := range p.Mounts {
		tree, err := p.cloneSource(m)
		if err != nil {
			return nil, fmt.Errorf("mounts[%d]: %w", i, &fs.PathError{Op: "open its source", Path: m.Source, Err: err})
		}
		grafts = append(grafts, graft{tree, m.Target})
	}
	return grafts, NodeFault(inOrder(nodesRoot.Chdir, func() error { return chroot(".") }))
}

// enterSources moves into a root that has only the node's shared and visible folders.
func (p *Plan) enterSources() error {
	const root = privateFolder + "/sources"
	node := &Plan{UID: p.UID, GID: p.GID}
	node.resolve(p.MountsFrom, nil)
	shared, err := node.openShared()
	if err != nil {
		return err
	}
	return inOrder(
		func() error { return os.Mkdir(root, 0o755) },
		func() error { return os.Chdir(privateFolder) },
		func() error { return node.showNode(root) },
		func() error { return chroot(root) },
		node.furnishRoot, coverTmp, mountDev, node.shareAndHide(shared), node.sealRoot)
}

// coverTmp hides the node's temporary folders, as a bare command's own do.
func coverTmp() error {
	for _, dir := range []string{"/tmp", "/var/tmp"} {
		if err := mount("tmpfs", dir, "tmpfs", noPrivileges, "mode=1777,size=4k"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (p *Plan) cloneSource(m container.Mount) (tree int, err error) {
	err = p.asUser(func() (err error) {
		tree, err = unix.OpenTree(unix.AT_FDCWD, m.Source, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC|unix.AT_RECURSIVE)
		return err
	})
	if err != nil || !m.ReadOnly {
		return tree, err
	}
	// Private, since what the node mounts later would come in writable.
	return tree, unix.MountSetattr(tree, "", unix.AT_EMPTY_PATH|unix.AT_RECURSIVE, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY, Propagation: unix.MS_PRIVATE})
}

// attachLast attaches the spec's mounts after some steps, at places that it makes before those. The launcher makes folders as root, so it
// must make none while a shared folder is in reach, even through a link.
func (p *Plan) attachLast(mounts []graft, steps ...func() error) error {
	var places []int
	for i, g := range mounts {
		place, err := p.openTarget(g)
		if err != nil {
			return fmt.Errorf("mounts[%d]: %w", i, err)
		}
		places = append(places, place)
	}
	if err := inOrder(steps...); err != nil {
		return err
	}
	for i, g := range mounts {
		err := unix.MoveMount(g.tree, "", places[i], "", unix.MOVE_MOUNT_F_EMPTY_PATH|unix.MOVE_MOUNT_T_EMPTY_PATH)
		if err := errors.Join(err, unix.Close(g.tree), unix.Close(places[i])); err != nil {
			return fmt.Errorf("mounts[%d]: %w", i, &fs.PathError{Op: "mount", Path: g.at, Err: err})
		}
	}
	return nil
}

// openTarget returns the place for a mount, which it makes if it must.
func (p *Plan) openTarget(g graft) (place int, _ error) {
	var source unix.Stat_t
	if err := unix.Fstat(g.tree, &source); err != nil {
		return -1, os.NewSyscallError("fstat", err)
	}
	ofFolder := source.Mode&unix.S_IFMT == unix.S_IFDIR
	at, err := securejoin.SecureJoin("/", g.at)
	if err != nil {
		return -1, err
	}
	if at == "/" || slices.ContainsFunc(slices.Concat(scratch.KernelFolders, p.Shared), func(dir string) bool {
		covered, err := securejoin.SecureJoin("/", dir)
		return err == nil && beneath(at, []string{covered})
	}) {
		return -1, errors.New("its target can't be /, or be in a shared folder, /dev, /proc or /sys, also through a link")
	}
	switch info, missing := os.Lstat(at); {
	case missing == nil && info.IsDir() != ofFolder:
		err = errors.New("its source and its target must both be folders, or both be files")
	case ofFolder:
		err = p.makeFolder(at)
	case missing != nil:
		err = inOrder(func() error { return p.makeFolder(filepath.Dir(at)) }, func() error { return os.WriteFile(at, nil, 0o644) })
	}
	if err != nil {
		return -1, err
	}
	place, err = unix.Open(at, unix.O_PATH|unix.O_CLOEXEC, 0)
	return place, os.NewSyscallError("open", err)
}
