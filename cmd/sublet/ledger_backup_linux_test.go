package main

import (
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/internal/node/scratch/scratchtest"
)

func TestABackupThatWasSavedOutlastsALossOfPower(t *testing.T) {
	r, thin := newLedgerRig(t, "a"), scratchtest.NewThin(t)
	file := filepath.Join(thin.Dir, "backup")
	r.expect(0, "Saved", "backup", file)
	thin.LosePower()
	if info, err := os.Stat(file); err != nil || info.Size() == 0 {
		t.Errorf("it is gone or empty: %v", err)
	}
}
