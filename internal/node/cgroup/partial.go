//go:build linux

package cgroup

import (
	"fmt"
	"os"
	"slices"
	"strings"
)

// CheckWhole returns an error if g is in some of the hierarchies that count and limit, but not in all. That can happen
// only on v1, where each is a tree of its own.
func (g Group) CheckWhole() error {
	var has, lacks []string
	for _, c := range required {
		if _, err := os.Stat(g.Dirs[c]); err == nil {
			has = append(has, g.Dirs[c])
		} else {
			lacks = append(lacks, g.Dirs[c])
		}
	}
	if len(has) == 0 || len(lacks) == 0 {
		return nil
	}
	return fmt.Errorf("a cgroup is in only some v1 hierarchies: there is %s, but no %s", has[0], strings.Join(lacks, ", "))
}

// Complete reports whether g is in every hierarchy that [Group.Make] would put it in, the optional ones too.
func (g Group) Complete() bool {
	return !slices.ContainsFunc(g.folders(), func(dir string) bool { _, err := os.Stat(dir); return err != nil })
}
