//go:build linux

package kubelet

import (
	"errors"
	"io/fs"
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/control"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/rundir"
)

// Finder is this driver's part in a keeper. It implements [control.Finder]. One goroutine at a time calls it.
type Finder struct {
	at    Layout
	known map[container.ID]*pod
}

// NewFinder returns one that knows no pod yet.
func NewFinder(at Layout) *Finder { return &Finder{at: at, known: map[container.ID]*pod{}} }

// Find implements [control.Finder]. It passes over a pod that has no cgroup yet, since nothing of that one can run.
func (f *Finder) Find() (started []*control.Container, forgotten []container.ID, _ error) {
	ids, err := rundir.ListIDs(f.at.pods())
	if err != nil {
		return nil, nil, err
	}
	for id := range f.known {
		if _, listed := slices.BinarySearch(ids, id); !listed {
			delete(f.known, id)
			forgotten = append(forgotten, id)
		}
	}
	var errs []error
	for _, id := range ids {
		if f.known[id] != nil || !f.at.folder(id).Has(madeFile) {
			continue
		}
		if r, err := f.at.readRecord(id); err == nil {
			f.known[id] = f.at.adoptPod(r)
			started = append(started, f.known[id].Container)
		} else if !errors.Is(err, fs.ErrNotExist) { // Or it is being forgotten.
			errs = append(errs, err)
		}
	}
	return started, forgotten, errors.Join(errs...)
}

// Idle reports whether every pod is Gone.
func (f *Finder) Idle() bool {
	for _, p := range f.known {
		if p.State().Phase != host.Gone {
			return false
		}
	}
	return true
}
