//go:build linux

package control

import (
	"errors"

	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
)

// Follower is the keeper's Table. It follows the containers that agents start, and changes nothing until it is asked to kill.
type Follower struct {
	Table
	finders []Finder

	metering  offload.Call[any]
	unmetered []*Container
}

// Follow returns an empty Follower. Call Refresh.
func Follow(at Groups, finders ...Finder) *Follower {
	return &Follower{Table: newTable(at), finders: finders}
}

// Refresh takes in the containers that were started or forgotten since its last call.
func (f *Follower) Refresh() error {
	var errs []error
	for _, finder := range f.finders {
		started, forgotten, err := finder.Find()
		errs = append(errs, err)
		for _, id := range forgotten {
			f.drop(f.byID[id])
		}
		for _, c := range started {
			f.add(c)
			f.unmetered = append(f.unmetered, c)
			go func() {
				c.Await(f.at.Dying)
				c.Finish(c.State().End) // Only an agent works out and reports the end.
			}()
		}
	}
	f.openMeters()
	return errors.Join(errs...)
}

// openMeters works in the background, so that a container can be killed while the cgroup file system is locked.
func (f *Follower) openMeters() {
	if f.metering.Outstanding() {
		f.metering.Try(0, nil)
	}
	if containers := f.unmetered; len(containers) > 0 && !f.metering.Outstanding() {
		f.unmetered = nil
		f.metering.Try(cgroup.OpenWithin, func() any {
			for _, c := range containers {
				_ = c.openMeter() // The cgroup of a container that has ended may be gone.
			}
			return nil
		})
	}
}
