//go:build linux

package sandbox

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sublet.example/sublet/internal/node/scratch"
)

func TestAnOverlayThatCannotBeMountedIsTheNodesFaultUnlessItHasTooManyLayers(t *testing.T) {
	t.Chdir(t.TempDir()) // So that the working folder is put back.
	for layers, want := range map[int]bool{2: true, 501: false} {
		p := &Plan{Scratch: t.TempDir(), Layers: slices.Repeat([]string{"missing"}, layers)}
		if err := os.Mkdir(filepath.Join(p.Scratch, scratch.UpperDir), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := p.mountLayers(filepath.Join(p.Scratch, "missing")); err == nil || IsNodeFault(err) != want {
			t.Errorf("with %d layers it gave %v", layers, err)
		}
	}
}
