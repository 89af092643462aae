//go:build linux

package control

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

func TestOnlyWhatAKillMustUndoIsOverhead(t *testing.T) {
	const heap = grant.GiB
	alone := survey{Holdings: proc.Holdings{Anonymous: heap, PageTables: 2 * grant.MiB, Threads: 1, FileSlots: 64}, processes: 1, largest: heap}
	if o := alone.overhead(&cgroup.Usage{Anonymous: heap}, 90*grant.MiB, 0); o.Mapped != 0 || o.Objects > grant.MiB {
		t.Errorf("one process that has looked up many names has %+v", o)
	}
	forked := survey{Holdings: proc.Holdings{Anonymous: 9 * heap, PageTables: 18 * grant.MiB}, processes: 9, largest: heap}
	for huge, want := range map[grant.Bytes]grant.Bytes{0: 8 * heap, heap: heap} {
		if o := forked.overhead(&cgroup.Usage{Anonymous: heap, Huge: huge}, 19*grant.MiB, 0); o.Mapped != want || o.Spread != 9 {
			t.Errorf("a forked heap with %v in huge pages has %+v", huge, o)
		}
	}
}

// It shows only the cause: the bounds go by a survey, and the next one rests for longer the more processes that found. No surge is timed.
func TestTheForksOfALargeTaskCountWithinASecond(t *testing.T) {
	const before, after = 3000, 3600
	const pid = "5000000\n" // Above any real one, so each holds nothing and is quick to read.
	synctest.Test(t, func(t *testing.T) {
		dir := t.TempDir()
		c := &Container{begun: true}
		c.Group = cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: dir, cgroup.CPU: dir}}
		table := &Table{containers: []*Container{c}}
		counted := func(at time.Duration, processes int) int32 {
			if err := os.WriteFile(filepath.Join(dir, "cgroup.procs"), []byte(strings.Repeat(pid, processes)), 0o600); err != nil {
				t.Fatal(err)
			}
			c.usage.Charged = grant.Bytes(processes) * processSize
			table.surveyAll(mono.Time(1).Add(at))
			synctest.Wait()
			return c.state.Overhead.Processes
		}
		if got := counted(0, before); got != before {
			t.Fatalf("the first survey found %d", got)
		}
		var broken error
		if got := counted(time.Second, after); got != after {
			broken = fmt.Errorf("%d of %d processes count", got, after)
		}
		if got := counted(time.Hour, after); got != after {
			t.Fatalf("a much later survey found %d", got)
		}
		knownbug.Shows(t, "forks-pass-the-bounds", "^3000 of 3600 ", broken)
	})
}
