package programs

import (
	"context"
	"iter"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/mono"
)

// feed submits the backlog's tasks one by one, and times each as its submitter sees it.
type feed struct {
	opts  *Options
	worth map[string]time.Duration
	do    func(ctx context.Context, kind string) (succeeded bool, err error)

	mu    sync.Mutex
	tasks []submission
}

// submission is one task, however often it was started.
type submission struct {
	kind             string
	from, to         time.Duration // For one that never succeeded, to is the end of the run.
	ended, succeeded bool
}

// Turnaround is the time from submission to success of the tasks that were submitted at one level of load. Each is a multiple of
// that task's time on the empty node.
type Turnaround struct {
	Tasks   int     `json:"tasks"`
	Offered float64 `json:"offered"` // Their worth, over the CPU that the level is meant to leave idle.
	P50     float64 `json:"p50"`
	P95     float64 `json:"p95"`
	P99     float64 `json:"p99"`
	Never   int     `json:"never"` // Those that did not succeed. They count as if they had at the end of the run.
}

// run submits tasks from some time on, until ctx ends.
func (f *feed) run(ctx context.Context, origin mono.Time, from time.Duration) error {
	all, running := errgroup.WithContext(ctx)
	if f.opts.AtOnce > 0 {
		all.SetLimit(f.opts.AtOnce)
	}
	for at, kind := range f.schedule(from) {
		if sleepUntil(running, origin.Add(at)) != nil || running.Err() != nil {
			break
		}
		all.Go(func() error { return f.submit(running, origin, kind) })
	}
	err := all.Wait()
	f.mu.Lock()
	defer f.mu.Unlock()
	for i := range f.tasks {
		if t := &f.tasks[i]; !t.succeeded {
			t.to = mono.Now().Sub(origin)
		}
	}
	if ctx.Err() != nil {
		return nil
	}
	return err
}

// schedule yields each task's kind, and the time before which it is not submitted. They are the same for every contender of a run.
func (f *feed) schedule(from time.Duration) iter.Seq2[time.Duration, string] {
	return func(yield func(time.Duration, string) bool) {
		o, at := f.opts, from
		random := rand.New(rand.NewPCG(o.Seed, math.MaxUint64))
		deck, _ := o.deck()
		var mean float64
		for _, kind := range deck {
			mean += float64(f.worth[kind]) / float64(len(deck))
		}
		for kind := range o.backlog() {
			if !yield(at, kind) {
				return
			}
			if o.Arrivals > 0 {
				at = o.afterIdle(at, time.Duration(random.ExpFloat64()*mean/o.Arrivals))
			}
		}
	}
}

// idleCores returns what a level of load is meant to leave.
func (o *Options) idleCores(level int) float64 { return (1 - o.CPU[level]) * o.Node.CPU.Cores() }

// afterIdle returns the time by which so much more CPU is meant to have been left idle.
func (o *Options) afterIdle(at, cpu time.Duration) time.Duration {
	for _, change := range []time.Duration{o.Phase, o.Phase + o.Rush} {
		if left := time.Duration(float64(change-at) * o.idleCores(o.levelAt(at))); left > 0 && left <= cpu {
			at, cpu = change, cpu-left
		} else if left > 0 {
			break
		}
	}
	return at + time.Duration(float64(cpu)/o.idleCores(o.levelAt(at)))
}

func (f *feed) submit(ctx context.Context, origin mono.Time, kind string) error {
	if ctx.Err() != nil { // It waited for a place until the end.
		return ctx.Err()
	}
	f.mu.Lock()
	i := len(f.tasks)
	f.tasks = append(f.tasks, submission{kind: kind, from: mono.Now().Sub(origin)})
	f.mu.Unlock()
	succeeded, err := f.do(ctx, kind)
	f.mu.Lock()
	defer f.mu.Unlock()
	t := &f.tasks[i]
	t.to, t.ended, t.succeeded = mono.Now().Sub(origin), true, succeeded
	return err
}

// awaited reports whether a task that was submitted before some time has yet to end.
func (f *feed) awaited(before time.Duration) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.ContainsFunc(f.tasks, func(t submission) bool { return !t.ended && t.from < before })
}

// turnaround judges a feed that has ended, by the time that each kind of task takes on the empty node.
func (f *feed) turnaround(aloneFor map[string]time.Duration) (out [levels]Turnaround) {
	o := f.opts
	var ratios [levels][]float64
	for _, t := range f.tasks {
		if !o.counts(t.from) {
			continue
		}
		level := o.levelAt(t.from)
		ratios[level] = append(ratios[level], float64(t.to-t.from)/float64(aloneFor[t.kind]))
		out[level].Offered += float64(f.worth[t.kind]) / float64(o.span(level)) / o.idleCores(level)
		if !t.succeeded {
			out[level].Never++
		}
	}
	for level, list := range ratios {
		t := &out[level]
		t.Tasks, t.P50, t.P95, t.P99 = len(list), percentile(list, 50), percentile(list, 95), percentile(list, 99)
	}
	return out
}

// timed reports whether the run's tasks have a turnaround.
func (r *Result) timed() bool { return r.Turnaround != [levels]Turnaround{} }

func sleepUntil(ctx context.Context, at mono.Time) error {
	select {
	case <-time.After(at.Sub(mono.Now())):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
