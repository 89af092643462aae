//go:build linux

package kubelet

import (
	"errors"
	"testing"

	"sublet.example/sublet/internal/base/knownbug"
)

func TestALentPodIsHeldToBatchsBoundOnDirtyPages(t *testing.T) {
	var broken error
	if !(Layout{RunDir: t.TempDir()}).handle(&record{ID: "pod"}).WrittenOut {
		broken = errors.New("it is left out")
	}
	knownbug.Shows(t, "lent-pods-dirty-pages", "left out", broken)
}
