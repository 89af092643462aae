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

	"sublet.example/sublet/grant"
)

const tarBlock = 512

// counter is a writer that keeps only the length.
type counter int64

func (c *counter) Write(b []byte) (int, error) {
	*c += counter(len(b))
	return len(b), nil
}

// listFolder returns the headers of a folder's files, folders and links, and the size of their archive. It leaves out
// sockets and pipes. It does not use package fs, which refuses names that are not UTF-8.
func listFolder(root *os.Root, limit grant.Bytes) (headers []*tar.Header, size int64, err error) {
	total := counter(2 * tarBlock)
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
				h.Typeflag, h.Size = tar.TypeReg, info.Size()
			case fs.ModeDir:
				h.Typeflag, dirs = tar.TypeDir, append(dirs, h.Name)
			case fs.ModeSymlink:
				h.Typeflag = tar.TypeSymlink
				h.Linkname, err = root.Readlink(h.Name)
			default:
				continue
			}
			if err := cmp.Or(err, tar.NewWriter(&total).WriteHeader(h)); err != nil {
				return nil, 0, err
			}
			if h.Size > int64(limit)-int64(total) {
				return nil, 0, fmt.Errorf("the checkpoint is over %v", limit)
			}
			headers, total = append(headers, h), total+counter((h.Size+tarBlock-1)/tarBlock*tarBlock)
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
		mode := fs.FileMode(h.Mode).Perm()
		switch h.Typeflag {
		case tar.TypeDir:
			err = cmp.Or(root.Mkdir(h.Name, mode), root.Chmod(h.Name, mode))
		case tar.TypeSymlink:
			err = root.Symlink(h.Linkname, h.Name)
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
