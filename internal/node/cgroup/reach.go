//go:build linux

package cgroup

import (
	"errors"
	"io/fs"
	"path/filepath"

	"sublet.example/sublet/grant"
)

// Ceiling is the memory limits of a group and its ancestors, kept open.
type Ceiling []file

// OpenCeiling opens the limits of g and of every group above it.
func (g Group) OpenCeiling() (c Ceiling, err error) {
	for path := g.path(Memory, "memory.limit_in_bytes", "memory.max"); ; path = filepath.Join(path, "../..", filepath.Base(path)) {
		var f file
		if err := f.open(path); errors.Is(err, fs.ErrNotExist) { // That was past the top.
			return c, nil
		} else if err != nil {
			c.Close()
			return nil, err
		}
		c = append(c, f)
	}
}

// Memory returns the least of the limits. It is huge if there is none.
func (c Ceiling) Memory() (grant.Bytes, error) {
	least := int64(unlimited)
	for i := range c {
		var limit int64
		if err := c[i].numbers(&limit); err != nil {
			return 0, err
		}
		least = min(least, limit)
	}
	return grant.Bytes(least), nil
}

// Close releases the files.
func (c Ceiling) Close() {
	for i := range c {
		c[i].close()
	}
}
