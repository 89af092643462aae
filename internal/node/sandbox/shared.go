//go:build linux

package sandbox

import (
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"
)

// placesInShared returns [Plan.InShared]. visible has where each visible path leads.
func placesInShared(visible map[string]string, shared []string) map[string]bool {
	readOnly, writable := map[string]bool{}, targetsOf(shared)
	for name, top := range writable { // Each is shown under the name that it was given.
		name = filepath.Clean(name)
		for _, target := range visible {
			if target == top || !beneath(target, []string{top}) {
				continue
			}
			place := filepath.Join(name, strings.TrimPrefix(target, top))
			readOnly[place] = true
			for above := filepath.Dir(place); above != name; above = filepath.Dir(above) {
				if !readOnly[above] {
					readOnly[above] = false
				}
			}
		}
	}
	return readOnly
}

func (p *Plan) isSharedPlace(path string) bool {
	_, inside := p.InShared[path]
	return inside || slices.ContainsFunc(p.Shared, func(dir string) bool { return filepath.Clean(dir) == path })
}

// openShared returns the grafts of the shared folders, and of the places in them. The nearest shared or visible folder above a
// path says whether that can be written. One that is both is shared.
func (p *Plan) openShared() (grafts []graft, _ error) {
	attributes := map[string]uint64{}
	for place, readOnly := range p.InShared {
		if readOnly {
			attributes[place] = unix.MOUNT_ATTR_RDONLY
		}
	}
	for _, dir := range p.Shared {
		attributes[filepath.Clean(dir)] = 0
	}
	places := slices.AppendSeq(slices.Collect(maps.Keys(attributes)), maps.Keys(p.InShared))
	slices.Sort(places) // Each comes after those above it.
	for _, place := range slices.Compact(places) {
		if _, stated := attributes[place]; !stated {
			attributes[place] = attributes[filepath.Dir(place)]
		}
		opened, err := openGrafts(map[string]string{place: place}, attributes[place])
		if err != nil {
			return nil, err
		}
		grafts = append(grafts, opened...)
	}
	return grafts, nil
}

// shareAndHide returns the step that attaches the shared folders, and then covers what is hidden.
func (p *Plan) shareAndHide(shared []graft) func() error {
	return func() error {
		return p.asUser(func() error { return inOrder(func() error { return p.attach(shared) }, p.hide) })
	}
}
