package store

import (
	"testing"

	"sublet.example/sublet/container"
)

func TestASchedulerPutsChunksOnlyInAFolderThatTheBrokersAccept(t *testing.T) {
	for name, c := range map[string]struct {
		fault    func(*sharedFolder)
		accepted bool
	}{
		"a failed mount": {(*sharedFolder).unmount, false},
		"a failed mount that an agent used before it heard a broker": {func(f *sharedFolder) { f.unmount(); f.restart(); check(t, f.node.Check(t.Context())) }, false},
		"an emptied folder":          {func(f *sharedFolder) { f.files.objects.Clear() }, true},
		"a new ledger and new store": {func(f *sharedFolder) { f.unmount(); f.kept = "" }, true},
	} {
		f, content := newSharedFolder(t), []byte("input")
		c.fault(f)
		checked := f.settle()
		put := NewMounted(f.files, f.path).PutChunk(t.Context(), f.kept, PlaceOf("default", "ads", container.ChunkOf(content)), content)
		if (checked == nil) != c.accepted || (put == nil) != c.accepted {
			t.Errorf("after %s, the node's check gives %v, and the scheduler's upload %v", name, checked, put)
		}
	}
}

func TestASchedulerUsesNoOtherClustersBucket(t *testing.T) {
	m, content := new(memory), []byte("input")
	m.objects.Store(idName, []byte("theirs"))
	s, at := New(m), PlaceOf("default", "ads", container.ChunkOf(content))
	check(t, s.PutChunk(t.Context(), "theirs", at, content))
	has, err := s.HasChunk(t.Context(), "ours", at)
	if put := s.PutChunk(t.Context(), "ours", at, content); has || err == nil || put == nil || len(m.names()) != 2 {
		t.Errorf("it has the chunk: %t, %v. An upload gave %v, and left %v", has, err, put, m.names())
	}
}
