package bench

import (
	"cmp"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"strings"
	"time"

	"github.com/kballard/go-shellquote"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/lab/bench/fleet"
	"sublet.example/sublet/internal/lab/bench/metal"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
	"sublet.example/sublet/internal/pki"
)

//go:embed demo.yaml
var demoScenario []byte

const (
	// yourPool is the demo's second pool, and the group of its nodes. It has no scheduler, so that a user's own can
	// open a session without fencing the demo's.
	yourPool   = "yours"
	demoPolicy = "pools:\n  - {name: " + yourPool + ", match: {" + fleet.GroupLabel + ": " + yourPool + "}}\n"
	demoEvery  = 2 * time.Second
	// demoOutage is how long a server that the user has killed stays dead.
	demoOutage = 12 * time.Second
	barWidth   = 40
)

// Demo runs a small cluster and shows it at work, until ctx ends or, if length is not zero, for that long.
// If real is set, its one node is this machine.
func Demo(ctx context.Context, out io.Writer, length time.Duration, real bool) (err error) {
	options := Options{Source: Source{Path: "demo.yaml", Text: demoScenario, Scale: 1}, Policy: "sublet", Progress: out}
	if real {
		options.Real = &metal.Style{Whole: true}
		if options.Source.Text, err = metal.WholeMachine(); err != nil {
			return err
		}
	}
	r, err := New(options)
	if err != nil {
		return err
	}
	r.demo = true
	interrupted := ctx
	ctx, r.fail = context.WithCancelCause(ctx)
	killed := make(chan *worker, r.scenario.Brokers+1) // Each is there once at most.
	r.killed = func(w *worker) { killed <- w }
	defer func() {
		if interrupted.Err() != nil {
			err = nil // It is how a demo ends.
		}
		err = errors.Join(err, r.close())
	}()
	nodes := fmt.Sprintf("%d simulated nodes", r.scenario.Size())
	if real {
		nodes = "an agent that lends this machine"
	}
	fmt.Fprintf(out, "Starting %d brokers, a batch scheduler and %s.\n", r.scenario.Brokers, nodes)
	if err := r.open(); err != nil {
		return err
	}
	for _, step := range []func(context.Context) error{r.launchCluster, r.setDemoPolicy, r.launchLoad} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	if err := r.openConsole(ctx, out); err != nil {
		return err
	}
	if err := r.invite(out); err != nil {
		return err
	}
	return r.showDemo(ctx, cmp.Or(length, r.scenario.Duration), killed)
}

// setDemoPolicy makes the user's pool, before any node attaches.
func (r *Run) setDemoPolicy(ctx context.Context) error { return r.setPolicy(ctx, "demo", demoPolicy) }

// setPolicy gives a new cluster its first policy.
func (r *Run) setPolicy(ctx context.Context, author, source string) error {
	p, err := broker.NextPolicy(ledger.Policy{}, source, time.Now())
	if err != nil {
		return err
	}
	p.Author = author
	_, err = r.ledger.Commit(ctx, &ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: p}})
	return err
}

// invite prints how to use the demo.
func (r *Run) invite(out io.Writer) error {
	certs, err := r.issueUsers()
	if err != nil {
		return err
	}
	run := "--cpu 2 --memory 4Gi -- task --run-ms=3000 --huge=0.97"
	story := fmt.Sprintf("The pool %q is free for a scheduler of your own, with the certificates in %s.\n"+
		"Services surge at 0:20 of each minute, and ebb at 0:40.", yourPool, filepath.Join(certs, string(pki.Scheduler)))
	if r.real != nil {
		run = "--cpu 0.5 --memory 128Mi -- sh -c 'id; uname -a'"
		story = "Small tasks use what is idle. All else that runs here counts as a service: start a build, and watch batch yield.\n" +
			"Your commands run as nobody, see only this machine's programs, and can't change them."
	}
	pids := apipb.Each(r.servers, func(w *worker) string { return fmt.Sprintf("%s is process %d", w.name, w.pid()) })
	_, err = fmt.Fprintf(out, `
To use it from another terminal:

  export SUBLET_BROKERS=%s SUBLET_SCHEDULER=%s
  export SUBLET_MEMBERS=%s
  export SUBLET_CERTS=%s
  sublet status
  sublet nodes --limit 3
  sublet run --priority 1 %s
  curl --cacert "$SUBLET_CERTS/ca.crt" --cert "$SUBLET_CERTS/tls.crt" --key "$SUBLET_CERTS/tls.key" \
    -H 'Content-Type: application/json' -d '{"pool": "default", "pageSize": 1}' \
    https://%s/sublet.v1.SchedulerService/ListGrants

To watch a failover, kill a broker: %s.
%s Ctrl-C ends the demo, and removes all of it.

       █ services  ▒ batch  · idle               cores lent   running  finished    killed
`, strings.Join(r.plan.Brokers(), ","), r.plan.address(centre, 0),
		strings.Join(apipb.Each(r.plan.members(), member.Peer.String), ","), shellquote.Join(filepath.Join(certs, string(pki.Operator))),
		run, r.plan.Brokers()[0], strings.Join(pids, ", "), story)
	return err
}

func (r *Run) showDemo(ctx context.Context, length time.Duration, killed <-chan *worker) error {
	dead := map[*worker]time.Duration{} // When each starts again.
	for at := demoEvery; at <= length; at += demoEvery {
		if err := r.sleepUntil(ctx, at); err != nil {
			return err
		}
		for len(killed) > 0 {
			w := <-killed
			dead[w] = at + demoOutage
			r.say("%s was killed, and starts again in %v. 'sublet status' shows how the rest fare.", w.name, demoOutage)
		}
		for w, due := range dead {
			if due > at {
				continue
			}
			if err := w.start(); err != nil {
				return err
			}
			delete(dead, w)
			r.say("%s is back, as process %d.", w.name, w.pid())
		}
		g, _ := r.glance()
		r.say("%s  %10.0f  %8d  %8d  %8d", bar(g.Census), g.Lent.CPU.Cores(), g.Running, g.Finished, g.Killed)
	}
	return r.sleepUntil(ctx, length)
}

// bar draws the fleet's CPU.
func bar(c fleet.Census) string {
	cells := func(cpu grant.MilliCPU) int { return min(barWidth, int((2*barWidth*cpu/max(1, c.Capacity.CPU)+1)/2)) }
	services, used := cells(c.Capacity.CPU-c.Idle.CPU), cells(c.Capacity.CPU-c.Idle.CPU+c.Batch.CPU)
	return strings.Repeat("█", services) + strings.Repeat("▒", used-services) + strings.Repeat("·", barWidth-used)
}
