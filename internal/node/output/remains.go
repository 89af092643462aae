//go:build linux

package output

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/scratch"
)

// errOutside is a path that the command could follow, and that is not in its scratch space or its image.
var errOutside = errors.New("a link leads it out of the container's scratch space")

// remains is the files of a container whose processes are gone, by the names that its command knew. Its mounts went with
// its processes, so this repeats what the kernel did with them. Nothing changes the files any more.
type remains struct {
	layers     []string // Of the overlay, from the top. None for a bare command.
	mounts     []mounted
	checkpoint string
}

// mounted has no from if that is not in scratch space.
type mounted struct{ at, from string }

func openRemains(dir, checkpoint string, outside ...string) (*remains, error) {
	r := &remains{checkpoint: checkpoint}
	for i, layer := 0, filepath.Join(dir, scratch.UpperDir); exists(layer); i++ {
		r.layers, layer = append(r.layers, layer+"/"), filepath.Join(dir, strconv.Itoa(i)) // The launcher leaves a numbered link to each layer.
	}
	var mounts []mounted
	if bare := filepath.Join(dir, scratch.BareDir); exists(bare) {
		r.layers, mounts = nil, []mounted{{"/tmp", bare + "/tmp"}, {"/var/tmp", bare + "/var/tmp"}}
	}
	if tmp := filepath.Join(dir, scratch.TmpDir); exists(tmp) {
		mounts = []mounted{{"/tmp", tmp}, {"/var/tmp", tmp}}
	}
	if checkpoint != "" {
		mounts = append(mounts, mounted{checkpoint, filepath.Join(dir, scratch.CheckpointDir)})
	}
	for _, at := range outside {
		mounts = append(mounts, mounted{at: at})
	}
	for _, m := range mounts {
		at, err := securejoin.SecureJoinVFS("/", m.at, r)
		if err != nil {
			return nil, err
		}
		r.mounts = slices.Insert(r.mounts, 0, mounted{at, m.from})
	}
	return r, nil
}

// find follows the links to a file, given its path in scratch space, and returns where the node has it.
func (r *remains) find(inScratch string) (string, error) {
	path, err := securejoin.SecureJoinVFS("/", AsSeen(inScratch, r.checkpoint), r)
	if err != nil {
		return "", err
	}
	return r.locate(path)
}

// InCheckpoint takes files as a container that has ended knew them, and returns the names that some of them have in its checkpoint folder.
// It passes over one to which no way is left, since the checkpoint must be saved all the same.
func (f Files) InCheckpoint(paths []string) (names []string) {
	if len(paths) == 0 {
		return nil
	}
	left, err := openRemains(f.Scratch, f.Checkpoint, f.Mounts...)
	if err != nil {
		return nil
	}
	for _, path := range paths {
		folder, err := securejoin.SecureJoinVFS("/", filepath.Dir(path), left)
		if err != nil {
			continue
		}
		found, _ := left.locate(filepath.Join(folder, filepath.Base(path))) // It fails for none that is in the checkpoint.
		if name, in := strings.CutPrefix(found, filepath.Join(f.Scratch, scratch.CheckpointDir)+"/"); in {
			names = append(names, name)
		}
	}
	return names
}

// AsSeen returns the path by which a command knows a file in its scratch space, given the one by which it knows its checkpoint.
func AsSeen(inScratch, checkpoint string) string {
	place, rest, _ := strings.Cut(inScratch, "/")
	return map[string]string{scratch.TmpDir: "/tmp", scratch.CheckpointDir: checkpoint}[place] + "/" + rest
}

// locate takes a path with no link before its last part.
func (r *remains) locate(path string) (string, error) {
	stack, err := r.stack(path)
	if err != nil {
		return "", err
	}
	return stack[0], nil
}

// stack is locate for each layer that has a part of a folder, from the top.
func (r *remains) stack(path string) ([]string, error) {
	for _, m := range r.mounts {
		switch {
		case !scratch.Beneath(path, m.at):
		case m.from == "":
			return nil, errOutside
		default:
			return []string{m.from + strings.TrimPrefix(path, m.at)}, nil
		}
	}
	if len(r.layers) == 0 || scratch.Beneath(path, scratch.KernelFolders...) {
		return nil, errOutside
	}
	stack := r.layers
	for name := range strings.SplitSeq(strings.TrimPrefix(path, "/"), "/") {
		var err error
		stack, err = lookUp(stack, name)
		if err != nil {
			return nil, err
		}
	}
	return stack, nil
}

// lookUp finds a name in folders that an overlay merges, as filesystems/overlayfs.rst says: a file hides all beneath it,
// and so do an opaque folder and a whiteout, which is a character device.
func lookUp(folders []string, name string) (stack []string, _ error) {
	for _, folder := range folders {
		path := filepath.Join(folder, name)
		info, err := os.Lstat(path)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return nil, err
		}
		if info.IsDir() || len(stack) == 0 && info.Mode()&fs.ModeCharDevice == 0 {
			stack = append(stack, path)
		}
		var opaque [1]byte
		_, _ = unix.Lgetxattr(path, "trusted.overlay.opaque", opaque[:]) // Most have none.
		if !info.IsDir() || opaque[0] == 'y' {
			break
		}
	}
	if len(stack) == 0 {
		return nil, fs.ErrNotExist
	}
	return stack, nil
}

// Lstat is of [securejoin.VFS]. What is outside passes for missing, since the way to /var/tmp leads through there.
func (r *remains) Lstat(path string) (fs.FileInfo, error) {
	found, err := r.locate(filepath.Clean(path))
	if errors.Is(err, errOutside) {
		return nil, fs.ErrNotExist
	} else if err != nil {
		return nil, err
	}
	return os.Lstat(found)
}

// Readlink is of [securejoin.VFS].
func (r *remains) Readlink(path string) (string, error) {
	found, err := r.locate(filepath.Clean(path))
	if err != nil {
		return "", err
	}
	return os.Readlink(found)
}
