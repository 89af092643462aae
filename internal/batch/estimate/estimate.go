// Package estimate works out when a pool's jobs should end. It plays the scheduler's rules forward in steps of growing length,
// with each job's queued tasks as a fluid, and then adds the time in which its last tasks straggle. So it costs the same for a
// million tasks as for one. It knows nothing of work that is yet to be submitted.
package estimate

import (
	"cmp"
	"math"
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/placement"
)

// Times are in seconds from now.
const (
	firstStep  = 0.25
	stepShare  = 0.03 // Of the time so far.
	leastWork  = 0.001
	usualAfter = 60 // By when the room that there is now has given way to the usual.
	horizon    = 90 * 24 * 3600
)

// Job is what is left of a job.
type Job struct {
	Team       placement.Team
	Rank       placement.Rank
	After      []int // Places in the list of jobs, all before its own.
	Request    grant.Resources
	Fit        float64 // How many of its tasks the pool would hold now, were it empty.
	UsualFit   float64 // The same, on what it has lately lent.
	MaxRunning int     // Zero means no limit.
	Together   bool    // It starts nothing unless all fit.
	Cuts       []Cut   // In order.
	Longest    float64 // How long before a cut its tasks no longer start.
	Tasks
}

// Finish is when a job should end.
type Finish struct {
	In         time.Duration
	Never      bool // Not as things are.
	LowerBound bool // A run time that it depends on is not known.
}

type job struct {
	Job
	runTime
	work     float64 // Seconds of its queued tasks that have had no room yet.
	from     float64 // Since when it could have used room that it has not been offered. Infinite while it waits for others.
	widest   float64 // The most tasks that it has had room for.
	want     float64 // In this step, as seconds of the whole pool.
	fit      float64 // In this step.
	end      float64 // Infinite until it is known.
	unproven bool
}

type team struct {
	placement.Terms
	jobs []*job // Those that hold room or will want some, in the order of its line.
	// In this step, as seconds of the whole pool: what its running tasks hold, what the others could use, and what they get.
	held, want, given float64
}

// Finishes returns when each job should end. The jobs are in order of age, and terms is by team.
func Finishes(list []Job, terms []placement.Terms) []Finish {
	jobs, teams := prepare(list, terms)
	open := settle(jobs, slices.Clone(jobs))
	for now := 0.0; len(open) > 0 && now < horizon; {
		until := now + max(firstStep, stepShare*now)
		teams = slices.DeleteFunc(teams, func(t *team) bool { return len(t.jobs) == 0 })
		for _, t := range teams {
			t.ask(now, until)
		}
		share(teams, until-now)
		for _, t := range teams {
			t.spend(until)
		}
		open, now = settle(jobs, open), until
	}
	finishes := make([]Finish, len(jobs))
	for i, j := range jobs {
		finishes[i] = Finish{Never: true}
		if j.end < horizon {
			finishes[i] = Finish{In: time.Duration(j.end * float64(time.Second)), LowerBound: j.unproven}
		}
	}
	return finishes
}

func prepare(list []Job, terms []placement.Terms) ([]*job, []*team) {
	jobs, teams := make([]*job, len(list)), make([]*team, len(terms))
	for i := range teams {
		teams[i] = &team{Terms: terms[i]}
	}
	for i := range list {
		j := &job{Job: list[i], runTime: list[i].runTime(), from: math.Inf(1), end: math.Inf(1)}
		j.requeueDoomed()
		j.work, j.unproven = float64(j.Queued)*j.cost, !j.Finished.Settled(j.Running)
		if j.work == 0 && j.Queued > 0 && len(j.After) == 0 { // Nothing is known of it, but it must wait for its turn.
			j.work = leastWork
		}
		if !terms[j.Team].Quota.Admits(j.leastToStart()) {
			j.Fit, j.UsualFit = 0, 0
		}
		jobs[i], teams[j.Team].jobs = j, append(teams[j.Team].jobs, j)
	}
	for _, t := range teams {
		slices.SortStableFunc(t.jobs, func(a, b *job) int { return cmp.Compare(b.Rank, a.Rank) })
	}
	return jobs, teams
}

// settle gives their ends to the jobs whose tasks have all had room, starts those that waited for them, and returns the rest.
func settle(all, open []*job) []*job {
	return slices.DeleteFunc(open, func(j *job) bool {
		if math.IsInf(j.from, 1) {
			j.from = 0
			for _, i := range j.After {
				j.from, j.unproven = max(j.from, all[i].end), j.unproven || all[i].unproven
			}
		}
		if j.work > 0 || math.IsInf(j.from, 1) || j.Queued > 0 && j.Running == 0 && j.fitAt(0) == 0 {
			return false
		}
		j.end = max(j.lastRunning, j.from+j.straggling(j.Queued, j.widest))
		return true
	})
}

func (j *Job) leastToStart() grant.Resources {
	if j.Together {
		return j.Request.Scale(float64(j.Queued + j.Running))
	}
	return j.Request
}

// fitAt returns how many of the job's tasks the pool should hold at some time.
func (j *Job) fitAt(at float64) float64 {
	fit := j.Fit + (j.UsualFit-j.Fit)*min(1, at/usualAfter)
	if j.Together && fit < float64(j.Queued+j.Running) {
		return 0
	}
	return fit
}

// ask works out what the team holds in a step, and how much more it could use.
func (t *team) ask(now, until float64) {
	t.held, t.want = 0, 0
	quota := until - now // Seconds of the whole quota.
	for _, j := range t.jobs {
		held := j.heldIn(now, until)
		j.fit = j.fitAt(now) * j.leftAt(max(now, min(j.from, until)))
		t.held, quota = t.held+held/max(j.fit, float64(j.Running), 1), quota-held*t.quotaShare(j)
	}
	for _, j := range t.jobs {
		j.want = 0
		each := t.quotaShare(j)
		if j.from >= until || j.fit == 0 {
			continue
		}
		seconds := min(j.work, float64(j.Queued)*(until-j.from))
		if j.MaxRunning > 0 {
			seconds = min(seconds, max(0, float64(j.MaxRunning)*(until-j.from)-j.heldIn(now, until)))
		}
		if each > 0 {
			seconds = min(seconds, max(0, quota)/each)
		}
		j.want, quota = seconds/j.fit, quota-seconds*each
		t.want += j.want
	}
}

// heldIn returns the seconds that the tasks which run now take of a step.
func (j *job) heldIn(now, until float64) float64 {
	return float64(j.Running) * max(0, min(j.left, until)-now)
}

// quotaShare returns the part of the team's quota that one task takes, or zero if it has none.
func (t *team) quotaShare(j *job) float64 {
	if t.Quota == (grant.Total{}) {
		return 0
	}
	tasks := placement.WholeCopies(t.Quota.Limit(grant.Resources{CPU: math.MaxInt64, Memory: math.MaxInt64}), j.Request)
	return 1 / float64(max(1, tasks))
}

// share gives out the room that no running task holds. The lowest teams are raised to one level, which it finds by bisection.
func share(teams []*team, room float64) {
	var want, high float64
	for _, t := range teams {
		room, want, high, t.given = room-t.held, want+t.want, max(high, (t.held+t.want)/t.Weight), t.want
	}
	const halvings = 24
	for i, low := 0, 0.0; i < halvings && want > room; i++ {
		level, given := (low+high)/2, 0.0
		for _, t := range teams {
			t.given = min(t.want, max(0, level*t.Weight-t.held))
			given += t.given
		}
		if given > room {
			high = level
		} else {
			low = level
		}
	}
}

// spend gives the team's room to its jobs in order.
func (t *team) spend(until float64) {
	const rounding = 1e-6
	t.jobs = slices.DeleteFunc(t.jobs, func(j *job) bool {
		if j.from < until && j.work > 0 {
			got := min(j.want, t.given)
			seconds, step := got*j.fit, until-j.from
			t.given, j.work, j.widest = t.given-got, j.work-seconds, max(j.widest, seconds/step)
			if j.work < rounding {
				j.work, step = 0, min(step, seconds/max(j.widest, 1))
			}
			j.from += step
		}
		return j.work == 0 && j.left <= until
	})
}
