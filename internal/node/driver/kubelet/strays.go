//go:build linux

package kubelet

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/rundir"
)

// straysEvery paces removeStrays. A runtime that was creating a container as its pod was killed makes the pod's cgroup again, empty.
const straysEvery = 10 * time.Second

// removeStrays kills and removes the pods' cgroups that no admission accounts for, as after the loss of the run folder.
func (l Layout) removeStrays() error {
	names := slices.Concat(l.Batch.Children(), l.Dying.Children()) // First, since an admission is there before its cgroups.
	ids, err := rundir.ListIDs(l.pods())
	if err != nil {
		return err
	}
	done := map[string]bool{l.anchor(): true}
	for _, id := range ids {
		r, err := l.readRecord(id)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		done[l.groupName(&r)] = true
	}
	var errs []error
	for _, name := range names {
		if l.Owns(name) && !done[name] {
			done[name], errs = true, append(errs, l.removeGroups(name))
		}
	}
	return errors.Join(errs...)
}

// removeGroups removes a pod's two cgroups, with whatever is in them. While the runtime is away, placeholders keep the first, and
// leave it to removeStrays.
func (l Layout) removeGroups(name string) error {
	const within = 10 * time.Second
	group, dying := l.Batch.Child(name), l.Dying.Child(name)
	if group.Nested = true; group.Populated() && dying.Make() == nil {
		group.Drain(dying, cgroup.MoveWithin)
	}
	errs := []error{killAllButPlaceholders(group), dying.Kill()}
	for began := time.Now(); (hasMoreThanPlaceholders(group) || dying.Populated()) && time.Since(began) < within; {
		time.Sleep(lookEvery / 10)
	}
	if hasPlaceholders(group) {
		return errors.Join(append(errs, dying.Remove())...)
	}
	if l.sliced() {
		errs = append(errs, stopSlice(name))
	}
	return errors.Join(append(errs, group.Remove(), dying.Remove())...)
}

// RemoveAll kills the node's lent pods, removes their cgroups, and stops batch's slice if it is one. No agent may admit any meanwhile.
func (l Layout) RemoveAll() error {
	pods, _, unlisted := NewFinder(l).Find()
	for _, p := range pods {
		p.Kill(container.End{Reason: container.Drained, Detail: "Sublet was removed from its node"})
		p.Await(l.Dying)
	}
	errs := []error{unlisted}
	for _, name := range l.Batch.Children() {
		if l.Owns(name) {
			errs = append(errs, l.removeGroups(name))
		}
	}
	if l.sliced() {
		errs = append(errs, stopSlice(l.batchName()))
	}
	return errors.Join(errs...)
}
