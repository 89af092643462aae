//go:build linux

package cgroup

import (
	"strings"
	"testing"
)

// The folder stands for a group of Linux 5.18, which has no memory.reclaim.
func TestTheLimitOfADropThatWasCutShortIsLifted(t *testing.T) {
	g := tree(t, map[string]string{"memory.high": "0"})
	g.UndoCutDrop()
	if high, err := readText(g.path(Memory, "", "memory.high")); err != nil || strings.TrimSpace(high) != "max" {
		t.Errorf("got %q, %v", high, err)
	}
}
