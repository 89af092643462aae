package bench

import (
	"context"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/scenario"
)

// account is what a part saw of its own servers and scheduler, from outside them.
type account struct {
	Faults  []history.Fault
	Seconds []second // One for each second of the run.
}

// second is the CPU time that servers used in one second, and the memory that they held at its end.
type second struct {
	CPU time.Duration
	RSS grant.Bytes
}

// measure reads the servers' use from the kernel, at each second of the run until ctx ends.
func (r *Run) measure(ctx context.Context) error {
	var before time.Duration
	for at := time.Duration(0); len(r.servers) > 0; at += time.Second {
		if err := r.sleepUntil(ctx, at); err != nil {
			return err
		}
		cpu, rss := usageOf(r.servers...)
		cpu = max(cpu, before) // A process that has just ended may read as zero once.
		r.account.Seconds = append(r.account.Seconds, second{cpu - before, rss})
		before = cpu
	}
	return nil
}

func usageOf(workers ...*worker) (cpu time.Duration, rss grant.Bytes) {
	for _, w := range workers {
		c, m := w.usage()
		cpu, rss = cpu+c, rss+m
	}
	return cpu, rss
}

// add counts in another part's account.
func (a *account) add(o *account) {
	a.Faults = append(a.Faults, o.Faults...)
	for i, s := range o.Seconds {
		if i == len(a.Seconds) {
			a.Seconds = append(a.Seconds, second{})
		}
		a.Seconds[i].CPU += s.CPU
		a.Seconds[i].RSS += s.RSS
	}
}

// save completes the history in dir with the account of a whole run, which ended at the given time.
func (a *account) save(dir string, head *history.Run, end time.Duration) error {
	w, err := history.Create(dir, "harness", head)
	if err != nil {
		return err
	}
	tap, view := history.HarnessTap{Sink: w}, history.NewSchedulerTap(w, head)
	for _, f := range a.Faults {
		tap.Fault(f)
	}
	var cpu time.Duration
	for i := range int(end/time.Second) + 1 {
		at := time.Duration(i) * time.Second
		for _, f := range a.Faults {
			if f.Target == string(scenario.Scheduler) && f.Do == string(scenario.Kill) && f.At.Truncate(time.Second) == at-time.Second {
				view.Forgot(f.At) // A process that is killed can't record that itself.
			}
		}
		if i < len(a.Seconds) {
			cpu += a.Seconds[i].CPU
			tap.Brokers(at, cpu, a.Seconds[i].RSS)
		}
		_ = w.Flush() // A block for each second lets a reader play this file beside the others. Close returns the error.
	}
	tap.Finished(end)
	return w.Close()
}
