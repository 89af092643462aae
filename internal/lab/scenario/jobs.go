package scenario

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"sync"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// SplitIntoJobs makes each line whose tasks draw their pages into one line for each kind of pages. The mix stays the same,
// but a scheduler can now learn a task's pages from the others of its line, as it can in a real job.
func (b *Batch) SplitIntoJobs() {
	var jobs []Line
	for _, l := range b.Lines {
		if l.Huge != nil {
			jobs = append(jobs, l)
			continue
		}
		for _, kind := range pageKinds {
			job := l
			job.Share, job.Huge = l.Share*kind.share, new(kind.huge)
			jobs = append(jobs, job)
		}
	}
	b.Lines, b.InJobs = jobs, true
}

// Unused is the shares of its request that a task never uses.
type Unused struct{ CPU, Memory float64 }

const (
	leastUse                        = 0.01
	unusedCPUFlag, unusedMemoryFlag = "--unused-cpu=", "--unused-memory="
)

func (u Unused) of(request grant.Resources) grant.Resources {
	return grant.Resources{
		CPU:    request.CPU - grant.MilliCPU(u.CPU*float64(request.CPU)),
		Memory: request.Memory - grant.Bytes(u.Memory*float64(request.Memory)),
	}
}

func (l *Line) use() grant.Resources { return l.Unused.of(l.Request) }

func (u Unused) appendArgs(args []string) []string {
	if u == (Unused{}) {
		return args
	}
	return append(args, unusedCPUFlag+strconv.FormatFloat(u.CPU, 'g', -1, 64), unusedMemoryFlag+strconv.FormatFloat(u.Memory, 'g', -1, 64))
}

// Use returns the CPU that a task uses at full speed, and the memory that it grows to. Only a machine may ask.
func Use(spec *container.Spec) grant.Resources {
	unused := func(flag string) float64 {
		if text := argument(spec, flag); text != "" {
			if share, ok := parseNumber(text, 0, 1-leastUse); ok {
				return share
			}
		}
		return 0
	}
	return Unused{unused(unusedCPUFlag), unused(unusedMemoryFlag)}.of(spec.Request)
}

// leastJobBacklogs is the least that the jobs' backlogs add up to. Their lengths set the mix, so they must not be coarse.
const leastJobBacklogs = 200

// Waiting counts each job's tasks that wait for a node, killed ones included. It is safe for concurrent use.
type Waiting struct {
	mu      sync.Mutex
	backlog []int // By line, as is count.
	count   []int
	tasks   map[uint64]waiter // The unfinished, by number.
}

type waiter struct {
	line  int
	waits bool
}

func newWaiting(lines []Line, backlog int) *Waiting {
	w := &Waiting{count: make([]int, len(lines)), tasks: map[uint64]waiter{}}
	for i := range lines {
		w.backlog = append(w.backlog, int(math.Ceil(lines[i].Share*float64(max(backlog, leastJobBacklogs)))))
	}
	return w
}

// Add counts a task that was submitted.
func (w *Waiting) Add(t *Task) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.tasks[t.Number] = waiter{t.Line, true}
	w.count[t.Line]++
}

// Set says whether a task waits, or is on a node.
func (w *Waiting) Set(number uint64, waits bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	t, known := w.tasks[number]
	if !known || t.waits == waits {
		return
	}
	w.tasks[number] = waiter{t.line, waits}
	if waits {
		w.count[t.line]++
	} else {
		w.count[t.line]--
	}
}

// Remove forgets a task that has finished.
func (w *Waiting) Remove(number uint64) {
	w.Set(number, false)
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.tasks, number)
}

// lacking returns a line for each task that the backlogs lack, beside those that are about to be added. The jobs take turns by their shares.
func (w *Waiting) lacking(coming []Task) []int {
	type place struct {
		line int
		at   float64 // How far along its job's backlog.
	}
	w.mu.Lock()
	count := slices.Clone(w.count)
	w.mu.Unlock()
	for i := range coming {
		count[coming[i].Line]++
	}
	var places []place
	for line, length := range w.backlog {
		for n := count[line]; n < length; n++ {
			places = append(places, place{line, (float64(n) + 0.5) / float64(length)})
		}
	}
	slices.SortStableFunc(places, func(a, b place) int { return cmp.Compare(a.at, b.at) })
	lines := make([]int, len(places))
	for i, p := range places {
		lines[i] = p.line
	}
	return lines
}
