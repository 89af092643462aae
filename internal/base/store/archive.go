package store

import (
	"archive/tar"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"syscall"

	"sublet.example/sublet/grant"
)

const tarBlock = 512

// counter is a writer that keeps only the length.
type counter int64

func (c *counter) Write(b []byte) (int, error) {
	*c += counter(len(b))
	return len(b), nil
}

// hardLinksFollow comes before the first hard link. Release 0.2.0 would unpack one as an empty file, and fails on this.
var hardLinksFollow = &tar.Header{Name: ".", Typeflag: tar.TypeDir, Mode: 0o755, Format: tar.FormatPAX}

// listFolder returns the headers of a folder's files, folders and links, and the size of their archive. It leaves out
// sockets and pipes. The limit is on the files' lengths, each counted once. It does not use package fs, which refuses names that are not UTF-8.
func listFolder(root *os.Root, limit grant.Bytes) (headers []*tar.Header, size int64, err error) {
	total, named := counter(2*tarBlock), map[uint64]string{}
	add := func(h *tar.Header) error {
		headers, total = append(headers, h), total+counter((h.Size+tarBlock-1)/tarBlock*tarBlock)
		return tar.NewWriter(&total).WriteHeader(h)
	}
	left, linked := int64(limit), false
	for dirs := []string{"."}; len(dirs) > 0; dirs = dirs[1:] {
		dir, err := root.Open(dirs[0])
		if err != nil {
			return nil, 0, err
		}
		infos, err := dir.Readdir(-1)
		if err := cmp.Or(err, dir.Close()); err != nil {
			return nil, 0, err
		}
		for _, info := range infos {
			h := &tar.Header{Name: path.Join(dirs[0], info.Name()), Mode: int64(info.Mode().Perm()), ModTime: info.ModTime(), Format: tar.FormatPAX}
			switch info.Mode().Type() {
			case 0:
				inode, shared := sharedInode(info)
				if first := named[inode]; shared && first != "" {
					if h.Typeflag, h.Linkname = tar.TypeLink, first; !linked {
						linked, err = true, add(hardLinksFollow)
					}
					break
				} else if shared {
					named[inode] = h.Name
				}
				h.Typeflag, h.Size = tar.TypeReg, info.Size()
			case fs.ModeDir:
				h.Typeflag, dirs = tar.TypeDir, append(dirs, h.Name)
			case fs.ModeSymlink:
				h.Typeflag = tar.TypeSymlink
				h.Linkname, err = root.Readlink(h.Name)
			default:
				continue
			}
			if left -= h.Size; left < 0 {
				return nil, 0, fmt.Errorf("%w, of %v", ErrTooLarge, limit)
			}
			if err := cmp.Or(err, add(h)); err != nil {
				return nil, 0, err
			}
		}
	}
	return headers, int64(total), nil
}

func pack(root *os.Root, headers []*tar.Header, to io.Writer) error {
	w := tar.NewWriter(to)
	for _, h := range headers {
		if err := w.WriteHeader(h); err != nil {
			return err
		}
		if h.Size == 0 {
			continue
		}
		f, err := root.Open(h.Name)
		if err != nil {
			return err
		}
		_, err = io.Copy(w, f)
		if err := cmp.Or(err, f.Close()); err != nil {
			return err
		}
	}
	return w.Close()
}

// unpack gives everything to one user. Nothing in the archive can lead it out of root.
func unpack(root *os.Root, from io.Reader, uid, gid int) error {
	r := tar.NewReader(from)
	for {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if h.Name == hardLinksFollow.Name {
			continue
		}
		mode := fs.FileMode(h.Mode).Perm()
		switch h.Typeflag {
		case tar.TypeDir:
			err = cmp.Or(root.Mkdir(h.Name, mode), root.Chmod(h.Name, mode))
		case tar.TypeSymlink:
			err = root.Symlink(h.Linkname, h.Name)
		case tar.TypeLink:
			err = root.Link(h.Linkname, h.Name)
		default:
			var f *os.File
			if f, err = root.OpenFile(h.Name, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode); err == nil {
				_, err = io.Copy(f, r)
				err = cmp.Or(err, f.Chmod(mode), f.Close(), root.Chtimes(h.Name, h.ModTime, h.ModTime))
			}
		}
		if err := cmp.Or(err, root.Lchown(h.Name, uid, gid)); err != nil {
			return err
		}
	}
}

// sharedInode returns a file's number, and whether it has other names.
func sharedInode(info fs.FileInfo) (inode uint64, shared bool) {
	stat := info.Sys().(*syscall.Stat_t)
	return stat.Ino, stat.Nlink > 1
}
