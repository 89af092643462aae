//go:build linux

package runner

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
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
)

// CantStart says why the node can start no container, or is empty. Any goroutine may call it.
func (r *Runner) CantStart() string {
	if why := r.cantStart.Load(); why != nil {
		return *why
	}
	return r.disk.Stalled(scratch.SlowAfter)
}

// noteStart acts on a start that failed through a fault of the node. Such work is run again, and a node that fails at
// once always has room, so it would otherwise draw the whole queue through itself.
func (r *Runner) noteStart(end container.End, image bool) {
	why, fault := strings.CutPrefix(end.Detail, faultPrefix)
	switch {
	case strings.HasPrefix(why, storePrefix), strings.HasPrefix(why, ownDiskPrefix):
		r.setCantStart(errors.New(why))
	case !fault:
		return
	case image: // Bare commands go on while containerd is down.
		r.imageRest.begin()
	default:
		r.setCantStart(errors.New(why))
	}
	r.doubt()
}

// noteLogs does the same for a container whose output had nowhere to go. It may wait for the disk.
func (r *Runner) noteLogs(end container.End) {
	if end.Reason != container.NodeFault {
		return
	}
	if err := r.logs.TryWrite(); err != nil {
		r.setCantStart(err)
		r.doubt()
	}
}

// doubt asks for a probe.
func (r *Runner) doubt() {
	select {
	case r.suspect <- struct{}{}:
	default:
	}
}

func (r *Runner) setCantStart(err error) {
	if err == nil {
		r.cantStart.Store(nil)
	} else {
		r.cantStart.Store(new("no container can start: " + err.Error()))
	}
}

// probeWhenSuspect keeps the node closed, after a failed start, until a container of its own runs.
func (r *Runner) probeWhenSuspect(ctx context.Context) {
	for {
		if r.CantStart() == "" {
			select {
			case <-ctx.Done():
				return
			case <-r.suspect:
			}
		}
		if r.CantStart() != "" {
			select {
			case <-ctx.Done():
				return
			case <-time.After(probeEvery):
			}
		}
		r.setCantStart(r.probe(ctx))
	}
}

// probe runs a container that is never listed. It runs beside batch, which may have no memory while nothing is lent.
func (r *Runner) probe(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, probeWithin)
	defer cancel()
	if free, err := r.at.Batch.FreePIDs(); err != nil || free < pidsToStart {
		return cmp.Or(err, errors.New("batch has no PIDs left"))
	}
	if err := r.logs.TryWrite(); err != nil {
		return err
	}
	if a := r.cfg.Access; !a.BareCommands && a.Images != nil {
		if err := a.Images.Release(ctx, "probe"); err != nil {
			return err
		}
	}
	if r.cfg.Store != nil {
		if err := r.cfg.Store.Check(ctx); err != nil {
			return errors.New(storePrefix + err.Error())
		}
	}
	spec := &container.Spec{Command: []string{proc.Shell, "-c", "echo >/tmp/file"}, Request: grant.Resources{CPU: grant.Core, Memory: 64 * grant.MiB}}
	t := newTask(r.at, record{Version: formatVersion, ID: probeID, Request: spec.Request, Started: mono.Now()})
	t.group = r.at.Batch.Leaf(r.at.besideBatch(ProbeSuffix))
	t.folder = folder(filepath.Join(r.at.RunDir, "probe"))
	clean := func() error {
		return errors.Join(t.group.Remove(), os.RemoveAll(string(t.folder)), os.RemoveAll(r.cfg.scratch(probeID)))
	}
	if err := clean(); err != nil { // An agent may have died in the middle of a probe.
		return err
	}
	defer context.AfterFunc(ctx, func() { t.kill(container.End{Reason: container.NodeFault, Detail: "a trial container hung"}) })()
	waiter, oom, err := r.start(t, nil, spec, r.cfg.Access.Default)
	if err != nil {
		t.kill(failedStart(err.Error()))
	}
	t.await(r.at, waiter)
	end := r.release(t, t.weigh(oom))
	t.finish(end)
	r.complain(clean())
	if end.Reason == container.LeaseExpired || end.Reason == container.Exited && end.ExitCode == 0 { // Without a lease, nothing is lent anyway.
		return nil
	}
	return errors.New(cmp.Or(strings.TrimPrefix(end.Detail, faultPrefix), fmt.Sprint("a trial container exited with ", end.ExitCode)))
}
