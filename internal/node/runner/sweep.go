//go:build linux

package runner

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
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/mono"
)

const (
	// SweeperPrefix starts the name of a sweeper's group in batch.
	SweeperPrefix = "collapse-"
	// sweeperRests is how long a sweeper with nothing to do is kept. Starting one takes a move between cgroups.
	sweeperRests = 10 * time.Second
	// blockedFor is the time between looks at whether a sweeper waits for its container.
	blockedFor = 50 * time.Millisecond
	// verdictLasts is how long a pass that found nothing stands. A fork's child may exit, and fragments may be compacted.
	verdictLasts = 30 * time.Second
	// mostFailures is how many sweepers in a row may die on one container. The keeper kills them if the agent is late.
	mostFailures = 5
)

// sweep is the collapsing of one container's memory. The task's lock guards it.
type sweep struct {
	wanted, running bool
	failures        int             // Jobs in a row that got no answer.
	unread          bool            // It has run since the container's memory was last read.
	by              *sweeper        // Set while a job is with one.
	next            collapse.Cursor // Where the pass goes on.
	pass            collapse.Tally  // What that has met so far.
	began           grant.Bytes     // The container's small pages when that began.

	// These are of the last pass that found nothing to collapse.
	doneAt   mono.Time
	left     grant.Bytes
	why      string
	inherent bool
}

func small(c *host.Container) grant.Bytes { return c.Memory - c.Huge - c.Dirty }

func (t *task) keepSweepingLocked(all *sweepers, now mono.Time, wanted bool) {
	s, c := &t.sweep, &t.state
	s.left = min(s.left, small(c))
	c.Collapsed = !collapse.Supported() || small(c) <= blur || s.doneAt != 0 && now.Sub(s.doneAt) < verdictLasts && small(c) <= s.left+blur
	c.StaysSmall = c.Collapsed && s.inherent
	if !collapse.Supported() {
		s.why = collapse.Unsupported
	}
	if s.wanted = wanted && !c.Collapsed && all != nil; s.wanted && !s.running {
		s.running, s.unread = true, true
		go func() {
			for t.sweepOnce(all) {
			}
		}()
	}
}

// sweepOnce has a sweeper do one short job, and reports whether another should follow.
func (t *task) sweepOnce(all *sweepers) (more bool) {
	s := &t.sweep
	by, err := all.take()
	t.mu.Lock()
	job := collapse.Job{Group: t.group, Request: t.record.Request.Memory, From: s.next}
	weight := t.record.Request.CPU
	if t.state.Paused {
		job.AtOnce = collapse.MostAtOnce
	} else { // The container needs most of its share itself.
		weight /= 2
	}
	if job.From.PID == 0 {
		s.pass, s.began = collapse.Tally{}, small(&t.state)
	}
	wanted := err == nil && s.wanted && t.state.Phase < host.Dying
	if wanted {
		s.by = by
	}
	t.mu.Unlock()

	var result collapse.Result
	if wanted {
		done := make(chan struct{})
		go t.unblock(by, done)
		result, err = by.do(&job, weight)
		close(done)
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	if taken := wanted && s.by == nil; by != nil && !taken {
		all.giveBack(by, err == nil)
	}
	if s.by = nil; wanted {
		s.next = result.Next
		s.pass.Add(&result.Tally)
	}
	if s.failures++; err == nil {
		s.failures = 0
	}
	switch {
	case err != nil && s.failures < mostFailures: // The next step tries again.
	case err != nil:
		s.doneAt, s.left, s.why, s.inherent = mono.Now(), small(&t.state), "its sweeper failed: "+err.Error(), false
	case wanted && s.next.PID == 0 && s.pass.Collapsed == 0:
		s.doneAt, s.left, s.why, s.inherent = mono.Now(), s.began, s.pass.Why(), s.pass.Inherent()
	default:
		more = wanted && s.wanted
	}
	s.running = more
	return more
}

// unblock refills a paused container's quota whenever its sweeper has only waited for a while, until the job is done.
func (t *task) unblock(by *sweeper, done <-chan struct{}) {
	var meter *cgroup.Meter
	var before, waited time.Duration
	for {
		select {
		case <-done:
			return
		case <-time.After(blockedFor):
		}
		if !t.snapshot().Paused {
			continue
		}
		if meter == nil {
			var err error
			if meter, err = by.group.Meter(); err != nil { // It has been dismissed.
				return
			}
			defer meter.Close()
		}
		cpu, _ := meter.CPU() // Likewise.
		if waited += blockedFor; cpu != before || runnable(by.group) > 0 || t.refill(waited) {
			waited = 0
		}
		before = cpu
	}
}

// stopSweep ends a job that is under way. Its call holds all of a process's memory, and whoever lets go of that last
// must free it. So the sweeper dies as a victim does.
func (t *task) stopSweep() {
	t.mu.Lock()
	by := t.sweep.by
	t.sweep.by = nil
	t.mu.Unlock()
	if by != nil {
		by.dismiss()
	}
}

// sweepers starts a sweeper for each container that is being collapsed, and keeps the idle ones for a while.
type sweepers struct {
	at      Layout
	program string
	closed  context.Context
	stop    context.CancelFunc
	alive   sync.WaitGroup

	mu     sync.Mutex
	idle   []*sweeper
	meters []*cgroup.Meter // Of each sweeper's group, for as long as that is there.
}

// watch counts a sweeper's group in memory, until forget is called.
func (all *sweepers) watch(group cgroup.Group) (forget func(), err error) {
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

// memory returns what the sweepers hold. A keeper has none: it kills those that it finds.
func (all *sweepers) memory() (held grant.Bytes) {
	if all == nil {
		return 0
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, meter := range all.meters {
		usage, _ := meter.Memory() // A group that is gone holds none.
		held += usage.Used
	}
	return held
}

func newSweepers(at Layout, program string) *sweepers {
	all := &sweepers{at: at, program: program}
	all.closed, all.stop = context.WithCancel(context.Background())
	return all
}

// close returns once every sweeper is gone.
func (all *sweepers) close() {
	all.mu.Lock()
	all.stop()
	all.mu.Unlock()
	all.alive.Wait()
}

func (all *sweepers) take() (*sweeper, error) {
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

func (all *sweepers) giveBack(s *sweeper, sound bool) {
	if !sound {
		s.dismiss()
		return
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	s.resting = time.AfterFunc(sweeperRests, s.dismiss)
	all.idle = append(all.idle, s)
}

func (all *sweepers) dismissIdle() {
	all.mu.Lock()
	defer all.mu.Unlock()
	for _, s := range all.idle {
		s.resting.Stop()
		s.dismiss()
	}
	all.idle = nil
}

// sweeper is a process that collapses memory, inside batch. It exits when its agent does.
type sweeper struct {
	group   cgroup.Group
	weight  grant.MilliCPU
	jobs    *json.Encoder
	results *json.Decoder
	resting *time.Timer
	dismiss context.CancelFunc
}

func (all *sweepers) start() (*sweeper, error) {
	cmd := exec.Command(all.program, collapse.Arg)
	cmd.Dir, cmd.Env = "/", []string{fmt.Sprint("GOMAXPROCS=", collapse.MostAtOnce+1)}
	jobs, jobsErr := cmd.StdinPipe()
	results, resultsErr := cmd.StdoutPipe()
	if err := cmp.Or(jobsErr, resultsErr, proc.Start(cmd)); err != nil {
		all.alive.Done()
		return nil, err
	}
	pid := cmd.Process.Pid
	group := all.at.Batch.Leaf(SweeperPrefix + strconv.Itoa(pid))
	err := cmp.Or(os.WriteFile(fmt.Sprintf("/proc/%d/oom_score_adj", pid), []byte("1000"), 0), group.Make())
	forget, unwatched := all.watch(group)
	// The agent moves it. If it moved itself, it would get idle priority while it held the lock that every fork needs.
	err = cmp.Or(err, unwatched, group.Join(all.at.Batch, pid))
	dismissed, dismiss := context.WithCancel(all.closed)
	context.AfterFunc(dismissed, func() {
		defer all.alive.Done()
		defer forget()
		group.Drain(all.at.Dying, moveWithin)
		_, _ = cmd.Process.Kill(), cmd.Wait() // It may have gone already.
		_ = group.Remove()                    // The next agent clears what is left.
	})
	if err != nil {
		dismiss()
		return nil, err
	}
	return &sweeper{group: group, jobs: json.NewEncoder(jobs), results: json.NewDecoder(results), dismiss: dismiss}, nil
}

func (s *sweeper) do(job *collapse.Job, weight grant.MilliCPU) (result collapse.Result, err error) {
	if weight != s.weight {
		if err := s.group.SetWeight(weight); err != nil {
			return result, err
		}
		s.weight = weight
	}
	if err = s.jobs.Encode(job); err == nil {
		err = s.results.Decode(&result)
	}
	return result, err
}

// dismissSweepers kills those of an agent that is silent.
func dismissSweepers(at Layout) {
	for _, name := range slices.DeleteFunc(at.Batch.Children(), func(name string) bool { return !strings.HasPrefix(name, SweeperPrefix) }) {
		killGroup(at.Batch.Leaf(name), at.Dying)
	}
}

func killGroup(g, dying cgroup.Group) {
	pids, _ := g.Processes() // A group that is gone has none.
	for _, pid := range pids {
		if p, err := proc.Open(pid); err == nil {
			if still, _ := g.Processes(); slices.Contains(still, pid) { // So the handle is the sweeper's.
				g.Drain(dying, moveWithin)
				p.Signal(unix.SIGKILL)
				p.Wait()
			}
			p.Close()
		}
	}
	_ = g.Remove() // The next agent clears what is left.
}
