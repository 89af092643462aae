package scenario

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// Batch is the work that the batch scheduler is given.
type Batch struct {
	PerHour float64 // Poisson arrivals.
	Backlog bool    // In place of PerHour: the queue is kept at BacklogPerNode tasks for each node.
	Bursts  []Burst // In order of time.
	Lines   []Line
	// JobBacklogs gives each line a backlog of its own, so that tasks which can't start keep no others from arriving.
	JobBacklogs bool
	// InJobs says that the tasks of each line are alike in their pages. See [Batch.SplitIntoJobs].
	InJobs bool
	// ThreadsPerCore is a task's threads for each core of its request. Zero means that the simulated machine lets a
	// task use any idle core, and that a real task has one.
	ThreadsPerCore int
	// SweepCost is the core-seconds that the simulated machine charges for making a GiB of a task's memory huge.
	SweepCost float64
	// FaultCost is the core-seconds that a task takes to touch a new GiB, before which that can't be made huge. Zero means no wait.
	FaultCost float64
	// BornHuge lets a task that [HeedsAdvice] start in huge pages, where its spec allows.
	BornHuge bool
}

// defaultSweepCost is what a GiB cost the sweepers of real runs. It rises to 4.6 on a virtual machine whose host must first back each huge page.
const defaultSweepCost = 0.8

// defaultFaultCost is what small pages cost on a kernel. It holds where threads are counted.
const defaultFaultCost = 0.6

// BacklogPerNode is the length of a backlog's queue, for each node.
const BacklogPerNode = 2

// Burst is a number of tasks submitted at once.
type Burst struct {
	At         time.Duration
	Containers int
}

// Line is one kind of task: a line of the mix, or a distinct size in a file. A report calls it a job.
type Line struct {
	Share    float64 // Of the arrivals. The shares of a Batch add up to 1.
	Request  grant.Resources
	Notice   time.Duration
	Priority int32
	Huge     *float64 // The share of a task's memory that can be made huge. If nil, each task draws it.
	Unused   Unused
	// The run time at full speed is one of Times, or else log-normal and cut off at Max.
	Times  []time.Duration
	Median time.Duration
	Sigma  float64
	Max    time.Duration
}

func (b *Batch) inBursts() int {
	n := 0
	for _, burst := range b.Bursts {
		n += burst.Containers
	}
	return n
}

// GiBPerCore returns the mix's mean GiB a core-second: the memory that one busy core's worth of its tasks holds.
func (b *Batch) GiBPerCore() float64 {
	var gib, cores float64
	for i := range b.Lines {
		l := &b.Lines[i]
		weight := l.Share * l.meanSeconds()
		gib += weight * l.use().Memory.GiB()
		cores += weight * l.use().CPU.Cores()
	}
	return gib / cores
}

// BusyThreads returns the mix's mean number of threads for each core that it uses, or zero if threads are not counted.
func (b *Batch) BusyThreads() float64 {
	var threads, cores float64
	for i := range b.Lines {
		l := &b.Lines[i]
		weight, used := l.Share*l.meanSeconds(), l.use().CPU.Cores()
		threads += weight * math.Ceil(used*float64(b.ThreadsPerCore))
		cores += weight * used
	}
	return threads / cores
}

func (l *Line) meanSeconds() float64 {
	if len(l.Times) > 0 {
		var sum float64
		for _, t := range l.Times {
			sum += t.Seconds()
		}
		return sum / float64(len(l.Times))
	}
	median, most := l.Median.Seconds(), l.Max.Seconds()
	if l.Sigma == 0 {
		return min(median, most)
	}
	below := func(z float64) float64 { return math.Erfc(-z/math.Sqrt2) / 2 }
	z := math.Log(most/median) / l.Sigma
	return median*math.Exp(l.Sigma*l.Sigma/2)*below(z-l.Sigma) + most*below(-z)
}

func (l *Line) drawTime(r *rand.Rand) time.Duration {
	if len(l.Times) > 0 {
		return l.Times[r.IntN(len(l.Times))]
	}
	return time.Duration(min(float64(l.Median)*math.Exp(l.Sigma*r.NormFloat64()), float64(l.Max)))
}

// leastHuge is the share of their memory that Node.js and forked heaps reach.
const leastHuge = 0.12

// pageKinds is how the programs of a line that does not state its pages divide.
var pageKinds = [...]struct{ share, huge float64 }{{0.65, 0.97}, {0.2, 0.8}, {0.15, leastHuge}}

// hugeShare turns an even draw from 0 to 1 into the share of a task's memory that can be made huge.
func (l *Line) hugeShare(draw float64) float64 {
	if l.Huge != nil {
		return *l.Huge
	}
	for _, kind := range pageKinds {
		if draw -= kind.share; draw < 0 {
			return kind.huge
		}
	}
	return leastHuge
}

// Task is one piece of batch work. However often it is killed, it keeps its Number and its Spec.
type Task struct {
	Number  uint64 // From zero, in order of arrival.
	Arrived time.Duration
	Line    int
	RunTime time.Duration // At full speed.
	Spec    *container.Spec
}

// Source hands out a scenario's tasks. The nth task is the same in every run of a seed, whenever it is asked for.
type Source struct {
	scenario *Scenario
	random   *rand.Rand
	huge     *rand.Rand
	arrivals poisson
	bursts   []Burst
	backlog  int
	below    []float64        // The sum of the shares up to and including each line.
	specs    []container.Spec // What the tasks of each line have in common.
	made     uint64
	waiting  *Waiting // Nil unless each job has its own backlog.
}

// NewSource returns the tasks of s.
func NewSource(s *Scenario) *Source { return NewPartSource(s, 0, s.Size()) }

// NewPartSource returns the tasks of one part of a fleet, which has its own draws and a backlog for its own nodes.
// Arrivals and bursts are not divided.
func NewPartSource(s *Scenario, part, nodes int) *Source {
	src := &Source{scenario: s, random: s.random(streamTasks, part), huge: s.random(streamHuge, part), bursts: s.Batch.Bursts}
	src.arrivals.next = math.MaxInt64
	if s.Batch.PerHour > 0 {
		src.arrivals = newPoisson(s.random(streamArrivals, 0), float64(time.Hour)/s.Batch.PerHour)
	}
	if s.Batch.Backlog {
		src.backlog = BacklogPerNode * nodes
	}
	if s.Batch.JobBacklogs {
		src.waiting = newWaiting(s.Batch.Lines, src.backlog)
	}
	sum := 0.0
	for i, l := range s.Batch.Lines {
		sum += l.Share
		src.below = append(src.below, sum)
		src.specs = append(src.specs, lineSpec(i, &l))
	}
	return src
}

// Due returns the tasks that have arrived since the last call. queued is how many wait in the scheduler's queue,
// killed ones included; a shared backlog tops that up. Nothing arrives after the scenario's duration.
func (src *Source) Due(now time.Duration, queued int) []Task {
	var due []Task
	until := min(now, src.scenario.Duration-1)
	for ; src.arrivals.next <= until; src.arrivals.draw() {
		due = append(due, src.task(src.arrivals.next))
	}
	for ; len(src.bursts) > 0 && src.bursts[0].At <= until; src.bursts = src.bursts[1:] {
		for range src.bursts[0].Containers {
			due = append(due, src.task(src.bursts[0].At))
		}
	}
	for now == until && src.waiting == nil && queued+len(due) < src.backlog {
		due = append(due, src.task(now))
	}
	if now == until && src.waiting != nil {
		for _, line := range src.waiting.lacking(due) {
			due = append(due, src.taskOf(line, now))
		}
	}
	return due
}

// Waiting returns the count that the caller must keep up if each job has its own backlog, and otherwise nil.
func (src *Source) Waiting() *Waiting { return src.waiting }

// Next returns when Due next has a task that is not a backlog's. It is past the duration if there is none.
func (src *Source) Next() time.Duration {
	if len(src.bursts) > 0 {
		return min(src.arrivals.next, src.bursts[0].At)
	}
	return src.arrivals.next
}

func (src *Source) task(at time.Duration) Task {
	line, _ := slices.BinarySearch(src.below, src.random.Float64())
	return src.taskOf(min(line, len(src.below)-1), at) // The sum of the shares may round to just under 1.
}

func (src *Source) taskOf(line int, at time.Duration) Task {
	runTime := max(time.Millisecond, src.scenario.Batch.Lines[line].drawTime(src.random))
	spec := src.specs[line]
	huge := src.scenario.Batch.Lines[line].hugeShare(src.huge.Float64())
	spec.Args = []string{runFlag + strconv.FormatInt(runTime.Milliseconds(), 10), hugeFlag + strconv.FormatFloat(huge, 'g', -1, 64)}
	spec.Args = src.scenario.Batch.Lines[line].Unused.appendArgs(spec.Args)
	t := Task{Number: src.made, Arrived: at, Line: line, RunTime: runTime, Spec: &spec}
	src.made++
	return t
}

const runFlag, hugeFlag = "--run-ms=", "--huge="

// RunTime returns how long a task of a Source runs at full speed. Only a machine may ask: a scheduler never knows.
func RunTime(spec *container.Spec) (time.Duration, bool) {
	if spec.PodUID != "" { // Only its kubelet knows.
		return maxDuration, true
	}
	ms, err := strconv.ParseInt(argument(spec, runFlag), 10, 64)
	return time.Duration(ms) * time.Millisecond, err == nil && ms > 0 && ms <= maxDuration.Milliseconds()
}

// HugeShare returns the share of a task's memory that can be made huge. Only a machine may ask: an agent never knows.
// A spec that does not say is among the costliest programs.
func HugeShare(spec *container.Spec) float64 {
	if share, ok := parseNumber(argument(spec, hugeFlag), 0, 1); ok {
		return share
	}
	return leastHuge
}

// MostBornHuge is the share of a heap that starts in huge pages when it is asked to. Real ones reached 0.84 to 0.99.
const MostBornHuge = 0.93

// HeedsAdvice reports whether a task's heap starts in huge pages if its node asks for that. The programs that can turn almost
// wholly huge are those that do, such as a JVM, CPython and sort. A Go program reaches 80%, and does not.
func HeedsAdvice(spec *container.Spec) bool { return HugeShare(spec) >= 0.9 }

func argument(spec *container.Spec, flag string) string {
	args := spec.Args
	if len(args) == 0 {
		args = spec.Command
	}
	for _, arg := range args {
		if text, ok := strings.CutPrefix(arg, flag); ok {
			return text
		}
	}
	return ""
}

// lineSpec is about 1 KiB, like the spec of a real job, so that the wire and the scheduler's disk carry a fair load.
func lineSpec(line int, l *Line) container.Spec {
	kind := "line-" + strconv.Itoa(line)
	return container.Spec{
		Image: "registry.example/analytics/" + kind + "@sha256:" + filler(line, 0, 64),
		Command: []string{
			"/usr/local/bin/worker", "--config=/etc/worker/" + kind + ".yaml", "--log-format=json",
			"--input=s3://warehouse.example/events/v3/" + kind, "--output=s3://warehouse.example/derived/v3/" + kind,
		},
		Env: map[string]string{
			"ACCESS_TOKEN":    filler(line, 1, 384),
			"DATABASE_URL":    "postgres://worker@reports.db.example:5432/reports?sslmode=verify-full",
			"OTEL_ENDPOINT":   "https://telemetry.example:4317",
			"OTEL_ATTRIBUTES": "service.name=worker,service.namespace=analytics,deployment.environment=production",
			"TZ":              "UTC",
		},
		Dir:      "/work",
		Request:  l.Request,
		Notice:   l.Notice,
		Priority: l.Priority,
		Labels:   map[string]string{container.KindLabel: kind, "team": "analytics", "pipeline": "nightly-reports"},
	}
}

// filler returns n hex digits that don't compress.
func filler(line int, field uint64, n int) string {
	r := rand.NewPCG(uint64(line), field)
	var b strings.Builder
	for b.Len() < n {
		fmt.Fprintf(&b, "%016x", r.Uint64())
	}
	return b.String()[:n]
}
