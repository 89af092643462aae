//go:build linux

package linux

import (
	"cmp"
	"fmt"
	"io/fs"
	"os"
	"path"
	"strings"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// Rule names some of a node's services. Exactly one of Cgroup and Unit is set. Both are patterns of [path.Match].
type Rule struct {
	Cgroup string // A path beneath the node's parent group. Each match is one replica.
	Unit   string // A systemd unit, in any slice.
	Name   string // Its workload's name. Empty means the pattern.
	// Request is for each replica. A part that is zero means the cgroup's own limit, or else all of the node.
	Request grant.Resources
	Probe   Probe
}

// Rules is a Source that looks in the cgroup tree. Where two rules match one cgroup, the first stands.
type Rules struct {
	parent   cgroup.Group
	capacity grant.Resources
	rules    []Rule
}

// NewRules checks that the tree is laid out as the rules expect. Services come and go, so a pattern may match
// nothing; but the part of a path before its first wildcard must be there.
func NewRules(scope Scope, rules []Rule) (*Rules, error) {
	capacity, err := scope.Capacity()
	if err != nil {
		return nil, err
	}
	for _, rule := range rules {
		if err := checkStem(scope.Parent, rule.Cgroup); err != nil {
			return nil, err
		}
	}
	return &Rules{scope.Parent, capacity, rules}, nil
}

func checkStem(parent cgroup.Group, pattern string) error {
	at := parent
	for name := range strings.SplitSeq(pattern, "/") {
		if strings.ContainsAny(name, `*?[\`) {
			break
		}
		if !at.Child(name).Exists() {
			return fmt.Errorf("services are to be in the cgroup %q, but %s has no %q%s", pattern, at, name, suggest(at.Children(), name))
		}
		at = at.Child(name)
	}
	return nil
}

func suggest(names []string, missing string) string {
	stem, _, _ := strings.Cut(missing, ".")
	for _, name := range names {
		if strings.Contains(name, stem) {
			return fmt.Sprintf("; it does have %q", name)
		}
	}
	return ""
}

// Find implements Source.
func (r *Rules) Find() (Findings, error) {
	var found Findings
	var units []string
	tree := os.DirFS(r.parent.String())
	for _, rule := range r.rules {
		var matches []string
		if rule.Unit == "" {
			var err error
			if matches, err = fs.Glob(tree, rule.Cgroup); err != nil {
				return Findings{}, fmt.Errorf("the cgroup pattern %q: %w", rule.Cgroup, err)
			}
		} else {
			if units == nil {
				units = r.units(".", []string{})
			}
			matches = matching(units, rule.Unit)
		}
		for _, match := range matches {
			if info, err := fs.Stat(tree, match); err == nil && info.IsDir() {
				found.Services = append(found.Services, r.service(rule, match))
			}
		}
	}
	return found, nil
}

// units appends the paths of the units beneath a slice. systemd keeps each unit in a cgroup of the same name, inside
// those of its slices, so there is no need to ask it.
func (r *Rules) units(slice string, paths []string) []string {
	for _, name := range r.parent.Child(slice).Children() {
		unit := path.Join(slice, name)
		if paths = append(paths, unit); strings.HasSuffix(name, ".slice") {
			paths = r.units(unit, paths)
		}
	}
	return paths
}

func matching(units []string, pattern string) (matches []string) {
	for _, unit := range units {
		// systemd puts _ before a name that could be taken for one of the kernel's files.
		if ok, _ := path.Match(pattern, strings.TrimPrefix(path.Base(unit), "_")); ok {
			matches = append(matches, unit)
		}
	}
	return matches
}

func (r *Rules) service(rule Rule, where string) Found {
	f := Found{Cgroup: where, Name: where, Workload: cmp.Or(rule.Name, rule.Unit, rule.Cgroup), Request: rule.Request, Probe: rule.Probe}
	if rule.Unit != "" {
		f.Name = path.Base(where)
	}
	if f.Request.CPU == 0 || f.Request.Memory == 0 {
		limits, _ := r.parent.Child(where).Limits() // With none that can be read, it may want everything.
		f.Request.CPU = cmp.Or(f.Request.CPU, limits.CPU, r.capacity.CPU)
		f.Request.Memory = cmp.Or(f.Request.Memory, limits.Memory, r.capacity.Memory)
	}
	return f
}
