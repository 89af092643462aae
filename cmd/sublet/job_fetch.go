package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/ops/results"
)

// partialFolder gets the named files of tasks that were killed, which may be cut anywhere.
const partialFolder = "partial"

type jobFetchCmd struct {
	jobOutputFlags

	To string `env:"-" placeholder:"DIR" help:"The folder. It gets INDEX.stdout, INDEX.stderr, and each named file as INDEX/PATH. The default is job-ID."`

	folder  *results.Folder
	draft   *results.Draft
	partial atomic.Int64 // The files that went to partialFolder.
}

func (c *jobFetchCmd) Run(ctx context.Context) error {
	r, err := c.reader(ctx)
	if err != nil {
		return err
	}
	return c.save(ctx, r)
}

// save succeeds only if it has saved every output of every task.
func (c *jobFetchCmd) save(ctx context.Context, r *jobReader) error {
	if c.To == "" {
		c.To = fmt.Sprint("job-", c.Job)
	}
	var err error
	if c.folder, err = results.Create(c.To); err != nil {
		return err
	}
	endTurn, err := c.folder.TakeTurn(ctx)
	if err != nil {
		return errors.Join(err, c.folder.Close())
	}
	if c.draft, err = c.folder.Draft(results.Place{}); err == nil {
		err = c.saveTasks(ctx, r)
		c.draft.Close()
	}
	endTurn()
	return errors.Join(err, c.folder.Close())
}

func (c *jobFetchCmd) saveTasks(ctx context.Context, r *jobReader) error {
	var clash error
	saving, ctx := errgroup.WithContext(ctx)
	saving.SetLimit(readers)
	unfinished, unsuccessful := r.mayFail, 0
	var saved, partly atomic.Int64
	for i := 0; i < len(r.tasks) && ctx.Err() == nil; i++ {
		t := &r.tasks[i]
		if !t.State.Final() {
			unfinished++
		} else if t.State != queue.Succeeded {
			unsuccessful++
		}
		outputs, err := fetchedAs(queue.OutputsOfTask(queue.TaskID(r.job.GetId()), r.job.GetOutputs(), queue.IndexOf(r.job, t.ID)), r.job.GetPackOutputs())
		clash = cmp.Or(clash, err)
		saving.Go(func() error {
			files, err := c.saveTask(ctx, r, t, outputs)
			if files == len(outputs) {
				saved.Add(1)
			} else if files > 0 {
				partly.Add(1)
			}
			return err
		})
	}
	stopped := context.Cause(ctx) // Wait ends ctx too.
	failures := []error{cmp.Or(saving.Wait(), stopped, r.outcome()), clash, r.unrun()}
	if n := c.partial.Load(); n > 0 {
		failures = append(failures, fmt.Errorf("%d files may be cut, since their tasks were killed, and are in %s", n, filepath.Join(c.To, partialFolder)))
	}
	if n := c.folder.SetAsideCount(); n > 0 {
		notify(fmt.Sprintf("%d older files or folders are no part of this result, and are now in %s", n, filepath.Join(c.To, results.Stale)))
	}
	if unsuccessful > 0 && !c.Failed {
		notify(fmt.Sprintf("%d of the tasks did not succeed; see 'sublet job show %d'", unsuccessful, c.Job))
	}
	parts := ""
	if n := partly.Load(); n > 0 {
		parts = fmt.Sprintf(", and a part of that of %d,", n)
	}
	fmt.Printf("saved the output of %d of %d tasks%s in %s\n", saved.Load(), len(r.tasks), parts, c.To)
	if unfinished > 0 {
		failures = append(failures, fmt.Errorf("%d have not finished; see 'sublet job wait %d'", unfinished, c.Job))
	}
	return errors.Join(failures...)
}

// fetchedAs returns each output by what follows the index in its file's name. Of two that need one name, it keeps the first, and fails.
// So it does for a file that has the name of another output's folder, and keeps that other.
func fetchedAs(files []string, pack bool) (outputs map[string]outputToSave, clash error) {
	outputs = map[string]outputToSave{".stdout": {}, ".stderr": {Output: container.Output{Stderr: true}}}
	for _, file := range files {
		name := path.Join("/", file)
		if other, taken := outputs[name]; !taken {
			outputs[name] = outputToSave{container.Output{File: file}, pack && container.IsArchive(file)}
		} else if path.Clean(other.File) != path.Clean(file) {
			clash = results.PlaceTakenError{Of: file, By: other.File}
		}
	}
	for name, inner := range outputs {
		for dir := path.Dir(name); path.IsAbs(dir) && dir != "/"; dir = path.Dir(dir) {
			if outer, taken := outputs[dir]; taken && !outer.packed {
				delete(outputs, dir)
				clash = results.PlaceTakenError{Of: outer.File, By: inner.File}
			}
		}
	}
	if err := checkFetchedApart(files); pack && err != nil {
		maps.DeleteFunc(outputs, func(_ string, o outputToSave) bool { return o.packed })
		return outputs, fmt.Errorf("%w, so no folder or glob is saved; Python's results() gives them", err)
	}
	return outputs, clash
}

func checkFetchedApart(files []string) error {
	byLocal := map[string]string{}
	for _, file := range slices.Backward(files) {
		byLocal[path.Join("/", file)] = file
	}
	return checkApart(byLocal)
}

func (c *jobFetchCmd) saveTask(ctx context.Context, r *jobReader, t *queue.Task, outputs map[string]outputToSave) (saved int, _ error) {
	// Folders and globs come first, and a folder before the globs in it, since each replaces all that is in its place.
	rank := func(suffix string) int {
		if outputs[suffix].packed {
			return 0
		}
		return 1
	}
	for _, suffix := range slices.SortedFunc(maps.Keys(outputs), func(a, b string) int { return cmp.Or(rank(a)-rank(b), cmp.Compare(a, b)) }) {
		output := outputs[suffix]
		name := strconv.FormatUint(uint64(queue.IndexOf(r.job, t.ID)), 10) + suffix
		if t.State.Final() && hasRun(t) {
			to, cut := name, output.File != "" && wasKilled(t)
			if cut {
				to = path.Join(partialFolder, name)
			}
			read := func(w io.Writer) error { return r.copy(ctx, w, t, output.Output) }
			switch err := c.draft.Replace(results.PlaceOf(to, output.File, output.packed), t.State == queue.Succeeded, read); {
			case err != nil:
				if err := r.report(ctx, t, err); err != nil {
					return saved, err
				}
			case cut:
				c.partial.Add(1)
			default:
				saved++
				continue
			}
		}
		if err := c.folder.SetAside(results.PlaceOf(name, output.File, output.packed)); err != nil {
			return saved, err
		}
	}
	return saved, nil
}

// wasKilled reports whether a final task's command did not choose when to end. A signal gives a code of 128 plus its number.
func wasKilled(t *queue.Task) bool {
	const signalled, lastSignal = 128, 64
	if t.State == queue.Succeeded || t.End.Reason == container.BadOutput {
		return false
	}
	return t.End.Reason != container.Exited || t.End.ExitCode > signalled && t.End.ExitCode <= signalled+lastSignal
}
