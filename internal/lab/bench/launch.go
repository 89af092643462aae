package bench

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"time"

	"sublet.example/sublet/internal/lab/kit/child"
)

const (
	// leadIn is how long before the start the nodes boot and the scheduler opens its session.
	leadIn = 2 * time.Second
	// Servers get CPUs of their own only if that leaves leastHarnessCPUs, and one for every nodesPerCPU that are simulated in full.
	leastHarnessCPUs, nodesPerCPU = 4, 1000
	mostNodeThreads               = 4
)

// bootOver spreads out the first handshakes of a very large fleet. Both ends of each take 1.5 ms of this one machine.
func (r *Run) bootOver() time.Duration {
	const atOnce, perSecond = 50_000, 8000
	if r.opts.Part != nil || r.scenario.Size() <= atOnce {
		return 0
	}
	return time.Duration(r.scenario.Size()) * time.Second / perSecond
}

// launchCluster starts this part's servers, and on one machine fixes the start of the run.
func (r *Run) launchCluster(ctx context.Context) (err error) {
	if r.harness, err = r.launchServers(); err != nil {
		return err
	}
	if r.opts.Part != nil {
		return nil
	}
	err = r.awaitLedger(ctx)
	r.setStart(time.Now().Add(leadIn + r.bootOver()))
	return err
}

// launchLoad starts this part's scheduler and nodes, just before the start.
func (r *Run) launchLoad(ctx context.Context) (err error) {
	hands := deal(r.plan.nodesOf(r.scenario, r.index))
	if late := r.now(); late > 0 && (len(hands) > 0 || r.index == centre) {
		return fmt.Errorf("start: it was %v ago, and only a part with nothing but servers may join late", late.Round(time.Second))
	}
	if err := r.sleepUntil(ctx, -leadIn-r.bootOver()); err != nil {
		return err
	}
	r.joined = r.now()
	j := job{Source: r.opts.Source, Run: r.head, Start: r.start, History: r.history, Tasks: r.tasks, ProbeAt: r.opts.ProbeAt, Serve: r.demo}
	if r.index == centre {
		j.Role = roleScheduler
		_, _ = rand.Read(j.SecretsKey[:]) // It never fails.
		if r.scheduler, err = r.hire("scheduler", j, r.harness, 0); err != nil {
			return err
		}
	}
	for i, nodes := range hands {
		// Go's runtime spins on every idle CPU that it may use, so each worker is given only its share of them, and one for its connections.
		threads := (cmp.Or(len(r.harness), runtime.NumCPU())+len(hands)-1)/len(hands) + 1
		j.Role, j.Nodes, j.BootOver = roleNodes, nodes, r.bootOver()
		w, err := r.hire(fmt.Sprintf("nodes-%d-%d", r.index, i), j, r.harness, min(max(2, threads), mostNodeThreads))
		if err != nil {
			return err
		}
		r.nodes = append(r.nodes, w)
	}
	return nil
}

// launchServers returns the CPUs that are left for the harness, or nil if the servers have none of their own.
func (r *Run) launchServers() (harness []int, err error) {
	var own []int
	for i, s := range r.plan.Servers {
		if s.Part == r.index {
			own = append(own, i)
		}
	}
	cores := r.opts.BrokerCores
	needed := max(leastHarnessCPUs, len(r.plan.nodesOf(r.scenario, r.index))/(1+r.opts.Hollow)/nodesPerCPU)
	if harness = child.CPUs(); cores == 0 || len(own) == 0 || len(harness) < len(own)*cores+needed {
		harness = nil
	}
	for _, i := range own {
		var cpus []int
		if harness != nil {
			cpus, harness = harness[:cores], harness[cores:]
		}
		w, err := r.hire(r.plan.Servers[i].Name, job{Role: roleServer, Server: i}, cpus, min(cores, runtime.NumCPU()))
		if err != nil {
			return nil, err
		}
		r.servers = append(r.servers, w)
	}
	return harness, nil
}

// hire starts a worker on the given CPUs, with at most so many threads running Go code. Nil and zero set no limit.
func (r *Run) hire(name string, j job, cpus []int, threads int) (*worker, error) {
	j.Load, j.Plan, j.CA, j.Dir = r.opts.Load, r.plan, r.caDir, filepath.Join(r.dir, "disks", name)
	if j.Real = r.real; r.real != nil {
		cpus = r.real.Rest
	}
	if r.opts.Profile {
		j.Profile = filepath.Join(r.dir, "logs")
	}
	if _, err := os.Stat(j.Dir); err != nil {
		if err := r.newDisk(&j); err != nil {
			return nil, fmt.Errorf("make the disk of %s: %w", name, err)
		}
	}
	spec := child.Spec{Args: []string{WorkerCommand}, Env: workerEnv(), Log: filepath.Join(r.dir, "logs", name+".log"), CPUs: cpus}
	if threads > 0 {
		spec.Env = append(spec.Env, "GOMAXPROCS="+strconv.Itoa(threads))
	}
	w := &worker{name: name, job: j, spec: spec, failed: r.fail}
	if j.Role != roleNodes {
		w.killed = r.killed
	}
	r.workers = append(r.workers, w)
	return w, w.start()
}
