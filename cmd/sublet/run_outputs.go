package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"slices"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/ops/results"
)

// savedAs returns a task's named outputs by where run saves them.
func savedAs(outputs []string, merge bool) (map[string]string, error) {
	byLocal := map[string]string{}
	for _, name := range outputs {
		local := path.Clean(name)
		if path.IsAbs(local) {
			local = path.Base(local)
		}
		if other, taken := byLocal[local]; taken {
			return nil, fmt.Errorf("--output: %s and %s would both be saved as %s", other, name, local)
		}
		place := results.PlaceOf(local, name, true)
		if err := checkSavable(place, merge); errors.Is(err, results.ErrNeedsMerge) {
			return nil, fmt.Errorf("--output: %s could not be saved in one step, since %w; add --merge to save its files one by one among those there", name, err)
		} else if err != nil {
			return nil, fmt.Errorf("--output: %s could not be saved here: %w", name, err)
		}
		for otherLocal, other := range byLocal {
			if !merge && place.SharesFolder(results.PlaceOf(otherLocal, other, true)) {
				return nil, fmt.Errorf("--output: %s and %s could not be saved in one step, since they share a folder; name that folder, or add --merge", other, name)
			}
		}
		byLocal[local] = name
	}
	return byLocal, checkApart(byLocal)
}

// checkSavable finds the usual obstacles before the task has run.
func checkSavable(place results.Place, merge bool) error {
	here, err := results.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(here.Check(place, merge), here.Close())
}

// saveOutputs saves the named outputs of a task that has succeeded. Any other's may be half written, and replace nothing.
func saveOutputs(ctx context.Context, from *client.Brokers, task *queue.Task, byLocal map[string]string, merge bool) error {
	if task.State != queue.Succeeded || len(byLocal) == 0 {
		return nil
	}
	here, err := results.Open(".")
	if err != nil {
		return err
	}
	var failures []error
	placeOf := func(local string) results.Place { return results.PlaceOf(local, byLocal[local], true) }
	for _, local := range slices.SortedFunc(maps.Keys(byLocal), func(a, b string) int { return cmp.Or(placeOf(a).Compare(placeOf(b)), cmp.Compare(a, b)) }) {
		name := byLocal[local]
		logs := outputOf(from, task, container.Output{File: name})
		if err := here.LayOver(placeOf(local), merge, func(w io.Writer) error { return copyWhole(ctx, w, logs, true) }); err != nil {
			failures = append(failures, fmt.Errorf("--output %s: %w", name, err))
		}
	}
	return errors.Join(append(failures, here.Close())...)
}
