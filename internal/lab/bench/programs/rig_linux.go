package programs

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/bench/metal"
	"sublet.example/sublet/internal/lab/kit/child"
	"sublet.example/sublet/internal/node/cgroup"
)

// nobody is the user and the group of the services and of batch.
const nobody = 65534

// rig is the node, with its services running.
type rig struct {
	opts     *Options
	node     metal.LoneNode
	dir      string
	shared   string            // Batch can write here.
	paths    map[string]string // Of the programs.
	services []*service
	valued   map[string][]time.Duration // The CPU times of each kind of task, on the empty node.
}

// Check says why the options can't be run.
func (o *Options) Check() error {
	_, err := o.findPrograms()
	switch {
	case err != nil:
		return err
	case len(o.Services) == 0 || len(o.Batch) == 0 || len(o.Contenders) == 0 || o.Runs < 1:
		return errors.New("it needs a service, a kind of batch, a contender and a run")
	case len(slices.Compact(slices.Sorted(slices.Values(o.Services)))) < len(o.Services):
		return errors.New("--services: each may be named once")
	case !(o.Ordinary > 0 && o.Ordinary < 1 && o.Step > 0 && o.Step < 1):
		return errors.New("--ordinary and --step must be over 0 and under 1")
	case !(o.Requests >= 0.1 && o.Requests <= 1):
		return errors.New("--requests must be from 0.1 to 1")
	case o.Phase < time.Second || o.WarmUp < 0 || o.Phase%time.Second != 0 || o.WarmUp%time.Second != 0:
		return errors.New("--phase and --warm-up must be whole seconds")
	case o.Data < grant.MiB:
		return errors.New("--data must be at least 1Mi")
	}
	return nil
}

func (o *Options) findPrograms() (map[string]string, error) {
	needs := []string{"setpriv", "choom"}
	for _, name := range o.Services {
		if servers[name].start == nil {
			return nil, fmt.Errorf("--services: %q is not one of %s", name, strings.Join(slices.Sorted(maps.Keys(servers)), ", "))
		}
		needs = append(needs, servers[name].needs...)
	}
	for _, name := range o.Batch {
		if tasks[name].script == "" {
			return nil, fmt.Errorf("--batch: %q is not one of %s", name, strings.Join(slices.Sorted(maps.Keys(tasks)), ", "))
		}
		needs = append(needs, tasks[name].needs...)
	}
	for _, c := range o.Contenders {
		if c.way == sublet || c.way == koordinator {
			needs = append(needs, c.program())
		}
	}
	paths := map[string]string{}
	for _, name := range needs {
		path, err := exec.LookPath(name)
		if apart, _ := filepath.Glob("/usr/lib/postgresql/*/bin/" + name); len(apart) > 0 { // Where Debian keeps them.
			path, err = apart[len(apart)-1], nil
		}
		if err != nil {
			return nil, fmt.Errorf("%w; Debian's packages are nginx, postgresql, redis-server, xz-utils, zstd, ffmpeg and golang", err)
		}
		paths[name] = path
	}
	return paths, nil
}

// Run runs each contender in turn, as often as asked. After an error it returns the runs that were complete.
func Run(ctx context.Context, o Options) (results []Result, err error) {
	r := &rig{opts: &o, valued: map[string][]time.Duration{}}
	defer func() {
		for i := range results {
			results[i].account(&o, r.worth)
		}
		err = errors.Join(err, r.close())
	}()
	if err := r.open(ctx); err != nil {
		return nil, err
	}
	for run := range o.Runs {
		for _, c := range o.Contenders {
			result, err := r.run(ctx, c)
			if err != nil {
				return results, fmt.Errorf("%s: %w", c, err)
			}
			results = append(results, result)
			result.account(&o, r.worth)
			fmt.Fprintf(o.Progress, "Run %d of %s harvested about %.2f.\n", run+1, c, result.Harvest)
		}
		if err := r.value(); err != nil {
			return results, err
		}
	}
	for _, kind := range slices.Sorted(maps.Keys(r.valued)) {
		fmt.Fprintf(o.Progress, "%s is worth %v of CPU.\n", kind, r.worth(kind).Round(100*time.Millisecond))
	}
	return results, nil
}

func (r *rig) open(ctx context.Context) (err error) {
	if r.paths, err = r.opts.findPrograms(); err != nil {
		return err
	}
	if r.node, err = metal.NewLoneNode(r.opts.Node); err != nil {
		return err
	}
	if r.dir, err = os.MkdirTemp(r.opts.Dir, "sublet-programs-"); err != nil {
		return err
	}
	r.shared = filepath.Join(r.dir, "shared")
	if err := cmp.Or(keepTo(r.node.Rest), os.Chmod(r.dir, 0o755), mkdirForNobody(r.shared)); err != nil {
		return err
	}
	if err := cmp.Or(writeProse(filepath.Join(r.shared, "input"), inputSize), r.value(), r.value()); err != nil {
		return err
	}
	for _, name := range r.opts.Services {
		if err := r.addService(ctx, name); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
	}
	for _, phase := range []int{before, step} {
		if err := r.eachService(ctx, func(ctx context.Context, _ int, s *service) error { return s.calibrate(ctx, phase) }); err != nil {
			return err
		}
	}
	for _, s := range r.services {
		s.rates[after] = s.rates[before]
		fmt.Fprintf(r.opts.Progress, "%s gets %.0f requests a second, and %.0f in the step.\n", s.name, s.rates[before], s.rates[step])
	}
	return nil
}

func (r *rig) addService(ctx context.Context, name string) (err error) {
	s := &service{
		server: servers[name], name: name, rig: r, request: r.opts.Node.Scale(1 / float64(len(r.opts.Services))),
		group: r.node.Parent.Child(name + ".service"), dir: filepath.Join(r.dir, name),
	}
	if err := cmp.Or(s.group.Make(), mkdirForNobody(s.dir)); err != nil {
		return err
	}
	if s.meter, err = s.group.Meter(); err != nil {
		return err
	}
	_ = s.meter.WatchPressure(s.group) // Only the trace shows it.
	r.services = append(r.services, s)
	if err := s.start(ctx, s); err != nil {
		return r.withLog(name, err)
	}
	return r.withLog(name, soon(ctx, func() error {
		request, hangUp, err := s.dial(ctx, s, 0)
		if err != nil {
			return err
		}
		defer hangUp()
		return request()
	}))
}

func (r *rig) eachService(ctx context.Context, do func(context.Context, int, *service) error) error {
	all, ctx := errgroup.WithContext(ctx)
	for i, s := range r.services {
		all.Go(func() error { return do(ctx, i, s) })
	}
	return all.Wait()
}

func (r *rig) close() error {
	for _, s := range r.services {
		s.meter.Close()
	}
	return errors.Join(r.node.Sweep(), os.RemoveAll(r.dir))
}

func mkdirForNobody(dir string) error {
	return cmp.Or(os.Mkdir(dir, 0o755), os.Chown(dir, nobody, nobody))
}

// keepTo keeps this process, which makes the load, off the node's CPUs.
func keepTo(cpus []int) error {
	var set unix.CPUSet
	for _, cpu := range cpus {
		set.Set(cpu)
	}
	runtime.GOMAXPROCS(len(cpus) + len(servers)) // A thread that paces a load keeps its processor while it sleeps.
	threads, err := os.ReadDir("/proc/self/task")
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = unix.SchedSetaffinity(id, &set) // It may have ended.
	}
	return err
}

func (r *rig) log(name string) string { return filepath.Join(r.dir, name+".log") }

// withLog adds the end of a log to an error.
func (r *rig) withLog(name string, err error) error {
	if err == nil {
		return nil
	}
	text, _ := os.ReadFile(r.log(name))
	return fmt.Errorf("%w: %s", err, text[max(0, len(text)-1000):])
}

// spawn starts a command in one of the node's cgroups, as nobody.
func (r *rig) spawn(in cgroup.Group, log string, command ...string) (*child.Process, error) {
	const join = `while [ "$1" != -- ]; do echo 0 >"$1" || exit; shift; done; shift; cd /; exec "$@"`
	id := strconv.Itoa(nobody)
	return child.Start(child.Spec{Program: "/bin/sh", Log: r.log(log), CPUs: r.node.Cores(), Args: slices.Concat(
		[]string{"-c", join, "join"}, in.JoinFiles(in), []string{"--", "setpriv", "--reuid", id, "--regid", id, "--clear-groups"}, command)})
}

// serve starts a command that runs until its cgroup is removed.
func (r *rig) serve(in cgroup.Group, log string, command ...string) error {
	_, err := r.spawn(in, log, command...)
	return err
}

// finish runs a command to its end.
func (r *rig) finish(in cgroup.Group, log string, command ...string) error {
	p, err := r.spawn(in, log, command...)
	if err != nil {
		return err
	}
	return r.withLog(log, p.Wait())
}
