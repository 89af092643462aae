//go:build linux

package collapse

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/proc"
)

const (
	// SweeperPrefix starts the name of a sweeper's cgroup, which is beside those of the containers.
	SweeperPrefix = "collapse-"
	// sweeperRests is how long a sweeper with nothing to do is kept. Starting one takes a move between cgroups.
	sweeperRests = 10 * time.Second
)

// Main is a sweeper's program. It returns when its agent has gone.
func Main() {
	threads, _ := os.ReadDir("/proc/self/task") // Later ones inherit their CPUs.
	for _, thread := range threads {
		id, _ := strconv.Atoi(thread.Name())
		_ = proc.UseEveryCPU(id) // Or else it only works more slowly.
	}
	Serve(os.Stdin, os.Stdout)
}

// Sweepers starts a sweeper for each container that is being collapsed, and keeps the idle ones for a while.
type Sweepers struct {
	parent, dying cgroup.Group
	program       string
	closed        context.Context
	stop          context.CancelFunc
	alive         sync.WaitGroup

	mu     sync.Mutex
	idle   []*Sweeper
	meters []*cgroup.Meter // Of each sweeper's group, for as long as that is there.
}

// Watch counts a sweeper's cgroup in Memory, until forget is called.
func (all *Sweepers) Watch(group cgroup.Group) (forget func(), err error) {
	meter, err := group.Meter()
	if err != nil {
		return func() {}, err
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	all.meters = append(all.meters, meter)
	return func() {
		all.mu.Lock()
		defer all.mu.Unlock()
		all.meters = slices.DeleteFunc(all.meters, func(m *cgroup.Meter) bool { return m == meter })
		meter.Close()
	}, nil
}

// Memory returns what the sweepers hold.
func (all *Sweepers) Memory() (held grant.Bytes) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, meter := range all.meters {
		usage, _ := meter.Memory() // A group that is gone holds none.
		held += usage.Used
	}
	return held
}

// NewSweepers returns those for the containers in one parent cgroup. They die in dying, and run a program that calls [Main] when given [Arg].
func NewSweepers(parent, dying cgroup.Group, program string) *Sweepers {
	all := &Sweepers{parent: parent, dying: dying, program: program}
	all.closed, all.stop = context.WithCancel(context.Background())
	return all
}

// Close returns once every sweeper is gone.
func (all *Sweepers) Close() {
	all.mu.Lock()
	all.stop()
	all.mu.Unlock()
	all.alive.Wait()
}

// Take returns an idle sweeper, or starts one. Give it back, or dismiss it.
func (all *Sweepers) Take() (*Sweeper, error) {
	all.mu.Lock()
	if err := all.closed.Err(); err != nil {
		all.mu.Unlock()
		return nil, err
	}
	for len(all.idle) > 0 {
		s := all.idle[len(all.idle)-1]
		if all.idle = all.idle[:len(all.idle)-1]; s.resting.Stop() {
			all.mu.Unlock()
			return s, nil
		}
	}
	all.alive.Add(1)
	all.mu.Unlock()
	return all.start()
}

// GiveBack keeps a sweeper for the next job, if it is sound.
func (all *Sweepers) GiveBack(s *Sweeper, sound bool) {
	if !sound {
		s.Dismiss()
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	s.resting = time.AfterFunc(sweeperRests, s.Dismiss)
	all.idle = append(all.idle, s)
}

// DismissIdle ends those that have no job.
func (all *Sweepers) DismissIdle() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range all.idle {
		s.resting.Stop()
		s.Dismiss()
	}
	all.idle = nil
}

// Sweeper is a process that collapses memory, inside batch. It exits when its agent does.
type Sweeper struct {
	Group   cgroup.Group
	weight  grant.MilliCPU
	jobs    *json.Encoder
	results *json.Decoder
	resting *time.Timer
	// Dismiss has the sweeper killed as a victim is. It does not wait.
	Dismiss context.CancelFunc
}

func (all *Sweepers) start() (*Sweeper, error) {
	cmd := exec.Command(all.program, Arg)
	cmd.Dir, cmd.Env = "/", []string{fmt.Sprint("GOMAXPROCS=", MostAtOnce+1)}
	jobs, jobsErr := cmd.StdinPipe()
	results, resultsErr := cmd.StdoutPipe()
	if err := cmp.Or(jobsErr, resultsErr, proc.Start(cmd)); err != nil {
		all.alive.Done()
		return nil, err
	}
	pid := cmd.Process.Pid
	group := all.parent.Leaf(SweeperPrefix + strconv.Itoa(pid))
	err := cmp.Or(os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0), group.Make())
	forget, unwatched := all.Watch(group)
	// The agent moves it. If it moved itself, it would get idle priority while it held the lock that every fork needs.
	err = cmp.Or(err, unwatched, group.Join(all.parent, pid))
	dismissed, dismiss := context.WithCancel(all.closed)
	context.AfterFunc(dismissed, func() {
		defer all.alive.Done()
		defer forget()
		group.Drain(all.dying, cgroup.MoveWithin)
		_, _ = cmd.Process.Kill(), cmd.Wait() // It may have gone already.
		_ = group.Remove()                    // The next agent clears what is left.
	})
	if err != nil {
		dismiss()
		return nil, err
	}
	return &Sweeper{Group: group, jobs: json.NewEncoder(jobs), results: json.NewDecoder(results), Dismiss: dismiss}, nil
}

// Do has the sweeper carry out a job, with a CPU weight.
func (s *Sweeper) Do(job *Job, weight grant.MilliCPU) (result Result, err error) {
	if weight != s.weight {
		if err := s.Group.SetWeight(weight); err != nil {
			return result, err
		}
		s.weight = weight
	}
	if err = s.jobs.Encode(job); err == nil {
		err = s.results.Decode(&result)
	}
	return result, err
}

// KillSweepers kills the sweepers of an agent that is silent.
func KillSweepers(parent, dying cgroup.Group) {
	for _, name := range slices.DeleteFunc(parent.Children(), func(name string) bool { return !strings.HasPrefix(name, SweeperPrefix) }) {
		killGroup(parent.Leaf(name), dying)
	}
}

func killGroup(g, dying cgroup.Group) {
	pids, _ := g.Processes() // A group that is gone has none.
	for _, pid := range pids {
		if p, err := proc.Open(pid); err == nil {
			if still, _ := g.Processes(); slices.Contains(still, pid) { // So the handle is the sweeper's.
				g.Drain(dying, cgroup.MoveWithin)
				p.Signal(unix.SIGKILL)
				p.Wait()
			}
			p.Close()
		}
	}
	_ = g.Remove() // The next agent clears what is left.
}
