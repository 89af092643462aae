package main

import (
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
func savedAs(outputs []string) (map[string]string, error) {
	byLocal := map[string]string{}
	for _, name := range outputs {
		local := path.Clean(name)
		if path.IsAbs(local) {
			local = path.Base(local)
		}
		if other, taken := byLocal[local]; taken {
			return nil, fmt.Errorf("--output: %s and %s would both be saved as %s", other, name, local)
		}
		if err := checkSavable(results.PlaceOf(local, name, true)); err != nil {
			return nil, fmt.Errorf("--output: %s could not be saved here: %w", name, err)
		}
		byLocal[local] = name
	}
	return byLocal, checkApart(byLocal)
}

// checkSavable finds the usual obstacles before the task has run.
func checkSavable(place results.Place) error {
	here, err := results.Open(".")
	if err != nil {
		return err
	}
	return errors.Join(here.Check(place), here.Close())
}

// saveOutputs saves the named outputs of a task that has succeeded. Any other's may be half written, and replace nothing.
func saveOutputs(ctx context.Context, from *client.Brokers, task *queue.Task, byLocal map[string]string) error {
	if task.State != queue.Succeeded || len(byLocal) == 0 {
		return nil
	}
	here, err := results.Open(".")
	if err != nil {
		return err
	}
	var failures []error
	for _, local := range slices.Sorted(maps.Keys(byLocal)) {
		name := byLocal[local]
		logs := outputOf(from, task, container.Output{File: name})
		if err := here.LayOver(results.PlaceOf(local, name, true), func(w io.Writer) error { return copyWhole(ctx, w, logs, true) }); err != nil {
			failures = append(failures, fmt.Errorf("--output %s: %w", name, err))
		}
	}
	return errors.Join(append(failures, here.Close())...)
}
