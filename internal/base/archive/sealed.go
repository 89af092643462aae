package archive

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"
	"syscall"
)

// A seal is a line that follows the end of an archive, with its format and its CRC-32C. Every reader of tar stops before it, those of
// earlier releases too. Format 1 is an archive with no seal, and nothing else after its end.
const (
	sealPrefix = "sublet archive 2 crc32c "
	// SealSize is how many bytes PackSealed writes beyond [Listing.Size].
	SealSize = len(sealPrefix + "01234567\n")
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

func sealOf(sum uint32) []byte { return fmt.Appendf(nil, "%s%08x\n", sealPrefix, sum) }

// ErrNotAsPacked is an archive that was read to its end, and is not what was written.
var ErrNotAsPacked = errors.New("the archive is not as it was packed")

// ErrNoSeal is an archive that was unpacked whole, and has no checksum to say whether it is what was written.
var ErrNoSeal = errors.New("the archive has no checksum")

// PackSealed is Pack for an archive that nothing else has a checksum of.
func (l *Listing) PackSealed(to io.Writer) error {
	sum := crc32.New(castagnoli)
	if err := l.Pack(io.MultiWriter(to, sum)); err != nil {
		return err
	}
	_, err := to.Write(sealOf(sum.Sum32()))
	return err
}

// UnpackSealed is [Unpack] for what PackSealed wrote. After any error but ErrNoSeal, the folder may hold anything.
func UnpackSealed(root *os.Root, from io.Reader, owner Owner) error {
	source := &sealReader{from: from}
	buffered := bufio.NewReaderSize(source, bufferSize)
	err := unpack(root, buffered, owner, skipNone)
	beyond, unread := io.Copy(io.Discard, buffered) // Also after an error, which only the seal can put down to damage.
	_, ofAFile := errors.AsType[syscall.Errno](err)
	switch {
	case unread != nil:
		return unread
	case bytes.Equal(source.tail, sealOf(source.sum)):
		return err
	case bytes.HasPrefix(source.tail, []byte(sealPrefix)):
		return fmt.Errorf("%w: its checksum is wrong", ErrNotAsPacked)
	case err != nil && !ofAFile:
		return fmt.Errorf("%w: %w", ErrNotAsPacked, err)
	case err == nil && beyond > 0:
		return fmt.Errorf("%w: what follows its end is no checksum that this release knows", ErrNotAsPacked)
	case err == nil:
		return ErrNoSeal
	}
	return err
}

// HasSeal reads an archive to its end, and reports whether that has a seal, right or wrong.
func HasSeal(from io.Reader) (bool, error) {
	source := &sealReader{from: from}
	_, err := io.Copy(io.Discard, source)
	return bytes.HasPrefix(source.tail, []byte(sealPrefix)), err
}

// sealReader keeps the last SealSize bytes that it has read, and the sum of all before them. It repeats its first error.
type sealReader struct {
	from io.Reader
	sum  uint32
	tail []byte
	err  error
}

func (r *sealReader) Read(b []byte) (n int, _ error) {
	if r.err == nil {
		n, r.err = r.from.Read(b)
	}
	r.tail = append(r.tail, b[:n]...)
	if before := len(r.tail) - SealSize; before > 0 {
		r.sum = crc32.Update(r.sum, castagnoli, r.tail[:before])
		r.tail = append(r.tail[:0], r.tail[before:]...)
	}
	return n, r.err
}
