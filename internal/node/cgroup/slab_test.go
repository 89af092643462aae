//go:build linux

package cgroup

import (
	"strings"
	"sync/atomic"
	"testing"
)

// The folder stands for a group of Linux 5.18, which has no memory.reclaim.
func TestADropOfNamesIsTriedWithoutMemoryReclaim(t *testing.T) {
	g := tree(t, map[string]string{"memory.stat": "slab_reclaimable 1073741824\n", "memory.current": "1073741824\n", "memory.high": ""})
	if !g.DropNames(0, func() bool { high, _ := readText(g.path(Memory, "", "memory.high")); return high != "" }) {
		t.Error("nothing went, and yet another try is said to be of use")
	}
	if high, err := readText(g.path(Memory, "", "memory.high")); err != nil || !strings.HasPrefix(high, "max") {
		t.Errorf("no limit was set and lifted: got %q, %v", high, err)
	}
}

func TestNamesThatAreFreedAfterTheDropAreNotStuck(t *testing.T) {
	g := tree(t, map[string]string{"memory.stat": "slab_reclaimable 1073741824\n", "memory.current": "1073741824\n", "memory.high": ""})
	asked := new(atomic.Int32)
	if g.DropNames(0, func() bool {
		if asked.Add(1) == 10 {
			_ = write(g.path(Memory, "", "memory.stat"), "slab_reclaimable 0000000000\n")
		}
		return asked.Load() > 1000
	}) {
		t.Error("they are said to be stuck")
	}
}

func TestAReclaimThatASignalCutShortIsTriedAgain(t *testing.T) {
	results := []error{errLittleReclaimed, nil, errLittleReclaimed, errLittleReclaimed, nil, errLittleReclaimed, errLittleReclaimed, errLittleReclaimed, nil}
	Group{V2: true}.reclaimUntil(func() bool { return false }, func() (err error) {
		err, results = results[0], results[1:]
		return err
	})
	if len(results) != 1 {
		t.Errorf("it stopped with %v to come; want it to at the third failure in a row", results)
	}
}

func TestTheLimitOfADropThatWasCutShortIsLifted(t *testing.T) {
	g := tree(t, map[string]string{"memory.high": "0"})
	g.UndoCutDrop()
	if high, err := readText(g.path(Memory, "", "memory.high")); err != nil || strings.TrimSpace(high) != "max" {
		t.Errorf("got %q, %v", high, err)
	}
}
