//go:build linux

package linux_test

import (
	"cmp"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// A kubelet counts active cache as used, and no kill frees what is charged to another.
func TestBatchLeavesNoCacheActiveThatAnotherPaysFor(t *testing.T) {
	n := newNode(t, 1)
	needsDisk(t)
	if aging := readFile("/sys/kernel/mm/lru_gen/enabled"); aging != "" && aging != "0x0000" || os.Getenv("SUBLET_TEST_EMULATED") != "" {
		t.Skip("this test needs a machine that keeps an active list")
	}
	loader := n.Scope.Parent.Child("loader")
	r := open(t, n)
	const script = `echo 0 >"$0/cgroup.procs" && umask 022 && dd if=/dev/zero of="$1" bs=4k count=16384 conv=fsync`
	if err := cmp.Or(loader.Make(), exec.Command("sh", "-c", script, loader.Dirs[cgroup.Memory], n.File("data")).Run()); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { linuxtest.Eventually(t, "the group is removed", func() bool { return loader.Remove() == nil }) })
	isActive := func() bool {
		_, rest, _ := strings.Cut(readFile(filepath.Join(loader.Dirs[cgroup.Memory], "memory.stat")), "\nactive_file ")
		var active grant.Bytes
		_, err := fmt.Sscanf(rest, "%d", &active)
		return err == nil && active > 32*grant.MiB
	}
	if isActive() {
		t.Skip("this kernel makes a new file's cache active")
	}
	var broken error
	for try, began := 0, time.Now(); broken == nil && time.Since(began) < linuxtest.Patience; try++ { // The figures lag, and the kernel may age the pages.
		r.run(container.ID(fmt.Sprint("reader-", try)), shell(strings.Repeat("cksum "+n.File("data")+"; ", 3)))
		if isActive() {
			broken = fmt.Errorf("most of %s stays active", n.File("data"))
		}
	}
	knownbug.Shows(t, "shared-cache-turns-active", "stays active", broken)
}
