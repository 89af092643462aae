//go:build linux

package exec

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/tick"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
)

// A task is its command, but a process that the command leaves behind may still have output in hand, as after `exec > >(tee log)`.
// So the waiter gives no exit code until every process is gone. A detached daemon that holds no output open is killed, and the
// exit stands. Anything else that outlasts the minute fails the task, since nothing tells what a sleeping process will write.

const (
	leftoverLook = 250 * time.Millisecond
	// leftoverGrace is how long idle daemons may stay, and leftoverLimit how long any other process may.
	leftoverGrace, leftoverLimit = 5 * time.Second, time.Minute
	// heldUpSlowing is how much longer both are while the container waits for CPU.
	heldUpSlowing = 10
	// readsAtOnce is how many files of /proc a look reads between two pauses.
	readsAtOnce = 20
	// mostListed bounds the leftovers that an end names.
	mostListed = 5
)

// leftovers is what was killed of the processes that a command left behind. It is written to the run folder before the kill.
type leftovers struct {
	Version    int
	Names      []string // Of the first mostListed.
	More       bool     `json:",omitempty"` // There were others.
	OpenOutput string   `json:",omitempty"` // A named output that one of them had open for writing.
	Unfinished bool     `json:",omitempty"` // They outlasted their minute.
}

// String is for an end's detail.
func (l leftovers) String() string {
	var names []string
	for _, name := range l.Names {
		names = append(names, strconv.Quote(name))
	}
	if l.More {
		names = append(names, "and more")
	}
	return "what its command left running was killed: " + strings.Join(names, ", ")
}

func (d *Driver) endLeftovers(ctx context.Context) {
	tick.Every(ctx, leftoverLook, func() {
		for t := range d.live.all() {
			if t.hasLeftovers() && t.looking.CompareAndSwap(false, true) {
				go func() { // A look at a throttled process may wait for long.
					defer t.looking.Store(false)
					t.lookAtLeftovers(d.cfg.Reads)
				}()
			}
		}
	})
}

// hasLeftovers reads no file for a container that has not run since it was last found to have none. The table's reading of its CPU time
// may be a second old, which is too long for one whose leftovers get no grace.
func (t *task) hasLeftovers() bool {
	cpu := t.State().CPU
	if cpu > 0 && cpu == t.noLeftoversAt && !t.record.KillLeftovers {
		return false
	}
	has := t.status().HasLeftovers()
	if !has {
		t.noLeftoversAt = cpu
	}
	return has
}

func (t *task) lookAtLeftovers(reads *proc.Budget) {
	t.LiftDeadline()
	if !t.Folder.Has(leftoversFile) {
		look := leftoverLooker{task: t, reads: reads}
		if !look.timeIsUp(t.HeldUp()) {
			return
		}
		if err := look.sentence(); err != nil {
			t.failByNode(fmt.Errorf("looking at what its command left running: %w", err))
		}
	}
	if t.Folder.Has(leftoversFile) {
		proc.SignalGroup(t.Group, unix.SIGKILL, t.waiterPID()) // At each look, since one of them may just have forked.
	}
}

// leftoverLooker is one look at what a command has left behind.
type leftoverLooker struct {
	*task
	reads *proc.Budget
	files int // Read so far.
	// outputs is the named outputs, once all have been found. Every process sees the same, since none can change its root.
	outputs map[proc.Inode]string
	fresh   bool // One of those may be within leftoverGrace.
}

func (l *leftoverLooker) addOutput(names map[proc.Inode]string, file unix.Statx_t, name string) {
	names[proc.InodeInStatx(file)] = name
	l.fresh = l.fresh || l.clock.mayBeSince(time.Unix(file.Ctime.Sec, int64(file.Ctime.Nsec)), time.Now().Add(-leftoverGrace))
}

func (l *leftoverLooker) pay() {
	if l.files++; l.files%readsAtOnce == 0 {
		l.reads.Await(readsAtOnce)
	}
}

// timeIsUp counts this look towards the wait, and reports whether that is over.
func (l *leftoverLooker) timeIsUp(heldUp bool) bool {
	if l.record.KillLeftovers {
		l.leftFor += leftoverLook
		return l.leftFor > leftoverLook
	}
	if heldUp {
		l.leftFor += leftoverLook / heldUpSlowing
	} else {
		l.leftFor += leftoverLook
	}
	if l.leftFor >= leftoverLimit || l.leftFor >= leftoverGrace && l.onlyIdleDaemons() {
		return true
	}
	l.leftFor += proc.ReadTime(l.files) // So long looks are few.
	return false
}

// leftoverPIDs leaves out the waiter and its sleep, which alone are root's.
func (l *leftoverLooker) leftoverPIDs() ([]int, error) {
	pids, err := l.Group.Processes()
	if proc.IsGone(err) {
		return nil, nil
	}
	return slices.DeleteFunc(pids, func(pid int) bool {
		status, there := proc.ReadStatus(pid)
		return !there || status.Root
	}), err
}

// onlyIdleDaemons leaves out what an exec has left behind, since its output is not the task's. It takes a daemon to be in a session
// whose leader has outlived the command. One whose leader has exited may have been made for the command, or for a script that it ran.
func (l *leftoverLooker) onlyIdleDaemons() bool {
	pids, err := l.Group.Processes()
	if err != nil {
		return false
	}
	execs := l.status().ExecSessions()
	var daemons []int
	for _, pid := range pids {
		leader, _ := unix.Getsid(pid) // One that has gone has none.
		if slices.Contains(execs, leader) {
			continue
		}
		if leader != l.waiterPID() && slices.Contains(pids, leader) {
			daemons = append(daemons, pid)
		} else if status, there := proc.ReadStatus(pid); there && !status.Root {
			return false
		}
	}
	return !slices.ContainsFunc(daemons, l.mayAddOutput)
}

// mayAddOutput reports whether a daemon is at work, can write to a stream or a named output, might yet make one, or may just have written one.
func (l *leftoverLooker) mayAddOutput(pid int) bool {
	l.pay()
	status, there := proc.ReadStatus(pid)
	if !there || status.State != proc.Sleeping {
		return there
	}
	outputs, all := l.namedOutputs(pid)
	for _, name := range []string{output.StdoutFIFO, output.StderrFIFO} {
		if stream, err := proc.InodeOf(l.Folder.Path(name)); err == nil {
			outputs[stream] = name
		}
	}
	open, err := l.openForWriting(pid, outputs)
	_, there = proc.ReadStatus(pid)
	return there && (!all || l.fresh || open != "" || err != nil)
}

// namedOutputs returns the named outputs as a process sees them, and whether all are there.
func (l *leftoverLooker) namedOutputs(pid int) (names map[proc.Inode]string, all bool) {
	if l.outputs != nil {
		return maps.Clone(l.outputs), true
	}
	names, all = map[proc.Inode]string{}, true
	for _, name := range slices.Sorted(maps.Keys(l.record.Outputs)) {
		l.pay()
		if l.record.PackOutputs && container.IsArchive(name) {
			all = l.addArchived(names, pid, name) && all
			continue
		}
		file, err := proc.StatxAs(pid, output.AsSeen(l.record.Outputs[name], l.record.Checkpoint))
		if err != nil {
			all = false
			continue
		}
		l.addOutput(names, file, name)
	}
	if all {
		l.outputs = maps.Clone(names)
	}
	return names, all
}

// openForWriting returns the name of one of the files that a process can write to, if there is any.
func (l *leftoverLooker) openForWriting(pid int, files map[proc.Inode]string) (string, error) {
	if len(files) == 0 {
		return "", nil
	}
	for file, err := range proc.WritableFiles(pid, l.pay) {
		if err != nil || files[file] != "" {
			return files[file], err
		}
	}
	return "", nil
}

// sentence writes down what the leftovers are. It stops them first, so that none opens an output behind the look.
func (l *leftoverLooker) sentence() error {
	proc.SignalGroup(l.Group, unix.SIGSTOP, l.waiterPID())
	pids, err := l.leftoverPIDs()
	if err != nil {
		return err
	}
	l.outputs = nil // One may have been replaced before the stop.
	left := l.killedLeftovers()
	left.Version, left.Unfinished = rundir.Version, l.leftFor >= leftoverLimit && len(pids) > 0
	for _, pid := range pids {
		if left.More && (left.OpenOutput != "" || len(l.record.Outputs) == 0) {
			break
		}
		status, there := proc.ReadStatus(pid)
		if !there {
			continue
		}
		if left.More = len(left.Names) == mostListed; !left.More {
			left.Names = append(left.Names, status.Name)
		}
		if left.OpenOutput == "" {
			thread := proc.LiveThread(pid)
			outputs, _ := l.namedOutputs(thread) // One that is missing fails the task anyway.
			if left.OpenOutput, err = l.openForWriting(thread, outputs); err != nil {
				return err
			}
		}
	}
	return rundir.CreateJSON(l.Folder.Path(leftoversFile), left)
}

// killedLeftovers returns what the looks before their kills found.
func (t *task) killedLeftovers() (left leftovers) {
	for _, file := range []string{idlersFile, leftoversFile} { // The second has all that the first has.
		_ = rundir.ReadJSON(t.Folder.Path(file), &left, &left.Version) // Most commands leave nothing.
	}
	return left
}
