//go:build linux

package daemon

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"strconv"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/mono"
)

// The batch that an observer imagines: an endless queue of tasks like this.
var imaginedTask = grant.Resources{CPU: grant.Core / 2, Memory: grant.GiB}

const (
	imaginedRun  = 2 * time.Minute
	imaginedHuge = grant.GiB / 50 * 49 // As most programs turn out.
	reportEvery  = 10 * time.Second
)

// Observe runs the lending rule on the node's real readings and on imagined batch, until ctx ends. It needs no broker
// and no privileges, and changes nothing but the folder traces, if that is set.
func Observe(ctx context.Context, s *Settings, o Options, traces string, out io.Writer) error {
	v, err := s.survey(o, true)
	if err != nil {
		return err
	}
	observer, err := linux.Observe(ctx, v.scope, v.sources)
	if err != nil {
		return err
	}
	defer observer.Close()
	var recorder *traceWriter
	if traces != "" {
		if recorder, err = createTraces(traces); err != nil {
			return SettingError{fmt.Errorf("--traces: %w", err)}
		}
	}
	go v.kubelet.Run(ctx)
	go v.prober.run(ctx)
	for _, p := range v.probes {
		go p.run(ctx)
	}
	fmt.Fprintf(out, "Observing, with imagined tasks of %v that run for %v. Nothing is lent. Interrupt for a summary.\n", imaginedTask, imaginedRun)
	r := &rehearsal{policy: planner.New(nil), out: out, kills: map[container.Reason]int{}}
	ticker := time.NewTicker(host.Step)
	defer ticker.Stop()
	var sample host.Sample
	for ctx.Err() == nil && err == nil {
		if err = observer.Sample(&sample); err == nil {
			err = recorder.add(&sample)
			r.step(&sample)
		}
		select {
		case <-ticker.C:
		case <-ctx.Done():
		}
	}
	r.summarize()
	return cmp.Or(err, recorder.close(out))
}

// rehearsal plays imagined batch against a lending rule. Batch takes nothing from the services here, so the rule
// sees none of the pressure that real batch would cause.
type rehearsal struct {
	policy     planner.Policy
	out        io.Writer
	decision   planner.Decision
	containers []host.Container
	batchCPU   time.Duration

	began, at, reportedAt mono.Time
	started, finished     int
	kills                 map[container.Reason]int
	idle, offered         float64 // Core-seconds.
	lost                  time.Duration
}

func (r *rehearsal) step(s *host.Sample) {
	if r.began == 0 {
		r.began, r.at, r.reportedAt = s.At, s.At, s.At
	}
	r.progress(s.At.Sub(r.at), s.Capacity.CPU)
	r.at = s.At
	held := r.held()
	s.BatchCPU, s.BatchMemory = r.batchCPU, held.Memory
	d := &r.decision
	d.Evict = d.Evict[:0]
	r.policy.Decide(&planner.Inputs{Sample: s, Containers: r.containers}, d)
	for _, e := range d.Evict {
		r.kill(e)
	}
	if len(d.Evict) > 0 {
		fmt.Fprintf(r.out, "%8v  would kill %d, %v: %s\n", r.elapsed(), len(d.Evict), d.Evict[0].Why.Reason, d.Evict[0].Why.Detail)
	}
	for held = r.held().Add(imaginedTask); held.Fits(d.Offer); held = held.Add(imaginedTask) {
		r.started++
		r.containers = append(r.containers, host.Container{
			ID: container.ID("task-" + strconv.Itoa(r.started)), Request: imaginedTask, Started: s.At, Since: s.At,
			Memory: imaginedTask.Memory, Huge: imaginedHuge, Collapsed: true,
		})
	}
	if s.At.Sub(r.reportedAt) >= reportEvery {
		r.reportedAt = s.At
		fmt.Fprintf(r.out, "%8v  %d services and the rest use %v; would lend %v (bound by: %v) to %d tasks\n",
			r.elapsed(), len(s.Services), d.Usage.Services, d.Offer, d.Usage.Bound, len(r.containers))
	}
}

func (r *rehearsal) elapsed() time.Duration { return r.at.Sub(r.began).Round(time.Second) }

func (r *rehearsal) held() grant.Resources { return imaginedTask.Scale(float64(len(r.containers))) }

// progress runs the tasks under the last decision.
func (r *rehearsal) progress(span time.Duration, capacity grant.MilliCPU) {
	d := &r.decision
	if d.Usage.Services != (grant.Resources{}) {
		r.idle += max(0, capacity-d.Usage.Services.CPU).Cores() * span.Seconds()
	}
	r.offered += d.Offer.CPU.Cores() * span.Seconds()
	if len(r.containers) == 0 {
		return
	}
	each := time.Duration(min(d.Limits.CPU, r.held().CPU).Cores() * float64(span) / float64(len(r.containers)))
	for i := range r.containers {
		r.containers[i].CPU += each
		r.batchCPU += each
	}
	before := len(r.containers)
	r.containers = slices.DeleteFunc(r.containers, func(c host.Container) bool {
		return c.CPU.Seconds() >= imaginedTask.CPU.Cores()*imaginedRun.Seconds()
	})
	r.finished += before - len(r.containers)
}

func (r *rehearsal) kill(e envelope.Eviction) {
	if i := slices.IndexFunc(r.containers, func(c host.Container) bool { return c.ID == e.ID }); i >= 0 {
		r.kills[e.Why.Reason]++
		r.lost += r.containers[i].CPU
		r.containers = slices.Delete(r.containers, i, i+1)
	}
}

func (r *rehearsal) summarize() {
	seconds := max(r.at.Sub(r.began).Seconds(), 1e-9)
	fmt.Fprintf(r.out, "\nOver %v, %.1f cores were idle on average, and the node would have lent %.1f.\n", r.elapsed(), r.idle/seconds, r.offered/seconds)
	fmt.Fprintf(r.out, "It would have started %d tasks and finished %d. It would have killed %d for CPU and %d for memory, losing %.0f of %.0f core-seconds.\n",
		r.started, r.finished, r.kills[container.ReclaimedCPU], r.kills[container.ReclaimedMemory], r.lost.Seconds(), r.batchCPU.Seconds())
}
