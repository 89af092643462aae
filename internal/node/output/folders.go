//go:build linux

package output

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/archive"
	"sublet.example/sublet/internal/base/chore"
)

// Probe returns the path by which an output is found in scratch space. For a folder or a glob, that is some name in its folder,
// which may itself be the top of a mount.
func Probe(name string, pack bool) string {
	if !pack || !container.IsArchive(name) {
		return name
	}
	folder, _ := container.SplitArchive(name)
	return filepath.Join(folder, "*")
}

// keepArchive packs an output that is a folder or a glob.
func keepArchive(left *remains, probe, name, as string, limit grant.Bytes, fits func(int64) error) error {
	top, err := securejoin.SecureJoinVFS("/", filepath.Dir(AsSeen(probe, left.checkpoint)), left)
	if err != nil {
		return blamed(err)
	}
	tree := subtree{left, top, map[string]string{}}
	if info, err := tree.Lstat("."); err != nil {
		return blamed(err)
	} else if !info.IsDir() {
		return unkeepableError{errors.New("it is not a folder")}
	}
	_, takes := container.SplitArchive(name)
	isGlob := !strings.HasSuffix(name, "/")
	var badLink error
	if isGlob {
		if badLink, err = tree.followLinks(takes); err != nil {
			return err
		}
	}
	listed, err := archive.List(tree, archive.Options{Limit: limit, Match: takes})
	switch {
	case errors.Is(err, archive.ErrTooLarge):
		return unkeepableError{errors.New("it holds more than the scratch space that the node allows")}
	case err != nil:
		return blamed(err)
	case listed.Empty() && isGlob:
		return errMissing
	}
	return cmp.Or(writeAs(as, fits, func(to *yielding) error { return listed.Pack(to) }), badLink)
}

// subtree is the [archive.Tree] beneath one of a container's folders, whose path holds no link.
type subtree struct {
	left *remains
	top  string
	// followed has where some links in the top folder lead. The tree shows that in their place.
	followed map[string]string
}

// path returns the container's path for a name in the tree.
func (t subtree) path(name string) string {
	first, rest, _ := strings.Cut(name, "/")
	return filepath.Join(cmp.Or(t.followed[first], filepath.Join(t.top, first)), rest)
}

// followLinks does so for those that a glob takes, as if each had been named in full. One that names another match stays a link.
// So does one that leads to nothing that can be kept, and bad describes the first of those.
func (t subtree) followLinks(takes func(name string) bool) (bad, _ error) {
	infos, err := t.ReadDir(".")
	if err != nil {
		return nil, blamed(err)
	}
	for _, info := range infos {
		name := info.Name()
		if info.Mode().Type() != fs.ModeSymlink || !takes(name) {
			continue
		}
		switch target, err := t.follow(name); {
		case errors.Is(err, errMissing):
			bad = cmp.Or[error](bad, unkeepableError{fmt.Errorf("%s is a link to nothing", name)})
			delete(t.followed, name)
		case errors.As(err, new(unkeepableError)):
			bad = cmp.Or(bad, fmt.Errorf("%s: %w", name, err))
			delete(t.followed, name)
		case err != nil:
			return nil, fmt.Errorf("%s: %w", name, err)
		case !strings.Contains(target, "/") && target != "." && target != ".." && takes(target):
			delete(t.followed, name)
		}
	}
	return bad, nil
}

func (t subtree) follow(link string) (target string, err error) {
	if target, err = t.Readlink(link); err != nil {
		return "", err
	}
	if t.followed[link], err = securejoin.SecureJoinVFS("/", filepath.Join(t.top, link), t.left); err != nil {
		return "", blamed(err)
	}
	info, err := t.Lstat(link)
	if err == nil && !info.IsDir() && !info.Mode().IsRegular() {
		return "", unkeepableError{errors.New("it leads to no regular file or folder")}
	}
	return target, blamed(err)
}

func at[T any](t subtree, name string, call func(string) (T, error)) (none T, _ error) {
	chore.Yield()
	path, err := t.left.locate(t.path(name))
	if err != nil {
		return none, err
	}
	return call(path)
}

func (t subtree) Lstat(name string) (fs.FileInfo, error) { return at(t, name, os.Lstat) }
func (t subtree) Readlink(name string) (string, error)   { return at(t, name, os.Readlink) }
func (t subtree) Open(name string) (*os.File, error)     { return at(t, name, os.Open) }

// ReadDir merges an image's layers, as the command saw them.
func (t subtree) ReadDir(name string) (infos []fs.FileInfo, _ error) {
	layers, err := t.left.stack(t.path(name))
	if err != nil {
		return nil, err
	}
	seen := map[string]bool{}
	for _, layer := range layers {
		entries, err := os.ReadDir(layer)
		if err != nil {
			return nil, err
		}
		for _, entry := range entries {
			if seen[entry.Name()] {
				continue
			}
			seen[entry.Name()] = true
			info, err := t.Lstat(filepath.Join(name, entry.Name()))
			if errors.Is(err, fs.ErrNotExist) || errors.Is(err, errOutside) { // A whiteout hides it, or it is such as /proc.
				continue
			} else if err != nil {
				return nil, err
			}
			infos = append(infos, renamed{info, entry.Name()})
		}
	}
	return infos, nil
}

// renamed gives the top of a mount the name of its mount point.
type renamed struct {
	fs.FileInfo
	name string
}

func (r renamed) Name() string { return r.name }
