//go:build linux

package output

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// transit is a file in the run folder through which output passes from a FIFO to its log, so that none is ever only in
// an agent's memory. It holds an offset that the log has reached, in 8 bytes, and then the output that belongs there.
type transit struct{ *os.File }

const transitHeader = 8

func openTransit(path string) (t transit, reached int64, err error) {
	t.File, err = os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return t, 0, err
	}
	err = binary.Read(t, binary.LittleEndian, &reached)
	if errors.Is(err, io.EOF) { // It is new.
		err = nil
	}
	return t, reached, err
}

// take moves what it can from a pipe into the file and buf. The pipe is read even if that fails.
func (t transit) take(pipe int, buf []byte) ([]byte, error) {
	at := int64(transitHeader)
	moved, err := unix.Splice(pipe, nil, int(t.Fd()), &at, len(buf), unix.SPLICE_F_NONBLOCK)
	if errors.Is(err, unix.EAGAIN) {
		return nil, nil
	} else if err != nil {
		n, _ := unix.Read(pipe, buf)
		return buf[:max(0, n)], os.NewSyscallError("splice", err)
	}
	n, err := t.ReadAt(buf[:moved], transitHeader)
	return buf[:n], err
}

func (t transit) isNew() bool {
	info, err := t.Stat()
	return err != nil || info.Size() == 0
}

func (t transit) pending() ([]byte, error) {
	return io.ReadAll(io.NewSectionReader(t, transitHeader, math.MaxInt32))
}

// clear drops the output first: under the new offset, it would be written twice.
func (t transit) clear(reached int64) error {
	err := t.Truncate(transitHeader)
	_, wrote := t.WriteAt(binary.LittleEndian.AppendUint64(nil, uint64(reached)), 0)
	return cmp.Or(err, wrote)
}
