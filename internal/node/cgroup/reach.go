//go:build linux

package cgroup

import (
	"errors"
	"io/fs"
	"path/filepath"

	"sublet.example/sublet/grant"
)

// ReachableMemory returns the least of the memory limits of g and its ancestors. It is huge if there is none.
func (g Group) ReachableMemory() (grant.Bytes, error) {
	least := int64(unlimited)
	for file := g.path(Memory, "memory.limit_in_bytes", "memory.max"); ; {
		var limit int64
		if err := readNumbers(file, &limit); errors.Is(err, fs.ErrNotExist) { // That was past the top.
			return grant.Bytes(least), nil
		} else if err != nil {
			return 0, err
		}
		least, file = min(least, limit), filepath.Join(file, "../..", filepath.Base(file))
	}
}
