package bench

import (
	"context"
	"fmt"
	"strings"
	"time"
)

const progressEvery = 10 * time.Second

// say prints a line under the time of the run.
func (r *Run) say(format string, args ...any) {
	r.saying.Lock()
	defer r.saying.Unlock()
	now := max(0, r.now()).Round(time.Second)
	fmt.Fprintf(r.opts.Progress, "%2d:%02d  %s\n", now/time.Minute, now%time.Minute/time.Second, fmt.Sprintf(format, args...))
}

// glance adds up what this part's workers last said, and reports whether all of them have spoken.
func (r *Run) glance() (sum glance, whole bool) {
	whole = true
	for _, w := range r.workers {
		if g := w.glance.Load(); g != nil {
			sum.Add(g.Census)
			sum.Queued, sum.Unfinished, sum.Lent = sum.Queued+g.Queued, sum.Unfinished+g.Unfinished, sum.Lent.Add(g.Lent)
			if w.job.Role == roleNodes {
				sum.Lag = max(sum.Lag, g.Lag)
			}
		} else if w.job.Role != roleServer {
			whole = false
		}
	}
	return sum, whole
}

func (r *Run) showProgress(ctx context.Context) error {
	r.say("%s: %d nodes, %d brokers, %v and a tail of at most %v",
		r.scenario.Name, r.scenario.Size(), r.scenario.Brokers, r.scenario.Duration, r.opts.Tail)
	var cpuBefore time.Duration
	var regained int
	for at := r.now().Truncate(progressEvery) + progressEvery; ; at += progressEvery {
		if err := r.sleepUntil(ctx, at); err != nil {
			return err
		}
		g, _ := r.glance()
		var line []string
		if len(r.nodes) > 0 {
			line = append(line, fmt.Sprintf("linked %d  idle %.0f  batch %.0f cores  running %d  finished %d  killed %d",
				g.Linked, g.Idle.CPU.Cores(), g.Batch.CPU.Cores(), g.Running, g.Finished, g.Killed))
		}
		if g.Regained > regained {
			line = append(line, fmt.Sprintf("%d hold a grant again, the last since %v", g.Regained-regained, g.LastRegained.Round(time.Second/10)))
			regained = g.Regained
		}
		if r.scheduler != nil {
			line = append(line, fmt.Sprintf("lent %.0f cores  queued %d", g.Lent.CPU.Cores(), g.Queued))
		}
		if cpu, rss := usageOf(r.servers...); len(r.servers) > 0 {
			line = append(line, fmt.Sprintf("brokers %.1f cores %v  %s leads",
				(cpu-cpuBefore).Seconds()/progressEvery.Seconds(), rss, r.plan.Servers[r.leader()].Name))
			cpuBefore = cpu
		}
		r.say("%s", strings.Join(line, " | "))
	}
}

// showCosts tells what the report leaves out: whether the harness itself had room.
func (r *Run) showCosts(end time.Duration) {
	show := func(what string, workers ...*worker) {
		cpu, rss := usageOf(workers...)
		r.say("%s used %.1f cores on average, and hold %v", what, cpu.Seconds()/end.Seconds(), rss)
	}
	if r.scheduler != nil {
		show("the scheduler and its taps", r.scheduler)
	}
	if len(r.nodes) > 0 && r.real == nil {
		show("the simulated nodes", r.nodes...)
		g, _ := r.glance()
		r.say("by their latest word, which a starved worker never sends, this machine kept simulated nodes waiting for at most %v", g.Lag.Round(time.Millisecond))
	}
	if g, _ := r.glance(); g.Intrusion.CPU > 0 {
		i := g.Intrusion
		r.say("the rest of this machine took at most %.1f of a real node's cores: %s's, in the second before %v", i.CPU.Cores(), i.Node, i.At)
	}
}
