//go:build linux

package scratch

import (
	"cmp"
	"encoding/json"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
)

// sharedXFS returns a disk on which the container c runs, and another program's file there.
func sharedXFS(t *testing.T) (_ *Disk, _ Space, other *os.File) {
	image, state := filepath.Join(t.TempDir(), "disk"), t.TempDir()
	const script = `PATH=$PATH:/usr/sbin; truncate -s 320M "$0" && mkfs.xfs -q "$0" && mount -o loop "$0" "$1"`
	if said, err := exec.CommandContext(t.Context(), "sh", "-c", script, image, state).CombinedOutput(); err != nil {
		t.Skipf("this test needs root, mkfs.xfs and a loop device: %s", said)
	}
	t.Cleanup(func() { _ = unix.Unmount(state, unix.MNT_DETACH) })
	d := newDisk(Config{RunDir: t.TempDir(), StateDir: state})
	t.Cleanup(d.writes.close)
	space, err := d.Make("c")
	other, unmade := os.Create(filepath.Join(state, "other"))
	if err := cmp.Or(err, unmade, d.setMargin(32*grant.MiB), os.WriteFile(filepath.Join(d.Path("c"), ExitedFile), nil, 0o600)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = other.Close() })
	return d, space, other
}

// leave has a file take all of its disk but so much.
func leave(t *testing.T, f *os.File, room grant.Bytes) {
	t.Helper()
	s, err := statfs(f.Name())
	if err := cmp.Or(err, unix.Fallocate(int(f.Fd()), 0, 0, int64(s.Bavail)*s.Bsize-int64(room))); err != nil {
		t.Fatal(err)
	}
}

func TestAnXFSThatGoesFromRoomyToFullAndBackBetweenTwoHeartbeatsIsNoticed(t *testing.T) {
	d, space, other := sharedXFS(t)
	leave(t, other, grant.MiB)
	if err := os.WriteFile(filepath.Join(d.Path("c"), "result"), make([]byte, 2*grant.MiB), 0o600); !errors.Is(err, unix.ENOSPC) {
		t.Fatalf("the container's write gave %v", err)
	}
	if err := other.Truncate(0); err != nil {
		t.Fatal(err)
	}
	next := newDisk(d.cfg) // An agent that has just started.
	t.Cleanup(next.writes.close)
	if err := next.Check("c", space, true); err == nil || err.Error() != errFull.Error() {
		t.Errorf("the check gave %v", err)
	}
	space, err := next.Make("later")
	if err := cmp.Or(err, d.Vouch(), next.Check("later", space, false)); err != nil {
		t.Errorf("a container that began afterwards: %v", err)
	}
}

func TestFilesThatComeAndGoWithinTheRoomOfAnXFSAreNoFault(t *testing.T) {
	d, space, other := sharedXFS(t)
	for range 5 {
		leave(t, other, 32*grant.MiB)
		if err := cmp.Or(other.Truncate(0), d.Check("c", space, true)); err != nil {
			t.Fatal(err)
		}
	}
}

func TestTheTurnoverOfTheFifthReleaseOpensWhole(t *testing.T) {
	var got look
	text, err := os.ReadFile(filepath.Join("testdata/0.5.0", turnoverFile))
	if err := cmp.Or(err, json.Unmarshal(text, &got)); err != nil || got != (look{turnover{495844, 12}, grant.GiB}) {
		t.Errorf("got %+v and %v", got, err)
	}
}

func TestFilesThatTakeTurnsOnAnXFSBetweenTwoHeartbeatsAreNoFault(t *testing.T) {
	d, space, other := sharedXFS(t)
	for range 20 {
		if err := cmp.Or(unix.Fallocate(int(other.Fd()), 0, 0, int64(32*grant.MiB)), other.Truncate(0)); err != nil {
			t.Fatal(err)
		}
	}
	knownbug.Shows(t, "xfs-turnover-kills-batch", regexp.QuoteMeta(errFull.Error()), d.Check("c", space, true))
}
