//go:build linux

package sandbox

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"math"
	"os"
	"path/filepath"
	"slices"

	securejoin "github.com/cyphar/filepath-securejoin"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/archive"
)

// SecretFiles returns where the command sees the spec's files that are secrets.
func (p *Plan) SecretFiles() (paths []string) {
	for _, f := range p.Files {
		if f.Secret {
			paths = append(paths, filepath.Join(p.filesDir(), f.Path))
		}
	}
	return paths
}

// dropRestored leaves out the spec's files in a checkpoint folder that was restored, by whatever name they reach it. Secrets stay, since no save has them.
func (p *Plan) dropRestored() error {
	if !p.Restored {
		return nil
	}
	folder, err := securejoin.SecureJoin("/", p.Checkpoint)
	if err != nil {
		return fmt.Errorf("checkpoint: %w", err)
	}
	p.restoredAt = folder
	p.Files = slices.DeleteFunc(p.Files, func(f container.File) bool {
		if f.Secret {
			return false
		}
		// Each folder above it counts, since a link that a task has saved may lead out again.
		for path := p.folderOf(f); path != "/"; path = filepath.Dir(path) {
			if place, err := securejoin.SecureJoin("/", path); err == nil && beneath(place, []string{folder}) { // writeFiles reports a bad path.
				return true
			}
		}
		return false
	})
	return nil
}

// folderOf returns the folder in which a file of the spec's is written. A link in the place of a plain file is replaced, and not followed.
func (p *Plan) folderOf(f container.File) string {
	path := filepath.Join(p.filesDir(), f.Path)
	if f.Folder || f.Archive {
		return path
	}
	return filepath.Dir(path)
}

// outermostFirst puts each archive before whatever the spec places inside it, which it would otherwise replace.
func (p *Plan) outermostFirst(files []container.File) []container.File {
	rank := func(f container.File) int {
		if f.Archive {
			return len(p.folderOf(f))
		}
		return math.MaxInt
	}
	return slices.SortedStableFunc(slices.Values(files), func(a, b container.File) int { return cmp.Compare(rank(a), rank(b)) })
}

// checkOwnFolder fails if a link from an archive leads a bare command's path out of its scratch space. The rest of its root folder
// decides where the launcher mounts, hides and writes things as root, and is not yet read-only.
func (p *Plan) checkOwnFolder(path string) error {
	if len(p.Layers) > 0 {
		return nil
	}
	var places []string
	for _, name := range []string{path, "/tmp", "/var/tmp", cmp.Or(p.Checkpoint, "/tmp")} {
		place, err := securejoin.SecureJoin("/", name)
		if err != nil {
			return fmt.Errorf("files: %w", err)
		}
		places = append(places, place)
	}
	if !beneath(places[0], places[1:]) {
		return errors.New("files: a link can't lead one out of /tmp or the checkpoint folder")
	}
	return nil
}

// keepingFiles takes the steps that mount over a part of the root, and fails if they have covered a file of the spec's.
func (p *Plan) keepingFiles(steps ...func() error) error {
	written := map[string]fs.FileInfo{}
	for _, f := range p.Files {
		if f.Folder {
			continue
		}
		path := filepath.Join(p.filesDir(), f.Path)
		info, err := os.Lstat(path)
		if err != nil {
			return fmt.Errorf("files: %w", err)
		}
		written[path] = info
	}
	if err := inOrder(steps...); err != nil {
		return err
	}
	for path, info := range written {
		if seen, err := os.Lstat(path); err != nil || !os.SameFile(seen, info) {
			return errors.New("files: none can be in a mount, a shared or hidden folder, /dev, /proc or /sys, which would cover it")
		}
	}
	return nil
}

// openStaged keeps the folder of chunks within reach from inside the container's root.
func (p *Plan) openStaged() (release func(), err error) {
	if p.Chunks == "" {
		return func() {}, nil
	}
	p.staged, err = os.OpenRoot(p.Chunks)
	return func() { _ = p.staged.Close() }, err
}

// writeContent lays out a file or an archive of the spec's.
func (p *Plan) writeContent(path string, f container.File) error {
	parts := []io.Reader{bytes.NewReader(f.Content)}
	for _, chunk := range f.Chunks {
		parts = append(parts, &chunkReader{folder: p.staged, name: string(chunk)})
	}
	content := io.MultiReader(parts...)
	if f.Archive {
		return p.unpack(path, content)
	}
	if err := p.makeFolder(filepath.Dir(path)); err != nil {
		return err
	}
	_ = unix.Unlink(path) // The image may have a link or a pipe there.
	to, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, cmp.Or(fs.FileMode(f.Mode), 0o644))
	if err != nil {
		return err
	}
	_, err = io.Copy(to, content)
	return errors.Join(err, to.Chown(p.UID, p.GID), to.Close())
}

func (p *Plan) unpack(path string, content io.Reader) error {
	kept := p.keepFolders(path)
	if err := p.makeFolder(path); err != nil {
		return err
	}
	root, err := os.OpenRoot(path + "/.") // The opening of a pipe by that name would wait.
	if err != nil {
		return err
	}
	defer root.Close()
	top, err := securejoin.SecureJoin("/", path)
	if err != nil {
		return err
	}
	secrets := slices.DeleteFunc(slices.Clone(p.Files), func(f container.File) bool { return !f.Secret })
	var namesakes []string
	err = archive.UnpackExcept(root, content, archive.Owner{UID: p.UID, GID: p.GID}, func(name string) bool {
		if slices.ContainsFunc(secrets, func(f container.File) bool { return filepath.Base(f.Path) == filepath.Base(name) }) {
			namesakes = append(namesakes, filepath.Join(top, name))
		}
		kept.note(filepath.Join(top, name))
		return p.Restored && beneath(filepath.Join(top, name), []string{p.restoredAt})
	})
	_, unread := io.Copy(io.Discard, content) // A chunk is checked at its end, and one that is damaged may be why the archive made no sense.
	return cmp.Or(unread, err, os.Chown(path, p.UID, p.GID), kept.restore(), p.checkSecrets(secrets, namesakes))
}

// checkSecrets fails if a secret's file, by whatever links, would replace one of some entries that have been unpacked.
func (p *Plan) checkSecrets(secrets []container.File, entries []string) error {
	for _, f := range secrets {
		folder, err := securejoin.SecureJoin("/", p.folderOf(f))
		if err == nil && slices.Contains(entries, filepath.Join(folder, filepath.Base(f.Path))) { // writeFiles reports a bad path.
			return errors.New("a secret's file would replace one in an input folder")
		}
	}
	return nil
}

// chunkReader opens a chunk at the first read. It ends with the node's fault, and not with io.EOF, unless the content matched the digest.
type chunkReader struct {
	folder *os.Root
	name   string
	file   *os.File
	digest hash.Hash
	ended  error
}

func (c *chunkReader) Read(b []byte) (int, error) {
	if c.ended != nil {
		return 0, c.ended
	}
	if c.file == nil {
		file, err := c.folder.Open(c.name)
		if err != nil {
			return 0, NodeFault(err)
		}
		c.file, c.digest = file, sha256.New()
	}
	n, err := c.file.Read(b)
	c.digest.Write(b[:n])
	if !errors.Is(err, io.EOF) {
		return n, NodeFault(err)
	}
	c.ended, _ = io.EOF, c.file.Close() // It was only read.
	if hex.EncodeToString(c.digest.Sum(nil)) != c.name {
		c.ended = NodeFault(errors.Join(errors.New("the node's disk has damaged its copy of an input"), c.folder.Remove(c.name)))
	}
	return n, c.ended
}
