//go:build linux

package linux

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// A copy of a mounted disk has only what has been written through to it, as after a loss of power.
func TestTheOffSwitchOutlastsALossOfPower(t *testing.T) {
	dir := t.TempDir()
	run := func(command ...string) error {
		cmd := exec.Command(command[0], command[1:]...)
		cmd.Dir = dir
		return cmd.Run()
	}
	mount := func(image string) (stateDir string, err error) {
		if err = run("mount", "-t", "ext4", "-o", "loop,commit=300,X-mount.mkdir", image, image+".mounted"); err == nil {
			t.Cleanup(func() { _ = run("umount", "-l", image+".mounted") }) // Or else the folder can't be removed, which fails the test.
		}
		return filepath.Join(dir, image+".mounted", "sublet", "agent"), err
	}
	if err := run("mkfs.ext4", "-q", "before", "8M"); err != nil || os.Geteuid() != 0 {
		t.Skip("it needs root and mkfs.ext4:", err)
	}
	before, err := mount("before")
	if err != nil {
		t.Skip("it needs a loop device:", err)
	}
	if err := SwitchOff(before, true); err != nil {
		t.Fatal(err)
	}
	if err := run("cp", "before", "after"); err != nil {
		t.Fatal(err)
	}
	if after, err := mount("after"); err != nil || !IsSwitchedOff(after) {
		t.Error("the node would lend again", err)
	}
}
