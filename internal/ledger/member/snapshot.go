package member

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"google.golang.org/protobuf/encoding/protodelim"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

const (
	chunkLength = 512      // Nodes or records.
	maxChunk    = 64 << 20 // Bytes. Only the head, with its policies and mail, comes anywhere near.
)

// writeSnapshot reuses its messages and its buffer. Otherwise it would make garbage enough for a whole collection.
func writeSnapshot(w io.Writer, s *ledger.Snapshot, at clock) error {
	var buffer []byte
	put := func(c *pb.Chunk) (err error) {
		buffer = protowire.AppendVarint(buffer[:0], uint64(proto.Size(c)))
		if buffer, err = (proto.MarshalOptions{UseCachedSize: true}).MarshalAppend(buffer, c); err == nil {
			_, err = w.Write(buffer)
		}
		return err
	}
	spaces, records := make([]recordSpace, chunkLength), make([]*pb.Record, chunkLength)
	putRecords := func(stored []ledger.Stored) error {
		for i, r := range stored {
			records[i] = spaces[i].fillStored(r)
		}
		return put(&pb.Chunk{Records: records[:len(stored)]})
	}
	if err := put(&pb.Chunk{Format: max(firstFormat, s.Head.Format), Clock: clockTo(at), Head: headTo(s.Head)}); err != nil {
		return err
	}
	for closures := range slices.Chunk(s.Closures, chunkLength) {
		if err := put(&pb.Chunk{Closures: apipb.Each(closures, closureTo)}); err != nil {
			return err
		}
	}
	if err := inChunks(s.Nodes(), func(n []ledger.Node) error { return put(&pb.Chunk{Nodes: apipb.Each(n, nodeTo)}) }); err != nil {
		return err
	}
	if err := inChunks(s.Records(), putRecords); err != nil {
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
	if first.GetFormat() < firstFormat || first.GetFormat() > ledger.Format {
		return nil, clock{}, fmt.Errorf("it has format %d, and this version reads only up to %d", first.GetFormat(), ledger.Format)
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
	for _, c := range chunk.GetClosures() {
		if err := into.AddClosure(closureFrom(c)); err != nil {
			return err
		}
	}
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
