package durable

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/internal/node/scratch/scratchtest"
)

func TestAfterAFailedSyncARenewedFileReadsAsItWillAfterAReboot(t *testing.T) {
	thin := scratchtest.NewThin(t)
	path := filepath.Join(thin.Dir, "file")
	thin.WhileFull(func() {
		if errors.Join(os.WriteFile(path, bytes.Repeat([]byte("x"), 4<<20), 0o600), Sync(path)) == nil {
			t.Fatal("the disk took it all")
		}
	})
	err := Renew(path)
	before, unread := os.ReadFile(path)
	thin.Reboot()
	after, gone := os.ReadFile(path)
	if err := errors.Join(err, unread, gone); err != nil || !bytes.Equal(before, after) {
		t.Errorf("it read %d of the bytes, and the disk has %d: %v", bytes.Count(before, []byte("x")), bytes.Count(after, []byte("x")), err)
	}
}

func TestAFileThatWasWrittenHasItsNameAfterALossOfPower(t *testing.T) {
	thin := scratchtest.NewThin(t)
	path := filepath.Join(thin.Dir, "file")
	err := WriteFile(path, []byte("whole"), 0o600)
	thin.LosePower()
	if got, unread := os.ReadFile(path); string(got) != "whole" {
		t.Errorf("it has %q: %v", got, errors.Join(err, unread))
	}
}
