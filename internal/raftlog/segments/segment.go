package segments

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"os"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/internal/base/durable"
)

// A segment is one file: a header, and then a record for each entry. Numbers are big-endian, and each checksum is a
// CRC-32C of the rest of its header or record.
//
//	header: checksum (4), the length that is known to be synced (8), 1 if another segment follows (1), zeros to headerSpace
//	record: checksum (4), the length of the data (4), index (8), term (8), type (1), data
const (
	headerSize = 4 + 8 + 1
	// headerSpace keeps records out of the header's page, which is written again and again.
	headerSpace = 4096
	recordHead  = 4 + 4 + 8 + 8 + 1
	// zeroAhead is how far a small append fills the file with zeros. A sync of blocks that were written before
	// changes no metadata, and so need not wait for the file system's journal.
	zeroAhead = 512 << 10
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	zeros      [zeroAhead]byte

	errChecksum = errors.New("it does not match its checksum")
)

func seal(b []byte) { binary.BigEndian.PutUint32(b, crc32.Checksum(b[4:], castagnoli)) }

func sealed(b []byte) bool { return binary.BigEndian.Uint32(b) == crc32.Checksum(b[4:], castagnoli) }

type segment struct {
	*os.File
	number uint64
	first  uint64  // The index of its first entry, if it has one.
	starts []int64 // Of each record, and then of the next.
	size   int64   // Of the file.
	synced int64   // What its header said on opening.
}

func (s *segment) count() uint64 { return uint64(len(s.starts) - 1) }
func (s *segment) end() int64    { return s.starts[len(s.starts)-1] }

func (s *segment) writeHeader(synced int64, followed bool) error {
	var header [headerSize]byte
	binary.BigEndian.PutUint64(header[4:], uint64(synced))
	if followed {
		header[12] = 1
	}
	seal(header[:])
	_, err := s.WriteAt(header[:], 0)
	return err
}

func appendRecord(b []byte, e *raft.Log) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint32(append(b, 0, 0, 0, 0), uint32(len(e.Data)))
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, e.Index), e.Term)
	b = append(append(b, byte(e.Type)), e.Data...)
	seal(b[start:])
	return b
}

func parseRecord(b []byte) (raft.Log, error) {
	if !sealed(b) {
		return raft.Log{}, errChecksum
	}
	return raft.Log{Index: binary.BigEndian.Uint64(b[8:]), Term: binary.BigEndian.Uint64(b[16:]), Type: raft.LogType(b[24]), Data: b[recordHead:]}, nil
}

// note adds an entry that has been written.
func (s *segment) note(e *raft.Log) {
	if s.count() == 0 {
		s.first = e.Index
	}
	s.starts = append(s.starts, s.end()+recordHead+int64(len(e.Data)))
}

// scan reads the records up to the first that is not whole. That is damage if it had been synced, and otherwise a write that a crash cut short.
func (s *segment) scan() (followed bool, _ error) {
	info, err := s.Stat()
	if err != nil {
		return false, err
	}
	s.size, s.starts = info.Size(), []int64{headerSpace}
	in, header := bufio.NewReaderSize(s, zeroAhead), make([]byte, headerSpace)
	if _, err := io.ReadFull(in, header); err != nil {
		return false, fmt.Errorf("its header: %w", err)
	}
	if !sealed(header[:headerSize]) {
		return false, fmt.Errorf("its header: %w", errChecksum)
	}
	s.synced = int64(binary.BigEndian.Uint64(header[4:]))
	for err == nil {
		err = s.scanRecord(in)
	}
	if _, refused := errors.AsType[*os.PathError](err); refused || s.end() < s.synced {
		return false, fmt.Errorf("the entry at byte %d: %w", s.end(), err)
	}
	return header[12] == 1, nil
}

func (s *segment) scanRecord(in *bufio.Reader) error {
	head, err := in.Peek(recordHead)
	if err != nil {
		return err
	}
	length := recordHead + int64(binary.BigEndian.Uint32(head[4:]))
	if s.end()+length > s.size {
		return io.ErrUnexpectedEOF
	}
	record := make([]byte, length)
	if _, err := io.ReadFull(in, record); err != nil {
		return err
	}
	e, err := parseRecord(record)
	if err == nil {
		s.note(&e)
	}
	return err
}

// renew moves to a new file if scan found entries that are not known to be synced. They may have been acknowledged, so
// they can't be cut off and appended again.
func (s *segment) renew() error {
	if s.end() == s.synced {
		return nil
	}
	if err := durable.Renew(s.Name()); err != nil {
		return err
	}
	file, err := os.OpenFile(s.Name(), os.O_RDWR, 0)
	if err != nil {
		return err
	}
	s.File, file = file, s.File
	return file.Close()
}

// write puts records after the last.
func (s *segment) write(records []byte) error {
	end := s.end() + int64(len(records))
	if _, err := s.WriteAt(records, s.end()); err != nil || end <= s.size {
		return err
	}
	s.size = end
	if len(records) > zeroAhead/4 { // Writing each byte twice would cost more than it saves.
		return nil
	}
	s.size += zeroAhead
	_, err := s.WriteAt(zeros[:], end)
	return err
}
