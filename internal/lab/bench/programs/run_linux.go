package programs

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/mono"
)

// runOut is how long the ordinary load goes on after the last phase, so that the tasks then under way can finish.
const runOut = 30 * time.Second

// batchRunner is a contender under way.
type batchRunner interface {
	// begin starts the backlog.
	begin(ctx context.Context, origin mono.Time) error
	// end removes all of batch, and returns the number of times that a task had been killed.
	end() (killed int, err error)
}

type noBatch struct{}

func (noBatch) begin(context.Context, mono.Time) error { return nil }
func (noBatch) end() (int, error)                      { return 0, nil }

func (r *rig) run(ctx context.Context, c Contender) (result Result, err error) {
	o := r.opts
	result.Contender = c
	for _, s := range r.services {
		if s.warm != nil {
			err = cmp.Or(err, s.warm(ctx, s))
		}
	}
	if err := cmp.Or(err, r.clearJournal()); err != nil {
		return result, err
	}
	span := o.WarmUp + phases*o.Phase + min(runOut, 3*o.Phase/2)
	var batch batchRunner
	switch c.way {
	case alone:
		batch, span = noBatch{}, o.WarmUp+phases*o.Phase
	case plainIdle:
		batch = &plain{rig: r, Contender: c}
	case koordinator, sublet:
		cluster := &cluster{rig: r, Contender: c}
		if batch, err = cluster, cluster.start(ctx); err != nil {
			_, endErr := cluster.end()
			return result, errors.Join(err, endErr)
		}
	}

	origin := mono.Now().Add(time.Second + settle) // The watch begins a second early.
	latencies := make([][][]time.Duration, len(r.services))
	var seconds []second
	all, running := errgroup.WithContext(ctx)
	all.Go(func() error { return batch.begin(running, origin) })
	all.Go(func() (err error) { seconds, err = r.watch(running, origin, span); return err })
	all.Go(func() error {
		return r.eachService(running, func(ctx context.Context, i int, s *service) (err error) {
			latencies[i], err = s.drive(ctx, origin, span, func(t time.Duration) float64 {
				phase, _ := o.phaseAt(t)
				return s.rates[phase]
			})
			return err
		})
	})
	err = all.Wait()
	finished, journalErr := r.readJournal(time.Duration(origin))
	killed, endErr := batch.end()
	if err := errors.Join(cmp.Or(ctx.Err(), err), journalErr, endErr); err != nil {
		return result, err
	}

	result.Killed, result.seconds, result.finished = killed, seconds, finished
	for i, s := range r.services {
		result.Services = append(result.Services, answer(o, s.name, s.target, latencies[i]))
	}
	return result, r.trace(c, seconds, latencies)
}

func (r *rig) trace(c Contender, seconds []second, latencies [][][]time.Duration) (err error) {
	for i := 0; r.opts.Trace != nil && err == nil && i < len(seconds); i++ {
		seconds[i].Contender = c
		for _, list := range latencies {
			seconds[i].P99 = append(seconds[i].P99, p99(list[i]))
		}
		err = json.NewEncoder(r.opts.Trace).Encode(seconds[i])
	}
	return err
}

func (r *rig) batchGroup() cgroup.Group { return r.node.Parent.Child(r.node.Scope.Name) }
