package member

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protodelim"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/proto/fastproto"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

const (
	chunkLength = 512      // Nodes or records.
	maxChunk    = 64 << 20 // Bytes. Only the head, with its policies and mail, comes anywhere near.
	// A reader holds this much of a snapshot at a time.
	waveBytes, waveChunks = 2 << 20, 64
)

// writeSnapshot reuses its messages and its buffer. Otherwise it would make garbage enough for a whole collection.
func writeSnapshot(w io.Writer, s *ledger.Snapshot, at clock) error {
	var buffer []byte
	put := func(c *pb.Chunk) (err error) {
		if buffer, err = fastproto.AppendDelimited(buffer[:0], c); err == nil {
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
	if err := put(&pb.Chunk{Format: max(ledger.Format1, s.Head.Format), Clock: clockTo(at), Head: headTo(s.Head)}); err != nil {
		return err
	}
	for closures := range slices.Chunk(s.Closures, chunkLength) {
		if err := put(&pb.Chunk{Closures: apipb.Each(closures, closureTo)}); err != nil {
			return err
		}
	}
	if err := putRegistry(s.Registry, put); err != nil {
		return err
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
	first := new(pb.Chunk)
	if err := (protodelim.UnmarshalOptions{MaxSize: maxChunk}).UnmarshalFrom(buffered, first); err != nil {
		return nil, clock{}, unexpected(err)
	}
	if first.GetFormat() < ledger.Format1 || first.GetFormat() > ledger.Format {
		return nil, clock{}, fmt.Errorf("it has format %d, and this version reads only up to %d", first.GetFormat(), ledger.Format)
	}
	loader, err := ledger.Load(headFrom(first.GetHead()))
	if err == nil {
		err = loadChunks(loader, buffered)
	}
	if err != nil {
		return nil, clock{}, err
	}
	l, err := loader.Ledger()
	return l, clockFrom(first.GetClock()), err
}

func unexpected(err error) error {
	if errors.Is(err, io.EOF) {
		return io.ErrUnexpectedEOF
	}
	return err
}

// part is one chunk on its way into the ledger.
type part struct {
	encoded []byte
	chunk   pb.Chunk
	records ledger.Packed
}

// loadChunks decodes many chunks at a time, on every core. After a restart of the whole ledger, leases run out while it does.
func loadChunks(into *ledger.Loader, from *bufio.Reader) error {
	defer gctune.PutOff()()   // Nearly all that it allocates stays, and marking that again and again was half of its time.
	var adding errgroup.Group // The last wave's records, which go in while the next is decoded.
	defer adding.Wait()       //nolint:errcheck // This is after another error.
	for {
		parts, err := readParts(from)
		if err == nil {
			err = sideBySide(parts, func(p *part) error { return p.chunk.UnmarshalVT(p.encoded) })
		}
		if err == nil {
			err = load(into, parts, &adding)
		}
		if err != nil {
			return err
		}
		if last := slices.IndexFunc(parts, func(p *part) bool { return p.chunk.GetLast() }); last >= 0 {
			if _, err := from.ReadByte(); last < len(parts)-1 || !errors.Is(err, io.EOF) {
				return errors.Join(errors.New("it does not end where it should"), err)
			}
			return adding.Wait()
		}
	}
}

// readParts returns at least one.
func readParts(from *bufio.Reader) (parts []*part, err error) {
	for total := uint64(0); total < waveBytes && len(parts) < waveChunks; {
		size, err := binary.ReadUvarint(from)
		switch {
		case errors.Is(err, io.EOF) && len(parts) > 0:
			return parts, nil
		case err != nil:
			return nil, unexpected(err)
		case size > maxChunk:
			return nil, fmt.Errorf("a chunk has %d bytes, and the limit is %d", size, maxChunk)
		}
		p := &part{encoded: make([]byte, size)}
		if _, err := io.ReadFull(from, p.encoded); err != nil {
			return nil, unexpected(err)
		}
		parts, total = append(parts, p), total+size
	}
	return parts, nil
}

func sideBySide(parts []*part, do func(*part) error) error {
	var group errgroup.Group
	for _, p := range parts {
		group.Go(func() error { return do(p) })
	}
	return group.Wait()
}

func load(into *ledger.Loader, parts []*part, adding *errgroup.Group) error {
	for _, p := range parts {
		if len(p.chunk.GetClosures())+len(p.chunk.GetRegistry())+len(p.chunk.GetNodes()) == 0 {
			continue
		}
		if err := adding.Wait(); err != nil {
			return err
		}
		for _, c := range p.chunk.GetClosures() {
			if err := into.AddClosure(closureFrom(c)); err != nil {
				return err
			}
		}
		if err := loadRegistry(into, &p.chunk); err != nil {
			return err
		}
		for _, n := range p.chunk.GetNodes() {
			if err := into.AddNode(nodeFrom(n)); err != nil {
				return err
			}
		}
	}
	err := sideBySide(parts, func(p *part) (err error) {
		p.records, err = into.Pack(apipb.Each(p.chunk.GetRecords(), storedFrom))
		return err
	})
	if err := errors.Join(err, adding.Wait()); err != nil {
		return err
	}
	adding.Go(func() (err error) {
		for i := 0; err == nil && i < len(parts); i++ {
			err = into.AddRecords(parts[i].records)
		}
		return err
	})
	return nil
}
