package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"path/filepath"
	"sync"
	"time"
)

// A history is one or more files, one for each process that recorded. A file is a magic line that names the
// format's version, then blocks. A block is a header (kind, the time of its earliest record, length, CRC) and a
// body. The first block is the Run as JSON. A fault is a block of JSON. Any other holds chunks, each after its
// stream's number and its length. A process that was killed may leave half a block at the end, which is ignored.
const (
	// Extension ends the name of each file of a history.
	Extension = ".history"

	magic       = "sublet history 4\n"
	headerSize  = 1 + 8 + 4 + 4
	blockTarget = 1 << 20 // A block is closed once it passes this size.
	fleetStream = NoNode
)

// magics are those of the formats that are read. In the first no event has an Unread, and in the first two none is Stalled.
// The first three have no Roofline, Cause or Job.
var magics = []string{"sublet history 1\n", "sublet history 2\n", "sublet history 3\n", magic}

type blockKind byte

const (
	runBlock blockKind = iota + 1
	faultBlock
	chunkBlock
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Writer is a Sink that saves one process's share of a history. It holds records in memory until Flush.
type Writer struct {
	fleet stream

	mu       sync.Mutex
	file     *os.File
	nodes    []*stream
	block    encoder // The body of the open block.
	earliest time.Duration
	out      []byte
	err      error // The first. Nothing is written after it.
}

type stream struct {
	number int

	mu    sync.Mutex
	chunk encoder
}

func (s *stream) Step(step *Step) {
	s.mu.Lock()
	s.chunk.addStep(step)
	s.mu.Unlock()
}

func (s *stream) Event(e *Event) {
	s.mu.Lock()
	s.chunk.addEvent(e)
	s.mu.Unlock()
}

// Create starts the file of the given name in dir. It never overwrites one, so two runs can't be mixed up.
func Create(dir, name string, run *Run) (*Writer, error) {
	if err := os.MkdirAll(dir, 0o750); err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	file, err := os.OpenFile(filepath.Join(dir, name+Extension), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return nil, fmt.Errorf("create history: %w", err)
	}
	w := &Writer{file: file, fleet: stream{number: fleetStream}, out: []byte(magic)}
	if w.writeJSON(runBlock, run); w.err != nil {
		return nil, w.Close()
	}
	return w, nil
}

// Node implements Sink.
func (w *Writer) Node(node int) NodeSink {
	w.mu.Lock()
	defer w.mu.Unlock()
	s := &stream{number: node}
	w.nodes = append(w.nodes, s)
	return s
}

// Fleet implements Sink.
func (w *Writer) Fleet(e *Event) { w.fleet.Event(e) }

// Fault implements Sink.
func (w *Writer) Fault(f Fault) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.writeJSON(faultBlock, f)
}

// Flush hands everything recorded so far to the kernel, where it survives a SIGKILL. Call it about once a second
// of the run: that bounds the memory of the writer and of any reader. It is safe for concurrent use.
func (w *Writer) Flush() error {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.collect(&w.fleet)
	for _, s := range w.nodes {
		w.collect(s)
	}
	w.closeBlock()
	return w.err
}

// Close flushes and closes the file.
func (w *Writer) Close() error { return errors.Join(w.Flush(), w.file.Close()) }

func (w *Writer) collect(s *stream) {
	s.mu.Lock()
	if c := &s.chunk; len(c.buf) > 0 {
		if len(w.block.buf) == 0 || c.earliest < w.earliest {
			w.earliest = c.earliest
		}
		w.block.int(int64(s.number))
		w.block.int(int64(len(c.buf)))
		w.block.buf = append(w.block.buf, c.buf...)
		c.reset()
	}
	s.mu.Unlock()
	if len(w.block.buf) >= blockTarget {
		w.closeBlock()
	}
}

func (w *Writer) closeBlock() {
	if len(w.block.buf) > 0 {
		w.write(chunkBlock, w.earliest, w.block.buf)
		w.block.reset()
	}
}

func (w *Writer) writeJSON(kind blockKind, v any) {
	body, err := json.Marshal(v)
	w.fail(err)
	w.write(kind, 0, body)
}

func (w *Writer) write(kind blockKind, earliest time.Duration, body []byte) {
	w.out = append(w.out, byte(kind))
	w.out = binary.LittleEndian.AppendUint64(w.out, uint64(earliest))
	w.out = binary.LittleEndian.AppendUint32(w.out, uint32(len(body)))
	w.out = binary.LittleEndian.AppendUint32(w.out, checksum(w.out[len(w.out)-(headerSize-4):], body))
	w.out = append(w.out, body...)
	if w.err == nil {
		_, err := w.file.Write(w.out)
		w.fail(err)
	}
	w.out = w.out[:0]
}

func (w *Writer) fail(err error) {
	if w.err == nil && err != nil {
		w.err = fmt.Errorf("write history: %w", err)
	}
}

// checksum covers a block's body, and its header up to the checksum itself.
func checksum(header, body []byte) uint32 {
	return crc32.Update(crc32.Checksum(header, castagnoli), castagnoli, body)
}
