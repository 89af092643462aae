package queue

import (
	"cmp"
	"slices"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/estimate"
	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// spareShare is the part of the time to its estimate that a job must have in hand even in a steady pool.
	spareShare = 0.1
	// nodeLooks bounds the looks at nodes for one Outstanding, and so its time under the lock. Each size of task gets at least leastSample.
	nodeLooks, leastSample = 1 << 14, 16
	// maxNames bounds the names of jobs whose run times are remembered. At the bound, learning starts afresh.
	maxNames = 1 << 14
	// singlesMemory is about how many of a team's single tasks their run time rests on.
	singlesMemory = 1024
)

// workload follows the tasks of a listed job, or all of a team's single tasks.
type workload struct {
	shape               placement.Shape // Of the newest.
	deadline            Seconds         // Of the same.
	selector            grant.Labels    // As in tries.
	unfinished, running int
	// Both are of the running tasks' starts. The sum may wrap around, which its difference from a multiple of the time undoes.
	startedSum, lastStarted Time
	singles                 pb.RunTimes // A listed job's are in its row.
}

// jobName names the jobs whose tasks should take equally long, such as each night's run of one step.
type jobName struct {
	team placement.Team
	name string
}

type workloads struct {
	singles  []*workload // By team.
	pastRuns map[jobName]estimate.Runs
	lessons  uint64 // How often that has changed.
}

// count is setPhase's part.
func (w *workload) count(t *task, from, to phase) {
	w.unfinished += oneIf(from == gone) - oneIf(to == gone)
	if from == running {
		w.running, w.startedSum = w.running-1, w.startedSum-t.countedStart
	}
	if to == running {
		t.countedStart = t.Started
		w.running, w.startedSum, w.lastStarted = w.running+1, w.startedSum+t.Started, max(w.lastStarted, t.Started)
	}
}

// learnRunTime takes the end of a container. Where this Core saw the start, the time includes what it took to hear of the end,
// since the room was not used again until then.
func (c *Core) learnRunTime(now mono.Time, t *task, r *container.Record) {
	ran, times := r.End.Usage.Elapsed(), &t.job.load.singles
	if t.Container == r.ID && t.startedAt != 0 {
		ran = now.Sub(t.askedAt)
	} else if ran == 0 && t.Last == r.ID && t.Started != 0 {
		ran = c.wall(now).sub(t.Started)
	}
	if row := t.job.row; row != nil {
		if row.GetRunTimes() == nil {
			row.RunTimes = new(pb.RunTimes)
		}
		times, t.job.learned = row.GetRunTimes(), learned{}
		c.noteJob(t.job)
	} else if times.GetCount() == 2*singlesMemory {
		times.Count, times.SumSeconds, times.SumSquares, times.LostSeconds = singlesMemory, times.GetSumSeconds()/2, times.GetSumSquares()/2, times.GetLostSeconds()/2
	}
	switch seconds := ran.Seconds(); {
	case seconds <= 0:
	case outcome(r.End) == Succeeded:
		times.Count++
		times.SumSeconds += seconds
		times.SumSquares += seconds * seconds
	default:
		times.LostSeconds += seconds
	}
}

func runsOf(m *pb.RunTimes) estimate.Runs {
	return estimate.Runs{Count: int(m.GetCount()), Sum: m.GetSumSeconds(), Squares: m.GetSumSquares(), Lost: m.GetLostSeconds()}
}

// rememberRuns is for a job that has ended.
func (c *Core) rememberRuns(j *job) {
	name := jobName{j.team, j.row.GetJob().GetName()}
	if name.name == "" || j.row.GetRunTimes().GetCount() == 0 {
		return
	}
	if c.pastRuns == nil || len(c.pastRuns) == maxNames {
		c.pastRuns = map[jobName]estimate.Runs{}
	}
	runs := runsOf(j.row.GetRunTimes())
	runs.Whole = true
	c.pastRuns[name] = runs
	c.lessons++
}

// Outstanding is the unfinished work at one moment. It shares nothing with the Core, so its estimates need no lock.
type Outstanding struct {
	at    Time
	jobs  []outstanding
	terms []placement.Terms
	caps  outlookOfCaps
}

type outstanding struct {
	estimate.Job
	id       TaskID // Zero for a team's single tasks.
	after    []uint64
	selector grant.Labels
	due      placement.Due
	lasting  [2]float64 // As in room.
	watcher  string     // Its team, if it has a finish_by of its own.
}

// Outstanding takes time for each open job, but not for each task or node.
func (c *Core) Outstanding(now mono.Time) *Outstanding {
	o := &Outstanding{at: c.wall(now), terms: make([]placement.Terms, len(c.numbers)), jobs: make([]outstanding, 0, len(c.open))}
	for name, team := range c.numbers {
		o.terms[team] = c.byName.Terms(name)
		if w := c.singles[team]; w.unfinished > 0 {
			o.jobs = append(o.jobs, outstanding{Job: w.left(o.at, 0, runsOf(&w.singles))})
		}
	}
	for _, j := range c.open {
		m, runs := j.row.GetJob(), runsOf(j.row.GetRunTimes())
		if past, known := c.pastRuns[jobName{j.team, m.GetName()}]; known && !runs.Settled(j.load.running) {
			runs = past
		}
		left := outstanding{Job: j.load.left(o.at, j.due, runs), id: j.ID, after: slices.Clone(m.GetAfter()), selector: j.load.selector, due: j.due}
		left.MaxRunning, left.Together = int(m.GetMaxRunning()), m.GetTogether()
		if longest := c.heeded(j, j.load.deadline, 0); slices.ContainsFunc(c.announced, func(w grant.Window) bool { return waitsFor(&w, longest) }) {
			left.Longest = (longest + startMargin).Seconds()
		}
		if m.GetFinishBy() != nil {
			left.watcher = j.teamName()
		}
		o.jobs = append(o.jobs, left)
	}
	if c.inTouch(now) {
		c.fitToPool(o.jobs)
		o.caps = c.outlookOfCaps()
	}
	return o
}

func (w *workload) left(now Time, due placement.Due, runs estimate.Runs) estimate.Job {
	tasks := estimate.Tasks{Queued: w.unfinished - w.running, Running: w.running, Finished: runs}
	if w.running > 0 {
		tasks.MeanAge = max(0, ((now*Time(w.running) - w.startedSum) / Time(w.running)).sub(0))
		tasks.LeastAge = max(0, now.sub(w.lastStarted))
	}
	return estimate.Job{Team: w.shape.Team, Rank: placement.RankOf(w.shape.Priority, due), Request: w.shape.Request, Tasks: tasks}
}

// room is what the pool has for tasks of one size.
type room struct {
	now, usual float64 // How many it holds when it is empty.
	// lasting is the part of that which its outlook expects to stay for ten minutes, and for an hour. An outlook leaves out
	// overcommit, so each is taken beside the outlook for a minute.
	lasting [2]float64
}

// fitToPool gives each job its room, going by a sample of the nodes.
func (c *Core) fitToPool(jobs []outstanding) {
	type want struct {
		request  grant.Resources
		selector grant.Labels
	}
	rooms := map[want]room{}
	for i := range jobs {
		rooms[want{jobs[i].Request, jobs[i].selector}] = room{}
	}
	for w := range rooms {
		rooms[w] = c.roomFor(w.request, w.selector, max(leastSample, nodeLooks/len(rooms)))
	}
	for i := range jobs {
		room := rooms[want{jobs[i].Request, jobs[i].selector}]
		jobs[i].Fit, jobs[i].UsualFit, jobs[i].lasting = room.now, room.usual, room.lasting
	}
}

func (c *Core) roomFor(request grant.Resources, selector grant.Labels, sample int) room {
	nodes := c.session.Nodes()
	sample = min(sample, len(nodes))
	var tasks int64
	var minute, tenMinutes, hour grant.Resources
	for i := range sample {
		if g := &nodes[i*len(nodes)/sample].Grant; g.Labels.Include(selector) {
			tasks += placement.WholeCopies(g.Target.Max(g.Allocated), request) // One that is overcommitted closes while it is full.
			minute, tenMinutes, hour = minute.Add(g.Outlook.Minute), tenMinutes.Add(g.Outlook.TenMinutes), hour.Add(g.Outlook.Hour)
		}
	}
	lasting := func(later grant.Resources) float64 {
		return min(1, float64(placement.WholeCopies(later, request)+1)/float64(placement.WholeCopies(minute, request)+1))
	}
	now := float64(tasks) * float64(len(nodes)) / float64(max(1, sample))
	return room{now, now * c.placer.Usually(request), [2]float64{lasting(tenMinutes), lasting(hour)}}
}

// spare returns the time that a job which should end so soon must have in hand, not to be at risk. That includes what it
// would lose if the pool fell to its outlook, which is about the least of each span (journal/designs/deadlines-and-estimates.md).
func (j *outstanding) spare(in time.Duration) time.Duration {
	lasting := j.lasting[oneIf(in > 10*time.Minute)]
	var lost float64
	if in > time.Minute && lasting > 0 {
		lost = min(float64(in)/lasting, float64(time.Hour)) * (1 - lasting)
	}
	return time.Duration(spareShare*float64(in) + lost)
}

// Estimates says when the open jobs should end.
type Estimates struct {
	ByJob map[TaskID]*pb.Estimate
	// AtRisk counts, for each team that has any job with a finish_by, those that are at risk.
	AtRisk map[string]int
}

// Estimate works them out.
func (o *Outstanding) Estimate() Estimates {
	slices.SortFunc(o.jobs, func(a, b outstanding) int { return cmp.Or(cmp.Compare(a.id, b.id), cmp.Compare(a.Team, b.Team)) })
	jobs, places := make([]estimate.Job, len(o.jobs)), make(map[TaskID]int, len(o.jobs))
	for i := range o.jobs {
		jobs[i], places[o.jobs[i].id] = o.jobs[i].Job, i
		jobs[i].Cuts = o.caps.cutsFor(o.at, jobs[i].Request)
		for _, id := range o.jobs[i].after {
			if place, open := places[TaskID(id)]; open {
				jobs[i].After = append(jobs[i].After, place)
			}
		}
	}
	all := Estimates{ByJob: make(map[TaskID]*pb.Estimate, len(jobs)), AtRisk: map[string]int{}}
	for i, finish := range estimate.Finishes(jobs, o.terms) {
		j, m := &o.jobs[i], new(pb.Estimate)
		o.caps.show(&jobs[i], &finish, m)
		if m.LowerBound = finish.LowerBound; !finish.Never {
			m.Finish = timeTo(o.at.add(finish.In))
		}
		if due := time.Unix(int64(j.due), 0); j.due != 0 {
			withSpare := o.at.add(finish.In + j.spare(finish.In))
			m.Due, m.AtRisk = timestamppb.New(due), finish.Never || withSpare > Time(due.UnixMicro())
		}
		if j.watcher != "" {
			all.AtRisk[j.watcher] += oneIf(m.GetAtRisk())
		}
		all.ByJob[j.id] = m
	}
	return all
}
