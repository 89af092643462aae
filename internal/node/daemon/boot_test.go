//go:build linux

package daemon

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

func bootAt(t *testing.T, parent, cpus, disk string) string {
	t.Helper()
	made := os.MkdirAll(parent, 0o700)
	boot, _, err := identify(linux.Scope{Parent: cgroup.Group{Dirs: map[cgroup.Controller]string{cgroup.CPU: parent}}, CPUs: cpus}, disk, disk)
	if err := errors.Join(made, err); err != nil {
		t.Fatal(err)
	}
	return boot
}

func TestABootOutlastsARestartAndDiffersInAnotherContainer(t *testing.T) {
	for _, cpus := range []string{"", "0-3"} {
		disk, here, elsewhere := t.TempDir(), filepath.Join(t.TempDir(), "node"), filepath.Join(t.TempDir(), "node")
		if first, again, other := bootAt(t, here, cpus, disk), bootAt(t, here, cpus, disk), bootAt(t, elsewhere, cpus, disk); first != again || first == other {
			t.Errorf("the boot is %q, after a restart %q, and in another container %q", first, again, other)
		}
	}
}

func TestPartOfAMachineKeepsItsBootWhenItsCgroupIsMadeAgain(t *testing.T) {
	disk, parent := t.TempDir(), filepath.Join(t.TempDir(), "node")
	first := bootAt(t, parent, "0-3", disk)
	if err := os.Rename(parent, parent+".old"); err != nil { // So that the next has another inode.
		t.Fatal(err)
	}
	if again := bootAt(t, parent, "0-3", disk); again != first {
		t.Errorf("the boot was %q, and is %q", first, again)
	}
}

func TestPartOfAMachineKeepsTheBootThatAReleasedAgentGave(t *testing.T) {
	disk, parent := t.TempDir(), filepath.Join(t.TempDir(), "node")
	given := bootAt(t, parent, "", disk) // 0.2.0 went by the parent on every node.
	if err := os.WriteFile(filepath.Join(disk, bootFile), []byte(given), 0o600); err != nil {
		t.Fatal(err)
	}
	if boot := bootAt(t, parent, "0-3", disk); boot != given {
		t.Errorf("the boot was %q, and after the upgrade is %q", given, boot)
	}
	if boot := bootAt(t, filepath.Join(t.TempDir(), "node"), "0-3", disk); boot == given {
		t.Error("a copy of its disk has the same boot")
	}
}

func TestTheBootThatAReleasedAgentGaveIsReadUnlessItIsTorn(t *testing.T) {
	disk := t.TempDir()
	given := bootAt(t, filepath.Join(t.TempDir(), "node"), "", disk)
	for text, want := range map[string]string{given: given, given[:8]: "", "\xff" + given[1:]: ""} {
		if err := os.WriteFile(filepath.Join(disk, bootFile), []byte(text), 0o600); err != nil || earlierBoot(disk) != want {
			t.Errorf("%q gives %q, %v", text, earlierBoot(disk), err)
		}
	}
}

func TestPartOfAMachineDiffersFromACloneBesideItButNotFromItsNextAgent(t *testing.T) {
	disk, run := t.TempDir(), t.TempDir()
	part := func(run string) string {
		_, part, err := identify(linux.Scope{Parent: cgroup.Group{Dirs: map[cgroup.Controller]string{cgroup.CPU: t.TempDir()}}, CPUs: "0-3"}, disk, run)
		if err != nil {
			t.Fatal(err)
		}
		return part
	}
	if first, next, clone := part(run), part(run), part(t.TempDir()); first != next || first == clone {
		t.Errorf("it is %q, then %q, and the clone %q", first, next, clone)
	}
}
