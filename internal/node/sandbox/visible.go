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
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// programFiles is what every bare command sees of the node: its programs and libraries, and what those read in /etc.
// The rest of /etc, like /opt, /srv, /var and /home, often has a service's password in a file that all may read.
var programFiles = []string{
	"/usr", "/bin", "/sbin", "/lib", "/lib32", "/lib64", "/libx32",
	"/etc/alternatives", "/etc/ld.so.cache", "/etc/ld-musl-*", "/etc/os-release", "/etc/localtime", "/etc/timezone",
	"/etc/nsswitch.conf", "/etc/gai.conf", "/etc/services", "/etc/protocols", "/etc/mime.types", "/etc/fonts",
	"/etc/ssl/certs", "/etc/ssl/cert.pem", "/etc/ssl/openssl.cnf", "/etc/pki/ca-trust", "/etc/pki/tls/certs/ca-bundle.crt",
	"/etc/pki/tls/cert.pem", "/etc/pki/tls/openssl.cnf", "/etc/pki/java", "/etc/crypto-policies",
	"/etc/java", "/etc/java-*", "/etc/R", "/etc/ImageMagick-*",
}

// localSettings is the /etc of what was installed by hand.
const localSettings = "/usr/local/etc"

// CheckVisible says why a path can't be one of [View.Visible], if it can't.
func CheckVisible(path string) error {
	target, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(target)
	switch {
	case err != nil:
		return err
	case !filepath.IsAbs(path) || !info.IsDir() && !info.Mode().IsRegular():
		return fmt.Errorf("%q must be the full path of a folder or an ordinary file", path)
	case beneath(target, ownFolders):
		return fmt.Errorf("%q: each container has its own %s", path, strings.Join(ownFolders, ", "))
	}
	return nil
}

// View is what a bare command sees of the node, besides its programs.
type View struct {
	Visible []string // Files and folders that it may read.
	Hidden  []string // Files and folders that it must not see.
	Shared  []string // Folders that it may write to, if their permissions let it.
}

// SetView makes the plan one of a bare command. Its user and NameFiles must be set.
func (p *Plan) SetView(v View) {
	p.resolve(v, programs.targets())
	p.addNameFiles()
}

// targetsOf returns where those of some paths that exist lead.
func targetsOf(paths []string) map[string]string {
	targets := map[string]string{}
	for _, path := range paths {
		if target, err := filepath.EvalSymlinks(path); err == nil {
			targets[path] = target
		}
	}
	return targets
}

// foundPrograms remembers the targets of programFiles for a second. They change only with the node's packages, and the search is
// a twentieth of a start's cost.
type foundPrograms struct {
	mu    sync.Mutex
	found map[string]string // Never changed once it is made.
	at    time.Time
}

var programs foundPrograms

func (f *foundPrograms) targets() map[string]string {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.at) >= time.Second {
		var paths []string
		for _, pattern := range programFiles {
			found, _ := filepath.Glob(pattern) // The patterns are well formed.
			paths = append(paths, found...)
		}
		f.found, f.at = targetsOf(paths), time.Now()
	}
	return f.found
}

// resolve gives the launcher paths that exist, with no link in them.
func (p *Plan) resolve(v View, programs map[string]string) {
	p.Hidden, p.Shared, p.Links = v.Hidden, v.Shared, map[string]string{}
	visible := targetsOf(v.Visible)
	p.InShared = placesInShared(visible, v.Shared)
	for _, targets := range []map[string]string{visible, programs} {
		for path, target := range targets {
			p.Visible = append(p.Visible, target)
			if target != path {
				p.Links[path] = target
			}
		}
	}
	slices.Sort(p.Visible)
	var tops []string
	for _, path := range p.Visible {
		if !beneath(path, tops) {
			tops = append(tops, path)
		}
	}
	p.Visible = tops
	asked := slices.Concat(v.Visible, v.Shared)
	if beneath(localSettings, asked) {
		return
	}
	for _, path := range asked {
		for _, name := range []string{path, p.Links[path]} {
			if beneath(name, []string{localSettings}) {
				p.Spared = append(p.Spared, name)
			}
		}
	}
	if len(p.Spared) == 0 {
		p.Hidden = append(slices.Clip(p.Hidden), localSettings)
	}
}

// veil puts an empty folder in the place of localSettings in a view, with a place for each path that is spared.
func (p *Plan) veil(root string) error {
	err := mount("tmpfs", filepath.Join(root, localSettings), "tmpfs", noPrivileges, "mode=755")
	for _, path := range p.Spared {
		if at := filepath.Join(root, path); err == nil && p.Links[path] != "" {
			_ = cmp.Or(os.MkdirAll(filepath.Dir(at), 0o755), os.Symlink(p.Links[path], at)) // It may be listed twice.
		} else if err == nil {
			err = makePlace(root, path)
		}
	}
	return err
}

// makePlace makes what one of the node's paths can be mounted on.
func makePlace(root, path string) error {
	at := filepath.Join(root, path)
	if isRegular(path) {
		return cmp.Or(os.MkdirAll(filepath.Dir(at), 0o755), os.WriteFile(at, nil, 0o644))
	}
	return os.MkdirAll(at, 0o755)
}

// sees reports whether a path of the node is in view.
func (p *Plan) sees(path string) bool { return beneath(path, p.Visible) }

// makeRoot mounts an empty root, with a place for each part of the node that is in view.
func (p *Plan) makeRoot(root string) error {
	err := mount("tmpfs", root, "tmpfs", noPrivileges, "mode=755")
	for _, path := range p.Visible {
		err = cmp.Or(err, makePlace(root, path))
	}
	return err
}

// furnishRoot adds to such a root, from inside it. What falls within one of the node's mounts is there already.
func (p *Plan) furnishRoot() error {
	if p.sees("/") {
		return nil
	}
	var errs []error
	for _, path := range slices.Sorted(maps.Keys(p.Links)) {
		if !p.sees(path) {
			errs = append(errs, os.MkdirAll(filepath.Dir(path), 0o755), os.Symlink(p.Links[path], path))
		}
	}
	for _, dir := range slices.Concat(ownFolders, p.Shared, []string{"/etc"}) {
		errs = append(errs, os.MkdirAll(dir, 0o755))
	}
	for name, content := range p.NameFiles {
		errs = append(errs, os.WriteFile("/etc/"+name, []byte(content), 0o644))
	}
	return NodeFault(errors.Join(slices.DeleteFunc(errs, func(err error) bool {
		return errors.Is(err, fs.ErrExist) || errors.Is(err, fs.ErrPermission) || errors.Is(err, unix.EROFS)
	})...))
}

// sealRoot comes once every mount has its place.
func (p *Plan) sealRoot() error {
	return NodeFault(os.NewSyscallError("mount_setattr", unix.MountSetattr(unix.AT_FDCWD, "/", 0, &unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY})))
}

// addNameFiles gives a bare command the files in /etc that are made for it.
func (p *Plan) addNameFiles() {
	files := map[string]string{}
	node := func(name string) string {
		content, _ := os.ReadFile("/etc/" + name) // A node may lack any of them.
		return string(content)
	}
	switch whole := p.sees("/etc"); {
	case !whole:
		files["hosts"], files["resolv.conf"] = node("hosts"), node("resolv.conf")
		files["passwd"], files["group"] = p.accounts()["passwd"]+"root:x:0:0::/root:/bin/sh\n", p.accounts()["group"]+"root:x:0:\n"
	case isOwnID(p.UID):
		for name, line := range p.accounts() {
			files[name] = line + node(name)
		}
	}
	maps.Copy(files, p.NameFiles)
	p.NameFiles = files
}
