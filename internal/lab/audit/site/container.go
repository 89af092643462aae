//go:build linux

package site

import (
	"context"
	"errors"
	"os"
	"regexp"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/lab/audit/record"
)

const (
	// beat is how often a container or a service writes a line.
	beat = 100 * time.Millisecond
	// overhead is the part of a container's request that is left for its runtime.
	overhead = 24 << 20
	// livesLog is shared by the containers of a machine.
	livesLog = "containers"
)

// A container learns its node and its id from the agent, because one spec may be aimed at several nodes, or be run
// again under a new id. An agent of 0.1, from which the audit can upgrade, shows them only in the cgroup's path.
var nodeInCgroup = regexp.MustCompile(groupPrefix + `[0-9a-f]+\.([^/\n]+)/[^/\n]+/c-([^/\n]+)`)

// ProgramInImage is where an image has the audit's program.
const ProgramInImage = "/audit"

// RelayLives takes the lines of this machine's containers that run from an image, until the context ends.
func RelayLives(ctx context.Context, records string) error {
	return record.Relay(ctx, records, livesLog)
}

// RunContainer is the life of a batch container: it takes its memory, and writes that it is alive until its time is up.
// It sets the code that a job's task is to exit with.
func RunContainer(records string, task *record.Task, argument string) error {
	node, id, err := whereabouts()
	if err != nil {
		return err
	}
	open := record.Open
	if task.Image != "" {
		open = record.Dial
	}
	log, err := open(records, livesLog)
	if err != nil {
		return err
	}
	if task.Notice > 0 {
		if err := surviveNotice(); err != nil {
			return err
		}
	}
	life := record.Life{ID: task.ID, Node: node, Rival: task.Rival, Started: true}
	if id != task.ID {
		life.ID, life.Key = id, task.ID
	}
	if task.InJob {
		if err := beginTask(&life, argument); err != nil {
			return err
		}
	}
	log.Add(record.Event{Life: &life})
	log.Sync()
	life.Started, life.Input = false, ""

	size := task.Request.Memory - overhead
	if task.Greedy {
		size = 2 * task.Request.Memory
	}
	memory, err := newBallast(size)
	if err != nil {
		return err
	}
	for end := log.Now() + task.Runs; log.Now() < end; {
		next := time.Now().Add(beat)
		memory.fill(next)
		for task.Spins && time.Now().Before(next) {
			continue
		}
		time.Sleep(time.Until(next))
		life.CPU, life.Warned, life.Overfull = cpuUsed(), task.Notice > 0 && hadNotice(), int64(memory.held) > task.Request.Memory
		log.Add(record.Event{Life: &life})
	}
	memory.release()
	if task.InJob {
		if task.Code, err = finishTask(id, *task); err != nil {
			return err
		}
	}
	life.Exit = &task.Code
	log.Add(record.Event{Life: &life})
	log.Sync()
	return nil
}

func whereabouts() (node, id string, err error) {
	groups, err := os.ReadFile("/proc/self/cgroup")
	if err != nil {
		return "", "", err
	}
	if match := nodeInCgroup.FindSubmatch(groups); match != nil {
		return string(match[1]), string(match[2]), nil
	}
	if node, id = os.Getenv("SUBLET_NODE_NAME"), os.Getenv("SUBLET_CONTAINER"); node == "" || id == "" {
		return "", "", errors.New("this container is on no node")
	}
	return node, id, nil
}

func cpuUsed() time.Duration { return readClock(unix.CLOCK_PROCESS_CPUTIME_ID) }

func readClock(id int32) time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(id, &t) // It fails only for an unknown clock.
	return time.Duration(t.Nano())
}

// ballast is memory that is taken page by page.
type ballast struct {
	pages []byte
	held  int
}

func newBallast(size int64) (*ballast, error) {
	pages, err := unix.Mmap(-1, 0, int(max(size, 1)), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	return &ballast{pages: pages}, err
}

// newHugeBallast returns one that fills as fast as the kernel allows. Without huge pages it is only slower.
func newHugeBallast(size int64) (*ballast, error) {
	b, err := newBallast(size)
	_ = unix.Madvise(b.pages, unix.MADV_HUGEPAGE)
	return b, err
}

// fill touches pages until all are held, or until the deadline.
func (b *ballast) fill(deadline time.Time) {
	for b.held < len(b.pages) && time.Now().Before(deadline) {
		for end := min(b.held+256<<10, len(b.pages)); b.held < end; b.held = min(b.held+os.Getpagesize(), end) {
			b.pages[b.held] = 1
		}
	}
}

func (b *ballast) release() {
	_ = unix.Madvise(b.pages, unix.MADV_DONTNEED) // It can't fail on a whole private mapping.
	b.held = 0
}
