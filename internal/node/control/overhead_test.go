//go:build linux

package control

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
)

func TestOnlyWhatAKillMustUndoIsOverhead(t *testing.T) {
	const heap = grant.GiB
	alone := survey{Holdings: proc.Holdings{Anonymous: heap, PageTables: 2 * grant.MiB, Threads: 1, FileSlots: 64}, processes: 1, largest: heap}
	if o := alone.overhead(&cgroup.Usage{Anonymous: heap}, 90*grant.MiB, count{}); o.Mapped != 0 || o.Objects > grant.MiB {
		t.Errorf("one process that has looked up many names has %+v", o)
	}
	forked := survey{Holdings: proc.Holdings{Anonymous: 9 * heap, PageTables: 18 * grant.MiB}, processes: 9, largest: heap}
	for huge, want := range map[grant.Bytes]grant.Bytes{0: 8 * heap, heap: heap} {
		if o := forked.overhead(&cgroup.Usage{Anonymous: heap, Huge: huge}, 19*grant.MiB, count{}); o.Mapped != want || o.Spread != 9 {
			t.Errorf("a forked heap with %v in huge pages has %+v", huge, o)
		}
	}
}
