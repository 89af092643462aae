//go:build linux

package output

import (
	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
)

// poolAttribute, on a finished log's folder, says who may read it once the ledger has forgotten its container. Without it nobody then may.
const poolAttribute = "trusted.sublet.pool"

// NotePool records which pool may read a finished log.
func (s *Logs) NotePool(id container.ID, pool string) {
	_ = unix.Setxattr(s.folder(id), poolAttribute, []byte(pool), 0) // The log may have been dropped.
}

func (s *Logs) poolOf(id container.ID) string {
	var pool [256]byte
	n, err := unix.Getxattr(s.folder(id), poolAttribute, pool[:])
	if err != nil {
		return ""
	}
	return string(pool[:n])
}
