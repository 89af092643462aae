//go:build linux

package runner

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sublet.example/sublet/container"
)

func TestAnOverlayThatCannotBeMountedIsTheNodesFaultUnlessItHasTooManyLayers(t *testing.T) {
	t.Chdir(t.TempDir()) // So that the working folder is put back.
	for layers, want := range map[int]container.Reason{2: container.NodeFault, 501: container.FailedToStart} {
		p := &plan{Scratch: t.TempDir(), Layers: slices.Repeat([]string{"missing"}, layers)}
		if err := os.Mkdir(filepath.Join(p.Scratch, upperDir), 0o700); err != nil {
			t.Fatal(err)
		}
		if err := p.mountLayers(filepath.Join(p.Scratch, "missing")); err == nil || failedStart(err.Error()).Reason != want {
			t.Errorf("with %d layers it gave %v", layers, err)
		}
	}
}
