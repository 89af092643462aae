package member

import (
	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki/registry"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

// registryChunk is the bytes after which a chunk of the registry ends. Its rows differ too much in size to be counted.
const registryChunk = 64 << 10

// putRegistry writes nothing for an empty registry, so a snapshot of an older format stays as it was.
func putRegistry(rows registry.Frozen, put func(*pb.Chunk) error) error {
	chunk, size := new(pb.Chunk), 0
	for row := range rows.All() {
		m := registry.StoredTo(row)
		chunk.Registry, size = append(chunk.Registry, m), size+proto.Size(m)
		if size >= registryChunk {
			if err := put(chunk); err != nil {
				return err
			}
			chunk, size = new(pb.Chunk), 0
		}
	}
	if size == 0 {
		return nil
	}
	return put(chunk)
}

func loadRegistry(into *ledger.Loader, chunk *pb.Chunk) error {
	for _, m := range chunk.GetRegistry() {
		if err := into.AddRegistryRow(registry.StoredFrom(m)); err != nil {
			return err
		}
	}
	return nil
}
