package member

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"

	"google.golang.org/protobuf/encoding/protodelim"

	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

const (
	snapshotFormat = 1
	chunkLength    = 512      // Nodes or records.
	maxChunk       = 64 << 20 // Bytes. Only the head, with its policies and mail, comes anywhere near.
)

func writeSnapshot(w io.Writer, s *ledger.Snapshot, at clock) error {
	put := func(c *pb.Chunk) error {
		_, err := protodelim.MarshalTo(w, c)
		return err
	}
	if err := put(&pb.Chunk{Format: snapshotFormat, Clock: clockTo(at), Head: headTo(s.Head)}); err != nil {
		return err
	}
	if err := inChunks(s.Nodes(), func(n []ledger.Node) error { return put(&pb.Chunk{Nodes: each(n, nodeTo)}) }); err != nil {
		return err
	}
	if err := inChunks(s.Records(), func(r []ledger.Stored) error { return put(&pb.Chunk{Records: each(r, storedTo)}) }); err != nil {
		return err
	}
	return put(&pb.Chunk{Last: true})
}

func inChunks[T any](all iter.Seq[T], put func([]T) error) error {
	chunk := make([]T, 0, chunkLength)
	for item := range all {
		if chunk = append(chunk, item); len(chunk) == chunkLength {
			if err := put(chunk); err != nil {
				return err
			}
			chunk = chunk[:0]
		}
	}
	return put(chunk)
}

// readSnapshot reads r to its end, so that a checksum there is checked.
func readSnapshot(r io.Reader) (*ledger.Ledger, clock, error) {
	buffered := bufio.NewReaderSize(r, 1<<16)
	first, err := readChunk(buffered)
	if err != nil {
		return nil, clock{}, err
	}
	if first.GetFormat() != snapshotFormat {
		return nil, clock{}, fmt.Errorf("it has format %d, and this version reads only %d", first.GetFormat(), snapshotFormat)
	}
	loader, err := ledger.Load(headFrom(first.GetHead()))
	for chunk := first; err == nil && !chunk.GetLast(); {
		if chunk, err = readChunk(buffered); err == nil {
			err = load(loader, chunk)
		}
	}
	if err != nil {
		return nil, clock{}, err
	}
	if _, err := buffered.ReadByte(); !errors.Is(err, io.EOF) {
		return nil, clock{}, errors.Join(errors.New("it does not end where it should"), err)
	}
	l, err := loader.Ledger()
	return l, clockFrom(first.GetClock()), err
}

func readChunk(r *bufio.Reader) (*pb.Chunk, error) {
	var chunk pb.Chunk
	err := protodelim.UnmarshalOptions{MaxSize: maxChunk}.UnmarshalFrom(r, &chunk)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return &chunk, err
}

func load(into *ledger.Loader, chunk *pb.Chunk) error {
	for _, n := range chunk.GetNodes() {
		if err := into.AddNode(nodeFrom(n)); err != nil {
			return err
		}
	}
	for _, r := range chunk.GetRecords() {
		if err := into.AddRecord(storedFrom(r)); err != nil {
			return err
		}
	}
	return nil
}
