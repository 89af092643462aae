//go:build linux

package kubelet

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"sublet.example/sublet/internal/node/cgroup"
)

// tree finds the pods' cgroups. Their names are the same on cgroup v1 and v2, and differ by driver:
//
//	cgroupfs  kubepods/burstable/podUID
//	systemd   kubepods.slice/kubepods-burstable.slice/kubepods-burstable-podUID.slice, with _ for each - of the UID
//
// A guaranteed pod has no class folder. A kubelet with a cgroupRoot puts it all one level down.
type tree struct {
	top   cgroup.Group
	skip  string   // A child of top that holds no pods.
	roots []string // The paths of kubepods from top.
}

type podGroup struct {
	uid, path  string
	bestEffort bool
}

var (
	rootName = regexp.MustCompile(`^(kubepods|(.+-)?kubepods\.slice)$`)
	podName  = regexp.MustCompile(`(?:^|-)pod([0-9a-f_-]{32,36})(?:\.slice)?$`)
)

// locate reports whether there is a kubepods. There may be several: a kubelet that changes its driver leaves the
// old one behind.
func (t *tree) locate() bool {
	t.roots = t.roots[:0]
	for _, name := range t.top.Children() {
		if rootName.MatchString(name) {
			t.roots = append(t.roots, name)
		} else if name != t.skip {
			for _, inner := range t.top.Child(name).Children() {
				if rootName.MatchString(inner) {
					t.roots = append(t.roots, path.Join(name, inner))
				}
			}
		}
	}
	return len(t.roots) > 0
}

// list returns the pods beneath what was last located, and the cgroups in which more would appear.
func (t *tree) list() (pods []podGroup, homes []string) {
	homes = slices.Clone(t.roots)
	for i := 0; i < len(homes); i++ {
		dir := homes[i]
		for _, name := range t.top.Child(dir).Children() {
			if match := podName.FindStringSubmatch(name); match != nil {
				pods = append(pods, podGroup{
					uid: strings.ReplaceAll(match[1], "_", "-"), path: path.Join(dir, name),
					bestEffort: strings.Contains(path.Base(dir), "besteffort"),
				})
			} else if i < len(t.roots) { // A class.
				homes = append(homes, path.Join(dir, name))
			}
		}
	}
	return pods, homes
}

// HoldsPods reports whether a cgroup pattern leads into the kubelet's own tree.
func HoldsPods(pattern string) bool {
	return slices.ContainsFunc(strings.Split(pattern, "/"), rootName.MatchString)
}
