package store

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"sync"

	"github.com/klauspost/compress/zstd"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/proto/fastproto"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// entrySize keeps entries small, because the log caches and retains a number of them, whatever their size.
const entrySize = 128 * grant.KiB

// Split cuts specs or pieces of output into runs that each fill about one entry.
func Split[T any](all []T, sizeOf func(T) grant.Bytes) (runs [][]T) {
	var size grant.Bytes
	from := 0
	for i := range all {
		if size += sizeOf(all[i]); size >= entrySize || i == len(all)-1 {
			runs, from, size = append(runs, all[from:i+1]), i+1, 0
		}
	}
	return runs
}

// EncodeAdditions encodes the maps once for a run of tasks that share them, since those take most of the time. Two
// messages in a row are read as one.
func EncodeAdditions(added []queue.Added) ([]*pb.Addition, error) {
	all := make([]*pb.Addition, len(added))
	var shared container.Spec
	var encodedMaps []byte
	for i := range added {
		spec, err := *added[i].Spec, error(nil)
		if !maps.Equal(spec.Env, shared.Env) || !maps.Equal(spec.Labels, shared.Labels) {
			shared.Env, shared.Labels = spec.Env, spec.Labels
			encodedMaps, err = queue.EncodeSpec(&shared)
		}
		spec.Env, spec.Labels = nil, nil
		rest := apipb.SpecTo(&spec)
		encoded, bad := fastproto.Append(make([]byte, 0, rest.SizeVT()+len(encodedMaps)), rest)
		if err := errors.Join(err, bad); err != nil {
			return nil, err
		}
		all[i] = &pb.Addition{Id: uint64(added[i].ID), Spec: append(encoded, encodedMaps...)}
	}
	return all, nil
}

// maxEntry bounds an entry that is written, before compression. It is many times a full change. Reading has no
// such bound, since an entry is read only once it is committed, and release 0.2.0 could commit several GiB in one.
const maxEntry = grant.GiB

// These fail only on bad options.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(2),
		zstd.WithWindowSize(1<<20))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1))
)

// scratch holds buffers for entries before compression, which would be a third of a busy scheduler's garbage.
var scratch = sync.Pool{New: func() any { return new([]byte) }}

// Pack encodes and compresses an entry.
func Pack(m proto.Message) (_ []byte, err error) {
	if size := grant.Bytes(proto.Size(m)); size > maxEntry {
		return nil, fmt.Errorf("an entry of %v is past the limit of %v", size, maxEntry)
	}
	plain := scratch.Get().(*[]byte)
	defer scratch.Put(plain)
	*plain, err = proto.MarshalOptions{}.MarshalAppend((*plain)[:0], m)
	packed := make([]byte, 0, len(*plain)/8)
	if e, ok := m.(*pb.Entry); ok && e.GetFormat() > Format2 {
		packed = append(packed, formatMark...)
	}
	return compressor.EncodeAll(*plain, packed), err
}

// Unpack undoes [Pack].
func Unpack(data []byte, m proto.Message) error {
	return decompress(data, func(plain []byte) error { return proto.Unmarshal(plain, m) })
}

// UnpackAfter is Unpack for a store that has the changes up to a sequence number. Of an entry that the store has, it reads only the
// term, the sequence and whether there is a change. A restart goes through hundreds of MiB of those.
func UnpackAfter(data []byte, stored uint64) (*pb.Entry, error) {
	const termField, sequenceField, changeField = 1, 2, 4
	e := new(pb.Entry)
	return e, decompress(data, func(plain []byte) error {
		for rest := plain; len(rest) > 0 && e.GetSequence() <= stored; {
			field, _, size := protowire.ConsumeField(rest)
			if size < 0 {
				return protowire.ParseError(size)
			}
			switch value, _ := protowire.ConsumeVarint(rest[protowire.SizeTag(field):]); field {
			case termField:
				e.Term = value
			case sequenceField:
				e.Sequence = value
			case changeField:
				e.Change = new(pb.Change)
			default:
			}
			rest = rest[size:]
		}
		if e.GetSequence() <= stored {
			return nil
		}
		if err := proto.Unmarshal(plain, e); err != nil {
			return err
		}
		return checkEntry(e)
	})
}

func decompress(data []byte, use func(plain []byte) error) (err error) {
	plain := scratch.Get().(*[]byte)
	defer scratch.Put(plain)
	if *plain, err = decompressor.DecodeAll(bytes.TrimPrefix(data, []byte(formatMark)), (*plain)[:0]); err != nil {
		return err
	}
	return use(*plain)
}
