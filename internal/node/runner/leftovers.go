//go:build linux

package runner

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
	"golang.org/x/time/rate"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/tick"
)

// A command may exit while a process that it started still has its output in hand, as after `exec > >(tee log)`. So the
// waiter gives no exit code until every process is gone. The agent ends those that only wait, such as a daemon.

const (
	leftoverLook = 250 * time.Millisecond
	// leftoverGrace is how long they may stay whatever they do.
	leftoverGrace = 5 * time.Second
	// leftoverWork is how long they may compute or write. Time in which the node holds them up does not count.
	leftoverWork = time.Minute
)

// leftovers is what an agent has seen of the processes that a command left behind.
type leftovers struct {
	waited, worked time.Duration
	cpu            time.Duration
	over           bool
	pipes          map[string]bool // Those that led from one to another when the first were killed.
	restless       map[int]bool    // Whether each thread has ever run during a look.
}

func (r *Runner) endLeftovers(ctx context.Context) {
	reads := newProcReads(ctx)
	tick.Every(ctx, leftoverLook, func() {
		for t := range r.live.all() {
			if code := t.folder.text(leftFile); code != "" && t.folder.running() && t.looking.CompareAndSwap(false, true) {
				go func() { // A look at a throttled process may wait for long.
					defer t.looking.Store(false)
					t.lookAtLeftovers(reads, code == "0")
				}()
			}
		}
	})
}

// procReads bounds how many files of /proc the looks at all containers read. The agent's CPU is the services' loss.
type procReads func(files int)

const procReadsEachSecond, procReadsAtOnce = 500, 100

func newProcReads(ctx context.Context) procReads {
	limit := rate.NewLimiter(procReadsEachSecond, procReadsAtOnce)
	return func(files int) {
		for ; files > 0; files -= procReadsAtOnce {
			_ = limit.WaitN(ctx, min(files, procReadsAtOnce)) // It fails only as the agent leaves.
		}
	}
}

func (t *task) lookAtLeftovers(reads procReads, succeeded bool) {
	t.liftDeadline()
	l := &t.leftovers
	if t.record.KillLeftovers {
		if l.waited += leftoverLook; l.waited > leftoverLook { // Until they are gone, a kill would still fail it.
			signalGroup(t.group, unix.SIGKILL, t.waiterPID())
		}
		return
	}
	var reading, writing, asleep bool
	look := func() {
		pids, _ := t.group.Processes() // Then its threads can't be listed either.
		writing = hasUnread(t.folder.path(outputFile)) || hasUnread(t.folder.path(stderrFile))
		reading = slices.ContainsFunc(pids, func(pid int) bool { return pid != t.waiterPID() && hasUnreadInput(pid) })
	}
	pids, _ := t.group.Processes() // A group that is gone has none.
	reads(len(pids))
	if look(); !writing && (reading || l.waited >= leftoverGrace) {
		asleep = l.sleepThrough(reads, t.group.Threads, threadState, look)
	}
	switch l.judge(t.snapshot().CPU, asleep, reading, writing); {
	case l.worked >= leftoverWork && !l.over && succeeded:
		t.kill(container.End{Reason: container.OverDisk, Detail: fmt.Sprintf(
			"its command exited, and left a process that was still at work after %v, so its output may not be whole", leftoverWork)})
	case l.worked >= leftoverWork && !l.over:
		signalGroup(t.group, unix.SIGKILL, t.waiterPID())
	case l.over:
		t.killLeftovers(reads)
	}
}

// killLeftovers begins with those that keep another from the end of its input. That one then has the grace anew, which counts as work.
func (t *task) killLeftovers(reads procReads) {
	l := &t.leftovers
	pids, _ := t.group.Processes() // A group that is gone has none.
	pids = slices.DeleteFunc(pids, func(pid int) bool { return pid == t.waiterPID() })
	pipes := pipesAmong(reads, pids)
	if l.pipes == nil { // A loop may make new ones for ever.
		l.pipes = map[string]bool{}
		for name := range pipes {
			l.pipes[name] = true
		}
	}
	maps.DeleteFunc(pipes, func(name string, _ *pipeEnds) bool { return !l.pipes[name] })
	parents := map[int]int{}
	if len(pipes) > 0 {
		reads(len(pids))
		for _, pid := range pids {
			if parent := parentOf(pid); slices.Contains(pids, parent) {
				parents[pid] = parent
			}
		}
	}
	first := upstream(pipes, func(pid int) int { return parents[pid] })
	if len(first) == 0 {
		signalGroup(t.group, unix.SIGKILL, t.waiterPID())
		return
	}
	signalSome(t.group, unix.SIGKILL, func(pid int) bool { return first[pid] })
	l.over, l.waited, l.worked = false, 0, l.worked+leftoverGrace
}

func (l *leftovers) judge(cpu time.Duration, asleep, reading, writing bool) {
	if l.waited > 0 && cpu > l.cpu {
		l.worked += cpu - l.cpu
	}
	if writing || reading && asleep { // One that is awake may only be starved.
		l.worked += leftoverLook
	}
	l.cpu, l.waited = cpu, l.waited+leftoverLook
	l.over = l.over || asleep && !reading && !writing && l.waited > leftoverGrace
}

// sleepThrough reports whether every thread slept all through a call of look. The restless ones are read last before it and first
// after it, so that a timer in a process with many threads need not keep still while all of those are read.
func (l *leftovers) sleepThrough(reads procReads, list func() ([]int, error), state func(thread int) string, look func()) bool {
	threads, _ := list()
	reads(2 * len(threads))
	threads, err := list()
	before := map[int]string{}
	rank := func(thread int) int { // One that is new, such as the waiter's sleep, may be gone in a moment.
		if restless, known := l.restless[thread]; !known {
			return 0
		} else if !restless {
			return 1
		}
		return 2
	}
	slices.SortFunc(threads, func(a, b int) int { return cmp.Or(rank(a)-rank(b), b-a) })
	for _, thread := range threads {
		before[thread] = state(thread)
	}
	look()
	now, unlisted := list()
	asleep := err == nil && unlisted == nil && !slices.ContainsFunc(now, func(thread int) bool {
		_, known := before[thread]
		return !known && state(thread) != waiterThread
	})
	restless := map[int]bool{}
	for _, thread := range slices.Backward(threads) {
		ran := before[thread] != waiterThread && (before[thread] == "" || state(thread) != before[thread])
		asleep, restless[thread] = asleep && !ran, ran || l.restless[thread]
	}
	l.restless = restless
	return asleep
}

// waiterThread is the state of the waiter, and of its sleep.
const waiterThread = "root"

// threadState says how often a thread has run. It is empty if the thread is awake, waits for a disk, or has gone.
func threadState(thread int) string {
	text, err := os.ReadFile(fmt.Sprint("/proc/", thread, "/status"))
	status := string(text)
	_, switches, _ := strings.Cut(status, "\nvoluntary_ctxt_switches:")
	switch {
	case strings.Contains(status, "\nUid:\t0\t"):
		return waiterThread
	case err != nil, strings.Contains(status, "\nState:\tR"), strings.Contains(status, "\nState:\tD"):
		return ""
	}
	return switches
}
