//go:build linux

package cgroup

import (
	"strings"
	"testing"
)

// The folder stands for a group of Linux 5.18, which has no memory.reclaim.
func TestADropOfNamesIsTriedWithoutMemoryReclaim(t *testing.T) {
	g := tree(t, map[string]string{"memory.stat": "slab_reclaimable 1073741824\n", "memory.current": "1073741824\n", "memory.high": ""})
	g.DropNames(0, func() bool { return false })
	if high, err := readText(g.path(Memory, "", "memory.high")); err != nil || !strings.HasPrefix(high, "max") {
		t.Errorf("no limit was set and lifted: got %q, %v", high, err)
	}
}

func TestTheLimitOfADropThatWasCutShortIsLifted(t *testing.T) {
	g := tree(t, map[string]string{"memory.high": "0"})
	g.UndoCutDrop()
	if high, err := readText(g.path(Memory, "", "memory.high")); err != nil || strings.TrimSpace(high) != "max" {
		t.Errorf("got %q, %v", high, err)
	}
}
