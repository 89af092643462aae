// Package archive packs a folder as tar, and unpacks it, with its modes, times and links.
package archive

import (
	"archive/tar"
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/chore"
)

const (
	tarBlock   = 512
	bufferSize = 256 << 10
	// maxEntries is more than scratch space has files. It bounds the pieces of files with holes.
	maxEntries = 250_000
	// Release 0.3.0 spelled out second names and holes where they fitted, and marked such entries with these. Only Unpack knows them.
	linkKey, holesKey = "SUBLET.link", "SUBLET.holes"
	holeSize          = 4096
	// offsetKey marks a piece of a file with holes, which package tar can't write as one entry. An empty piece comes first and last.
	offsetKey = "SUBLET.offset"
	// topKey, on the first entry, has the mode of the folder itself.
	topKey = "SUBLET.top"
	// folderBits are those of a folder's mode that are kept. A file keeps only its permissions.
	folderBits = fs.ModePerm | fs.ModeSetgid | fs.ModeSticky
)

// counter is a writer that keeps only the length.
type counter int64

func (c *counter) Write(b []byte) (int, error) {
	*c += counter(len(b))
	return len(b), nil
}

// ErrTooLarge is a folder with too many bytes or entries.
var ErrTooLarge = errors.New("the folder is over its limit")

var errManyEntries = fmt.Errorf("%w of entries", ErrTooLarge)

// Tree is files to pack, by paths that start at its top. It is not an [fs.FS], which refuses names that are not UTF-8.
type Tree interface {
	Lstat(name string) (fs.FileInfo, error)
	ReadDir(name string) ([]fs.FileInfo, error)
	Readlink(name string) (string, error)
	Open(name string) (*os.File, error)
}

// Folder is the Tree beneath a root.
type Folder struct{ *os.Root }

// ReadDir follows no link among the entries.
func (f Folder) ReadDir(name string) ([]fs.FileInfo, error) {
	dir, err := f.OpenFile(name, os.O_RDONLY|syscall.O_DIRECTORY, 0)
	if err != nil {
		return nil, err
	}
	defer dir.Close()
	return dir.Readdir(-1)
}

// Options say what to pack, and how.
type Options struct {
	// Limit bounds the files' contents. A file's second name does not count.
	Limit grant.Bytes
	// Sparse leaves holes out of the archive and of the limit. Only [Unpack] can read such an archive.
	Sparse bool
	// Match, if set, chooses among the entries of the top folder.
	Match func(name string) bool
	// Omit names regular files to leave out.
	Omit []string
}

// Listing is the entries of an archive.
type Listing struct {
	tree    Tree
	sparse  bool
	filled  int64 // The longest hole that is packed as zeros.
	most    int   // Of entries.
	headers []*tar.Header
	size    counter              // Of the archive.
	left    int64                // Of the limit.
	named   map[[2]uint64]string // The first name of each device's inode that has several.
	lengths map[string]int64     // Of the files that are in pieces.
	top     fs.FileInfo
}

// List lists files, folders and links, and leaves out sockets and pipes. A tree that has not changed gives the same archive again.
func List(tree Tree, options Options) (*Listing, error) { return listWithin(tree, options, maxEntries) }

// listWithin fills ever longer holes until the entries are few enough.
func listWithin(tree Tree, options Options, most int) (*Listing, error) {
	for filled := int64(0); ; filled = max(holeSize, 4*filled) {
		l := &Listing{
			tree: tree, sparse: options.Sparse, filled: filled, most: most, size: 2 * tarBlock, left: int64(options.Limit),
			named: map[[2]uint64]string{}, lengths: map[string]int64{},
		}
		switch err := l.addAll(options); {
		case err == nil:
			return l, nil
		case !errors.Is(err, errManyEntries) || len(l.lengths) == 0 || filled >= int64(options.Limit)/4:
			return nil, err
		}
	}
}

func (l *Listing) addAll(options Options) (err error) {
	if l.top, err = l.tree.Lstat("."); err != nil {
		return err
	}
	for dirs := []string{"."}; len(dirs) > 0; dirs = dirs[1:] {
		infos, err := l.tree.ReadDir(dirs[0])
		if err != nil {
			return err
		}
		slices.SortFunc(infos, func(a, b fs.FileInfo) int { return cmp.Compare(a.Name(), b.Name()) })
		for _, info := range infos {
			chore.Yield()
			if dirs[0] == "." && options.Match != nil && !options.Match(info.Name()) {
				continue
			}
			name := path.Join(dirs[0], info.Name())
			if info.Mode().IsRegular() && slices.Contains(options.Omit, name) {
				continue
			}
			if err := l.addEntry(name, info); err != nil {
				return err
			}
			if info.IsDir() {
				dirs = append(dirs, name)
			}
		}
	}
	return nil
}

// Size is how many bytes Pack writes.
func (l *Listing) Size() int64 { return int64(l.size) }

// Empty reports whether the archive has no entry.
func (l *Listing) Empty() bool { return len(l.headers) == 0 }

// Files yields the names of the regular files.
func (l *Listing) Files(yield func(string) bool) {
	for _, h := range l.headers {
		if h.Typeflag == tar.TypeReg && !yield(h.Name) {
			return
		}
	}
}

func (l *Listing) addEntry(name string, info fs.FileInfo) error {
	h := tar.Header{Name: name, Mode: modeOf(info), ModTime: info.ModTime(), Format: tar.FormatPAX}
	h.Uid, h.Gid = ownerOf(info)
	switch info.Mode().Type() {
	case 0:
		return l.addFile(h, info)
	case fs.ModeDir:
		h.Typeflag = tar.TypeDir
	case fs.ModeSymlink:
		target, err := l.tree.Readlink(name)
		if err != nil {
			return err
		}
		h.Typeflag, h.Linkname = tar.TypeSymlink, target
	default:
		return nil
	}
	return l.add(&h)
}

// modeOf is in the form of an archive's entry.
func modeOf(info fs.FileInfo) int64 {
	if info.IsDir() {
		return int64(info.Sys().(*syscall.Stat_t).Mode) & 0o3777
	}
	return int64(info.Mode().Perm())
}

func (l *Listing) add(h *tar.Header) error {
	if len(l.headers) == 0 {
		records := map[string]string{topKey: strconv.FormatInt(modeOf(l.top), 8)}
		noteTopOwner(records, l.top)
		maps.Copy(records, h.PAXRecords)
		h.PAXRecords = records
	}
	if len(l.headers) >= l.most {
		return fmt.Errorf("%w, at %s", errManyEntries, h.Name)
	}
	if l.left -= h.Size; l.left < 0 {
		return fmt.Errorf("%w, at %s", ErrTooLarge, h.Name)
	}
	l.headers, l.size = append(l.headers, h), l.size+counter((h.Size+tarBlock-1)/tarBlock*tarBlock)
	return tar.NewWriter(&l.size).WriteHeader(h)
}

func (l *Listing) addFile(h tar.Header, info fs.FileInfo) error {
	stat, inode := info.Sys().(*syscall.Stat_t), inodeOf(info)
	if first, again := l.named[inode]; again {
		h.Typeflag, h.Linkname = tar.TypeLink, first
		return l.add(&h)
	}
	if stat.Nlink > 1 {
		l.named[inode] = h.Name
	}
	h.Typeflag, h.Size = tar.TypeReg, info.Size()
	if !l.sparse || stat.Blocks*512 >= h.Size {
		return l.add(&h)
	}
	return l.addPieces(h)
}

func (l *Listing) addPieces(whole tar.Header) error {
	f, err := l.tree.Open(whole.Name)
	if err != nil {
		return err
	}
	defer f.Close()
	l.lengths[whole.Name] = whole.Size
	piece := func(from, to int64) error {
		h := whole
		h.Size, h.PAXRecords = to-from, map[string]string{offsetKey: strconv.FormatInt(from, 10)}
		return l.add(&h)
	}
	for from, to := int64(0), int64(0); ; {
		next, err := f.Seek(to, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			return cmp.Or(piece(from, to), piece(whole.Size, whole.Size))
		}
		if err == nil && (to == 0 || next-to > l.filled) {
			from, err = next, piece(from, to)
		}
		if err == nil {
			to, err = f.Seek(next, unix.SEEK_HOLE)
		}
		if err != nil {
			return err
		}
	}
}

// offsetOf returns where in its file an entry's bytes are.
func offsetOf(h *tar.Header) (int64, error) {
	return strconv.ParseInt(cmp.Or(h.PAXRecords[offsetKey], "0"), 10, 64)
}

// Pack writes the archive. It fails if a file has changed since it was listed.
func (l *Listing) Pack(to io.Writer) error {
	buffered, buffer := bufio.NewWriterSize(to, bufferSize), make([]byte, bufferSize)
	w := tar.NewWriter(buffered)
	for _, h := range l.headers {
		chore.Yield()
		offset, err := offsetOf(h)
		if err := cmp.Or(err, w.WriteHeader(h)); err != nil {
			return err
		}
		if h.Size == 0 {
			continue
		}
		f, err := l.tree.Open(h.Name)
		if err != nil {
			return err
		}
		n, err := io.CopyBuffer(w, io.NewSectionReader(f, offset, h.Size), buffer)
		if err == nil && n < h.Size {
			err = errChanged(h.Name)
		}
		if err := cmp.Or(err, CheckUnchanged(f, h.Name, cmp.Or(l.lengths[h.Name], h.Size), h.ModTime), f.Close()); err != nil {
			return err
		}
	}
	return errors.Join(w.Close(), buffered.Flush())
}

// CheckUnchanged follows the read of a file, and takes its size and time from before that. If either differs now, the bytes that
// were read may be a mix that the file never held.
func CheckUnchanged(f *os.File, name string, size int64, modified time.Time) error {
	now, err := f.Stat()
	if err == nil && (now.Size() != size || !now.ModTime().Equal(modified)) {
		return errChanged(name)
	}
	return err
}

func errChanged(name string) error { return fmt.Errorf("%s has changed while it was read", name) }
