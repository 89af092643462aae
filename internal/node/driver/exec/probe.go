//go:build linux

package exec

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/mono"
)

const (
	probeEvery  = 2 * time.Second
	probeWithin = 10 * time.Second
	// probeID names the probe's scratch folder. No container's id starts with a dot.
	probeID = ".probe"
	// pidsToStart is what a waiter and a launcher take between them, with room to spare.
	pidsToStart = 12
	// restFor is how long a node refuses images after it failed to start one.
	restFor = 5 * time.Second
)

// CantStart says why the node can start no container, or is empty. Any goroutine may call it.
func (d *Driver) CantStart() string {
	if why := d.cantStart.Load(); why != nil {
		return *why
	}
	why := cmp.Or(d.disk.Stalled(scratch.SlowAfter), d.scratch.Evicting())
	if why == "" && d.slowRemovals.Load() > mostSlowRemovals {
		return "it is still deleting the files of containers that have ended"
	}
	return why
}

// noteFailure acts on [evidence.nodesFailure]. Such work is run again, and a node that fails at once always has room, so it would
// otherwise draw the whole queue through itself.
func (d *Driver) noteFailure(err error, image bool) {
	if image && !output.IsCopyError(err) { // Bare commands go on while containerd is down.
		d.imageRest.begin()
	} else {
		d.setCantStart(err)
	}
	d.doubt()
}

// noteLogs does the same for a container whose output had nowhere to go. It may wait for the disk.
func (d *Driver) noteLogs(end container.End) {
	if end.Reason != container.NodeFault {
		return
	}
	if err := d.logs.TryWrite(); err != nil {
		d.setCantStart(err)
		d.doubt()
	}
}

// doubt asks for a probe.
func (d *Driver) doubt() {
	select {
	case d.suspect <- struct{}{}:
	default:
	}
}

func (d *Driver) setCantStart(err error) {
	if err == nil {
		d.cantStart.Store(nil)
	} else {
		d.cantStart.Store(new("no container can start: " + err.Error()))
	}
}

// probeWhenSuspect keeps the node closed, after a failed start, until a container of its own runs.
func (d *Driver) probeWhenSuspect(ctx context.Context) {
	for {
		if d.CantStart() == "" {
			select {
			case <-ctx.Done():
				return
			case <-d.suspect:
			}
		}
		if d.CantStart() != "" {
			select {
			case <-ctx.Done():
				return
			case <-time.After(probeEvery):
			}
		}
		d.setCantStart(d.probe(ctx))
	}
}

// probe tries all that a start needs.
func (d *Driver) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	if free, err := d.at.Batch.FreePIDs(); err != nil || free < pidsToStart {
		return cmp.Or(err, errors.New("batch has no PIDs left"))
	}
	if err := d.logs.TryWrite(); err != nil {
		return err
	}
	if a := d.cfg.Access; !a.BareCommands && a.Images != nil {
		if err := a.Images.Release(ctx, "probe"); err != nil {
			return err
		}
	}
	if d.cfg.Store != nil {
		if err := d.cfg.Store.Check(ctx); err != nil {
			return fmt.Errorf("the store failed: %w", err)
		}
	}
	return d.runTrial(ctx)
}

// runTrial runs a container that is never listed. It runs beside batch, which may have no memory while nothing is lent.
func (d *Driver) runTrial(ctx context.Context) error {
	spec := &container.Spec{Command: []string{proc.Shell, "-c", "echo >/tmp/file"}, Request: grant.Resources{CPU: grant.Core, Memory: 64 * grant.MiB}}
	first, _ := newRecord(probeID, spec) // It has no labels.
	t := newTask(d.at, first)
	t.Group, t.Folder = d.at.Batch.Leaf(d.at.besideBatch(ProbeSuffix)), rundir.Folder(filepath.Join(d.at.RunDir, "probe"))
	clean := func() error {
		return errors.Join(t.Group.Remove(), os.RemoveAll(string(t.Folder)), d.disk.Remove(probeID, func() bool { return false }))
	}
	if err := clean(); err != nil { // An agent may have died in the middle of a probe.
		return err
	}
	defer context.AfterFunc(ctx, func() { t.Kill(container.End{Reason: container.NodeFault, Detail: "a trial container hung"}) })()
	oom, err := d.start(t, nil, spec, d.cfg.Access.Default)
	if err != nil {
		t.fail(failedStart(err), err)
	}
	t.Await(d.at.Dying)
	e := t.evidence(oom)
	e.cutOff = d.release(t, e)
	end := e.verdict()
	t.Finish(end)
	d.complain(clean())
	if end.Reason == container.LeaseExpired || succeeded(end) { // Without a lease, nothing is lent anyway.
		return nil
	}
	if err := e.nodesFailure(); err != nil {
		return err
	}
	return errors.New(cmp.Or(end.Detail, fmt.Sprint("a trial container exited with ", end.ExitCode)))
}

// rest is a pause in starts.
type rest struct{ until atomic.Int64 }

func (p *rest) begin() { p.until.Store(int64(mono.Now().Add(restFor))) }

func (p *rest) check() error {
	if int64(mono.Now()) < p.until.Load() {
		return errResting
	}
	return nil
}

var errResting = errors.New("a start has just failed through a fault of the node")
