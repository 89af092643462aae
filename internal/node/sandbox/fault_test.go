//go:build linux

package sandbox

import (
	"errors"
	"os"
	"testing"
)

func TestAStartThatLosesItsDiskIsTheNodesFault(t *testing.T) {
	scratch, failure := t.TempDir(), errors.New("no such file or directory")
	if err := onScratch(scratch, func() error { return failure }); err == nil || IsNodeFault(err) {
		t.Errorf("on a sound disk, %v is laid to the node", err)
	}
	if err := onScratch(scratch, func() error { return errors.Join(os.Remove(scratch), failure) }); !IsNodeFault(err) {
		t.Errorf("with its folder gone, %v is laid to the spec", err)
	}
}
