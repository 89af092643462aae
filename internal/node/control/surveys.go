//go:build linux

package control

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	// slightKernel is an amount of the kernel's memory that takes about 10 ms to free, even if all of it is full page tables.
	slightKernel = grant.MiB / 2
	// A container is surveyed when the kernel's memory for it has moved by that much. Page tables also fill without growing,
	// so one that runs is surveyed every surveyEvery anyway.
	surveyEvery = time.Second
	// surveyShare keeps the surveys of all containers to one part in so many of a core, and likewise the counts.
	surveyShare = 20
	// A container may run ahead of its surveys by mostUnpriced of the kernel's memory, which forks take about 0.1 s to make or to
	// free, and by one part in swellParts of what they have priced.
	mostUnpriced, swellParts = 16 * grant.MiB, 8
)

// surveys is what is known of a container's processes. The container's lock guards it.
type surveys struct {
	last     host.Overhead
	runsUpTo grant.Bytes // See [Container.outrunsSurveysLocked].

	surveying pace
	surveyed  reading
	cpu       time.Duration // The container's, as that survey began.
	at        mono.Time

	// Counts are taken apart, since one can wait for long.
	counting  pace
	found     count
	countedAt reading // The survey that it followed.
}

// reading is a survey, with the container's memory at the time.
type reading struct {
	survey
	usage          cgroup.Usage
	kernel, costly grant.Bytes // As it began.
	lasting        grant.Bytes // The part of kernel that was still there as it ended.
}

// rest returns the kernel's memory that only a count could explain.
func (r *reading) rest() grant.Bytes { return r.unexplained(r.lasting) }

// pace has surveys, or counts, go one at a time with rests between them.
type pace struct {
	running   bool
	began     mono.Time
	restUntil mono.Time
	most      grant.Bytes // The most of the kernel's memory that any began with.
}

// begin reports whether the next may begin. A container can't swell for long, so one that does need not wait for the rest.
func (p *pace) begin(now mono.Time, kernel grant.Bytes) bool {
	if p.running || now < p.restUntil && kernel <= p.most+p.most/swellParts {
		return false
	}
	p.running, p.began, p.most = true, now, max(p.most, kernel)
	return true
}

func (c *Container) kernelLocked() grant.Bytes {
	u := &c.usage
	if c.Group.V2 {
		return max(0, u.Charged-u.Anonymous-u.Clean-u.Dirty-u.Sockets)
	}
	return u.Kernel
}

// costlyLocked returns the kernel's memory that a kill may have to free. Only v2 tells that from names.
func (c *Container) costlyLocked() grant.Bytes {
	if c.Group.V2 {
		return c.usage.Unreclaimable
	}
	return c.usage.Kernel
}

// outrunsSurveysLocked reports whether the container may cost much more to kill than they have found.
func (c *Container) outrunsSurveysLocked() bool {
	return c.costlyLocked() > c.surveys.runsUpTo+mostUnpriced
}

// awaitsSurveyLocked reports whether the container is held for that now. A long count may be waiting for a lock that the container
// has, so it runs for the last step of each second of one.
func (c *Container) awaitsSurveyLocked(now mono.Time) bool {
	p := &c.surveys.counting
	return c.outrunsSurveysLocked() && (!p.running || now.Sub(p.began)%time.Second < time.Second-host.Step)
}

func (c *Container) wantsSurveyLocked(now mono.Time) bool {
	s, kernel := &c.surveys, c.kernelLocked()
	stale := now.Sub(s.at) >= surveyEvery && c.state.CPU != s.cpu && kernel > 2*slightKernel
	moved := apart(kernel, max(s.surveyed.kernel, slightKernel)) > slightKernel
	return c.begun && c.state.Phase < host.Dying && (stale || moved || c.outrunsSurveysLocked())
}

// surveyAll starts the surveys that are due. It never waits for one.
func (t *Table) surveyAll(now mono.Time) {
	share := 0
	for _, c := range t.containers {
		c.mu.Lock()
		if c.wantsSurveyLocked(now) {
			share += surveyShare
		}
		c.mu.Unlock()
	}
	for _, c := range t.containers {
		c.mu.Lock()
		s := &c.surveys
		if c.state.Phase == host.Dying && s.surveyed.kernel > 0 { // Its processes have left its group.
			c.state.Overhead = s.last.Scale(min(1, float64(c.kernelLocked())/float64(s.surveyed.kernel)))
		}
		if c.wantsSurveyLocked(now) && s.surveying.begin(now, c.kernelLocked()) {
			go c.survey(now, share)
		}
		c.mu.Unlock()
	}
}

// survey sets the container's overhead. The next rests for share times as long as this one takes.
func (c *Container) survey(now mono.Time, share int) {
	c.mu.Lock()
	c.readMemoryLocked(-1)
	r, cpu := reading{usage: c.usage, kernel: c.kernelLocked(), costly: c.costlyLocked()}, c.state.CPU
	c.mu.Unlock()
	pids, _ := c.Group.Processes() // A group that is gone has none.
	r.survey = takeSurvey(pids)

	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.surveys
	s.surveying.running, s.surveying.restUntil = false, now.Add(max(host.Step/2, time.Duration(share)*r.took()))
	if c.state.Phase >= host.Dying {
		return
	}
	if c.readMemoryLocked(-1); c.usage.Anonymous > r.usage.Anonymous { // Or what it has taken meanwhile would seem to be mapped twice.
		r.usage = c.usage
	}
	r.lasting = min(r.kernel, c.kernelLocked())
	s.surveyed, s.cpu, s.at = r, cpu, now
	c.priceLocked()

	switch {
	case apart(r.rest(), s.countedAt.rest()) <= slightKernel:
	case s.counting.begin(now, r.kernel):
		go c.count(pids, &r, share)
	default:
		s.cpu = 0 // So it is surveyed again, even if it sleeps from now on.
	}
}

func (c *Container) count(pids []int, after *reading, share int) {
	found := takeCount(pids, func() bool { return c.State().Phase >= host.Dying })
	c.mu.Lock()
	defer c.mu.Unlock()
	s := &c.surveys
	s.counting.running, s.counting.restUntil = false, mono.Now().Add(time.Duration(share)*found.took())
	if c.state.Phase < host.Dying {
		s.found, s.countedAt = found, *after
		c.priceLocked()
	}
}

// priceLocked goes by the last survey and the last count.
func (c *Container) priceLocked() {
	s := &c.surveys
	r := &s.surveyed
	s.last = r.overhead(&r.usage, r.lasting-c.state.Inodes, s.found)
	c.state.Overhead = s.last
	uncounted := max(0, min(r.rest()-s.countedAt.rest(), r.costly-s.countedAt.costly))
	priced := min(r.costly, r.lasting-r.rest()+s.last.Objects)
	s.runsUpTo = r.costly - uncounted + priced/swellParts
}
