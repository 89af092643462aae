//go:build linux

package daemon

import (
	"path/filepath"
	"testing"
)

func TestWholeMachinesInContainersSideBySideHaveTwoBoots(t *testing.T) {
	disk, above := t.TempDir(), t.TempDir()
	if one := bootAt(t, filepath.Join(above, "one"), "", disk); one == bootAt(t, filepath.Join(above, "clone"), "", disk) {
		t.Errorf("both have the boot %q", one)
	}
}
