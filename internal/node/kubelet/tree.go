//go:build linux

package kubelet

import (
	"path"
	"regexp"
	"slices"
	"strings"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

// tree finds the pods' cgroups. Their names are the same on cgroup v1 and v2, and differ by driver:
//
//	cgroupfs  kubepods/burstable/podUID
//	systemd   kubepods.slice/kubepods-burstable.slice/kubepods-burstable-podUID.slice, with _ for each - of the UID
//
// A guaranteed pod has no class folder. A kubelet with a cgroupRoot puts it all further down.
type tree struct {
	top   cgroup.Group
	skip  string   // A child of top that holds no pods.
	depth int      // How many levels down kubepods is sought, if it is not within one.
	roots []string // The paths of kubepods from top.
}

// deepestRoot is the depth on a machine that is known to run Kubernetes. Any other is spared the search.
const deepestRoot = 4

type podGroup struct {
	uid, path  string
	bestEffort bool
}

var podName = regexp.MustCompile(`(?:^|-)pod([0-9a-f_-]{32,36})(?:\.slice)?$`)

// locate reports whether there is a kubepods. There may be several: a kubelet that changes its driver leaves the
// old one behind.
func (t *tree) locate() bool {
	t.roots = t.roots[:0]
	if t.search("", 1); len(t.roots) == 0 && t.depth > 1 {
		t.search("", t.depth)
	}
	return len(t.roots) > 0
}

func (t *tree) search(dir string, depth int) {
	for _, name := range t.top.Child(dir).Children() {
		if inner := path.Join(dir, name); linux.IsPodRoot(name) {
			t.roots = append(t.roots, inner)
		} else if depth > 0 && inner != t.skip {
			t.search(inner, depth-1)
		}
	}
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
