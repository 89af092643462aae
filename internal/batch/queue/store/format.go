package store

import (
	"cmp"
	"fmt"

	"sublet.example/sublet/internal/batch/queue"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// The formats that a Head may have.
const (
	Format2 = 2 // That of releases 0.2.0 to 0.4.0, each of which ignores what the later ones added.
	Format3 = 3 // That of 0.5.0, whose secrets are not sealed.
	Format  = 4 // The newest. Whatever changes the meaning of a queue needs another.
)

// formatMark begins each entry of a format after Format2. The releases that read only that one look for no number in an
// entry, but they stop at one that they can't decompress.
const formatMark = "SQ"

// ErrFormat marks a queue that this release can't read.
var ErrFormat = queue.ErrFormat

// CheckFormat returns ErrFormat unless this release can read a head's queue.
func CheckFormat(head *pb.Head) error {
	return cmp.Or(checkNumber(head.GetFormat()), queue.CheckKnown(head))
}

func checkEntry(e *pb.Entry) error {
	return cmp.Or(checkNumber(max(e.GetFormat(), Format2)), queue.CheckKnown(e))
}

func checkNumber(format uint32) error {
	if format < Format2 || format > Format {
		return fmt.Errorf("%w: it has format %d, and this version reads only %d to %d", ErrFormat, format, Format2, Format)
	}
	return nil
}
