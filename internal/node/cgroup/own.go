//go:build linux

package cgroup

import (
	"cmp"
	"os"
	"path"
)

// Own returns the caller's group.
func Own() (Group, error) {
	g, err := Find(".")
	text, readErr := os.ReadFile("/proc/self/cgroup")
	if g.V2 {
		g = g.Child(path.Base(ownPaths(string(text))[Unified]))
	}
	return g, cmp.Or(err, readErr)
}
