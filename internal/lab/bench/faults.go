package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/lab/bench/harm"
	"sublet.example/sublet/internal/lab/scenario"
)

// askAhead is how long before a fault a part asks who leads. Every part then has its answer before any strikes.
const askAhead = 100 * time.Millisecond

// inflict strikes this part's servers and scheduler as the scenario says. Node workers strike their own nodes.
func (r *Run) inflict(ctx context.Context) error {
	if len(r.servers) == 0 && r.scheduler == nil {
		return nil
	}
	events := slices.DeleteFunc(r.scenario.Timeline(), func(e scenario.Event) bool { return e.Target.OnNodes() })
	group, ctx := errgroup.WithContext(ctx)
	targets := make([]chan []int, len(events))
	for i := range events {
		e := &events[i]
		if e.Undo || !e.Target.OnBrokers() || len(r.servers) == 0 {
			continue
		}
		targets[i] = make(chan []int, 1)
		group.Go(func() error { return r.aim(ctx, e, targets[i]) })
	}
	group.Go(func() error {
		for i := range events {
			if err := r.strike(ctx, &events[i], targets[i]); err != nil {
				return err
			}
		}
		return nil
	})
	return group.Wait()
}

// aim prepares a fault on brokers, and draws its targets just in time.
func (r *Run) aim(ctx context.Context, e *scenario.Event, targets chan<- []int) error {
	if e.Do == scenario.Rollback {
		// Who will be struck is not known yet, so every disk is copied.
		if err := r.sleepUntil(ctx, max(0, e.At-e.By)); err != nil {
			return err
		}
		for _, w := range r.servers {
			if err := w.copyDisk(r.oldDisk(w, e)); err != nil {
				return fmt.Errorf("copy the disk of %s: %w", w.name, err)
			}
		}
	}
	if err := r.sleepUntil(ctx, e.At-askAhead); err != nil {
		return err
	}
	n := len(r.plan.Servers)
	onDisk := e.Do == scenario.Wipe || e.Do == scenario.Rollback || e.Do == scenario.SlowDisk
	if members := len(r.plan.members()); onDisk && members > 1 {
		n = members // Only they have disks.
	}
	targets <- e.PickBrokers(n, r.leader())
	return nil
}

func (r *Run) oldDisk(w *worker, e *scenario.Event) string {
	return filepath.Join(r.dir, "old", fmt.Sprintf("%s.%d", w.name, e.ID))
}

// strike does or undoes one fault at its time. A part that was started late passes over what it missed.
func (r *Run) strike(ctx context.Context, e *scenario.Event, targets <-chan []int) error {
	if err := r.sleepUntil(ctx, e.At); err != nil || e.At < r.joined {
		return err
	}
	if e.Undo {
		return r.heal(e)
	}
	struck := []*worker{r.scheduler}
	var servers []int
	if e.Target.OnBrokers() {
		if targets == nil {
			return nil
		}
		select {
		case servers = <-targets:
		case <-ctx.Done():
			return context.Cause(ctx)
		}
		struck = slices.DeleteFunc(slices.Clone(r.servers), func(w *worker) bool { return !slices.Contains(servers, w.job.Server) })
	}
	if len(struck) == 0 || struck[0] == nil {
		return nil
	}
	var group errgroup.Group
	for _, w := range struck {
		group.Go(func() error { return w.apply(e, nil) })
	}
	err := group.Wait()
	r.recordFault(e, struck)
	return err
}

func (r *Run) recordFault(e *scenario.Event, struck []*worker) {
	record := harm.Record(e, r.now())
	for _, w := range struck {
		if w.job.Role == roleServer {
			record.Brokers = append(record.Brokers, w.job.Server)
		}
	}
	r.announce(e, struck)
	r.account.Faults = append(r.account.Faults, record)
}

func (r *Run) heal(e *scenario.Event) error {
	struck := slices.DeleteFunc(slices.Clone(r.workers), func(w *worker) bool { return !w.suffers(e) })
	for _, w := range struck {
		var onDisk func(dir string) error
		switch e.Do {
		case scenario.Wipe:
			onDisk = func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Mkdir(dir, 0o700)) }
		case scenario.Rollback:
			onDisk = func(dir string) error { return errors.Join(os.RemoveAll(dir), os.Rename(r.oldDisk(w, e), dir)) }
		default:
		}
		if err := w.apply(e, onDisk); err != nil {
			return err
		}
	}
	r.announce(e, struck)
	return nil
}

func (r *Run) announce(e *scenario.Event, struck []*worker) {
	var names []string
	for _, w := range struck {
		names = append(names, w.name)
	}
	switch {
	case len(names) == 0:
	case e.Undo:
		r.say("healed: %s %s", e.Do, strings.Join(names, ", "))
	default:
		r.say("fault: %s %s (target %s)", e.Do, strings.Join(names, ", "), e.Target)
	}
}
