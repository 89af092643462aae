//go:build linux

package runner

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"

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
}

func (r *Runner) endLeftovers(ctx context.Context) {
	tick.Every(ctx, leftoverLook, func() {
		for t := range r.live.all() {
			if code := t.folder.text(leftFile); code != "" && t.folder.running() && t.looking.CompareAndSwap(false, true) {
				go func() { // A look at a throttled process may wait for long.
					defer t.looking.Store(false)
					t.lookAtLeftovers(code == "0")
				}()
			}
		}
	})
}

func (t *task) lookAtLeftovers(succeeded bool) {
	t.liftDeadline()
	l, cpu := &t.leftovers, t.snapshot().CPU
	before := t.sleepers()
	writing := hasUnread(t.folder.path(outputFile)) || hasUnread(t.folder.path(stderrFile))
	reading := slices.ContainsFunc(t.inputs(), hasUnread)
	asleep := before != "" && t.sleepers() == before // So all slept while the pipes were looked at.
	switch l.judge(cpu, asleep, reading, writing); {
	case l.over:
	case l.worked < leftoverWork:
		return
	case succeeded:
		t.kill(container.End{Reason: container.OverDisk, Detail: fmt.Sprintf(
			"its command exited, and left a process that was still at work after %v, so its output may not be whole", leftoverWork)})
		return
	}
	signalGroup(t.group, unix.SIGKILL, t.waiterPID())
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

// sleepers says how often each of the command's threads has run. It is empty if one is awake, or waits for a disk.
func (t *task) sleepers() string {
	threads, err := t.group.Threads()
	if err != nil {
		return ""
	}
	slices.Sort(threads)
	all := []string{"asleep"}
	for _, thread := range threads {
		text, err := os.ReadFile(fmt.Sprint("/proc/", thread, "/status"))
		status := string(text)
		_, switches, _ := strings.Cut(status, "\nvoluntary_ctxt_switches:")
		switch {
		case strings.Contains(status, "\nUid:\t0\t"): // The waiter, and its sleep.
		case err != nil, strings.Contains(status, "\nState:\tR"), strings.Contains(status, "\nState:\tD"):
			return ""
		default:
			all = append(all, fmt.Sprint(thread, switches))
		}
	}
	return strings.Join(all, " ")
}

// inputs returns the pipes that the command's processes have as standard input.
func (t *task) inputs() (paths []string) {
	pids, _ := t.group.Processes() // Then sleepers fails too.
	for _, pid := range pids {
		input := fmt.Sprint("/proc/", pid, "/fd/0")
		if name, _ := os.Readlink(input); pid != t.waiterPID() && strings.HasPrefix(name, "pipe:") {
			paths = append(paths, input)
		}
	}
	return paths
}

func hasUnread(pipe string) bool {
	fd, err := openNonblocking(pipe, unix.O_RDONLY|unix.O_NOCTTY)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	unread, _ := unix.IoctlGetInt(fd, unix.TIOCINQ)
	return unread > 0
}
