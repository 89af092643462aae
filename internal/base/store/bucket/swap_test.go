package bucket

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"

	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/link"
)

// remounted gets an id of its own between a caller's look at the id and its write of one.
type remounted struct {
	store.Bucket

	id string
}

func (r remounted) Put(ctx context.Context, name string, from io.Reader, size int64) error {
	if name == "v1/id" {
		if err := r.Bucket.Put(ctx, name, strings.NewReader(r.id), int64(len(r.id))); err != nil {
			return err
		}
	}
	return r.Bucket.Put(ctx, name, from, size)
}

func TestAVolumeThatIsMountedDuringACheckKeepsItsID(t *testing.T) {
	for standIn, mounted := range map[string]string{"": "ours", "stand-in": "theirs"} {
		dir := folder(t.TempDir())
		if err := dir.put(t.Context(), "v1/id", strings.NewReader(standIn), int64(len(standIn))); err != nil {
			t.Fatal(err)
		}
		s := store.NewMounted(remounted{watch(dir, mostBuffered), mounted}, string(dir))
		s.Expect(link.StoreSeen{ID: "ours", StandIn: standIn})
		refused := s.Check(t.Context())
		if id, err := os.ReadFile(dir.path("v1/id")); string(id) != mounted || (refused == nil) != (mounted == "ours") {
			t.Errorf("a volume with the id %q now has %q (%v), and the check gave %v", mounted, id, err, refused)
		}
	}
}
