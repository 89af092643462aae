//go:build linux

package linux

import (
	"cmp"
	"fmt"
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
	Probe   Probe `json:"-"`
	// RealTime opts the services in to real-time priority: see package realtime.
	RealTime bool `json:",omitempty"`
	// Hooked reports whether a hook holds every start of what the rule names. It must not wait. Nil means that none does.
	Hooked func() bool `json:"-"`
	Fix    string      `json:"-"` // How to give it a hook.
	// TrueName, if set, returns the name that systemd has for Unit, which may be an alias. It must not wait.
	TrueName func() string `json:"-"`
}

// Pattern returns whichever of Cgroup and Unit is set.
func (r *Rule) Pattern() string { return cmp.Or(r.Unit, r.Cgroup) }

// HasWildcard reports whether a pattern can match more than one name.
func HasWildcard(pattern string) bool { return strings.ContainsAny(pattern, "*?[") }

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
		if _, err := path.Match(rule.Pattern(), ""); err != nil {
			return nil, fmt.Errorf("the pattern %q: %w", rule.Pattern(), err)
		}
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
			if err := at.Child(name).CheckWhole(); err != nil {
				return fmt.Errorf("services are to be in the cgroup %q, but %w", pattern, err)
			}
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
	found := Findings{rules: r.rules}
	var units []string
	for _, rule := range r.rules {
		var matches []string
		if rule.Unit == "" {
			matches = r.glob(rule.Cgroup, &found.Watch)
		} else {
			if units == nil {
				units = r.units(".", []string{}, &found.Watch)
			}
			matches = matching(units, rule)
		}
		for _, match := range matches {
			found.Services = append(found.Services, r.service(rule, match))
		}
		switch most, ok := r.absent(rule, len(matches) > 0); {
		case !ok:
		case rule.Hooked != nil && rule.Hooked():
			found.Hooked += most.Memory
		default:
			found.Unhooked = append(found.Unhooked, Unhooked{Name: rule.Pattern(), Request: most, Fix: rule.Fix})
		}
	}
	return found, nil
}

// absent returns the most that could yet start under a rule.
func (r *Rules) absent(rule Rule, running bool) (grant.Resources, bool) {
	if HasWildcard(rule.Pattern()) {
		return r.capacity, true
	}
	return grant.Resources{CPU: cmp.Or(rule.Request.CPU, r.capacity.CPU), Memory: cmp.Or(rule.Request.Memory, r.capacity.Memory)}, !running
}

// glob returns the cgroups that match a pattern, and appends those that it looked in to watch.
func (r *Rules) glob(pattern string, watch *[]string) []string {
	matches := []string{"."}
	for part := range strings.SplitSeq(pattern, "/") {
		var next []string
		for _, dir := range matches {
			for _, name := range r.parent.Child(dir).Children() {
				if names(part, name) {
					next = append(next, path.Join(dir, name))
				}
			}
		}
		*watch, matches = append(*watch, matches...), next
	}
	return matches
}

// units appends the paths of the units beneath a slice. systemd keeps each unit in a cgroup of the same name, inside
// those of its slices, so there is no need to ask it.
func (r *Rules) units(slice string, paths []string, watch *[]string) []string {
	*watch = append(*watch, slice)
	for _, name := range r.parent.Child(slice).Children() {
		unit := path.Join(slice, name)
		if paths = append(paths, unit); strings.HasSuffix(name, ".slice") {
			paths = r.units(unit, paths, watch)
		}
	}
	return paths
}

// names also takes \x in a pattern literally, since that is how systemd spells some characters.
func names(pattern, name string) bool {
	ok, _ := path.Match(pattern, name) // NewRules has checked the pattern.
	escaped, _ := path.Match(strings.ReplaceAll(pattern, `\x`, `\\x`), name)
	return ok || escaped
}

func matching(units []string, rule Rule) (matches []string) {
	for _, unit := range units {
		// systemd puts _ before a name that could be taken for one of the kernel's files.
		if name := strings.TrimPrefix(path.Base(unit), "_"); names(rule.Unit, name) || rule.TrueName != nil && rule.TrueName() == name {
			matches = append(matches, unit)
		}
	}
	return matches
}

func (r *Rules) service(rule Rule, where string) Found {
	f := Found{Cgroup: where, Name: where, Workload: cmp.Or(rule.Name, rule.Pattern()), Request: rule.Request, Probe: rule.Probe, RealTime: rule.RealTime}
	f.Host = "127.0.0.1"
	if rule.Unit != "" {
		f.Name = path.Base(where)
	}
	if f.Request.CPU == 0 || f.Request.Memory == 0 {
		most := MostRequested(r.parent.Child(where), r.capacity)
		f.Request = grant.Resources{CPU: cmp.Or(f.Request.CPU, most.CPU), Memory: cmp.Or(f.Request.Memory, most.Memory)}
	}
	return f
}
