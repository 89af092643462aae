package agent

import (
	"cmp"
	"fmt"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/envelope"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

const (
	// fadeNotice is the notice that a container gets once its lease is past its hold, or older than noticeFrom. Before that a
	// renewal is likely, and a notice can't be taken back.
	fadeNotice, noticeFrom = 2 * time.Second, 18 * time.Second
	// emptyingTakes is the end of a hold in which a node that is costly to empty kills in batches.
	emptyingTakes = 9 * time.Second
	// leaseNear is when the end of one container's lease comes in sight, as that of a node's shortest hold does. Each renewal may put it off.
	leaseNear = 6 * time.Second
	// localNotice is the most notice that a container gets when the node itself stops lending.
	localNotice = 10 * time.Second
	// unsqueezedFor is how long allocations may be squeezed in a pool that has squeezing off.
	unsqueezedFor = time.Second
)

// dueDetails explains the reasons of a [link.Due].
var dueDetails = map[container.Reason]string{
	container.LeaseExpired: "its pool's lease had not been renewed",
	container.Drained:      "its pool was stopped",
}

// doom is the fate of a container that has been given notice.
type doom struct {
	at  mono.Time
	why container.End
}

// doomOf reports whether a container has been given notice, by this agent or an earlier one.
func (c *Core) doomOf(k *host.Container) (d doom, warned bool) {
	if d, ours := c.doomed[k.ID]; ours || k.Phase != host.Warned {
		return d, ours
	}
	return doom{k.Since.Add(k.Notice), cmp.Or(k.End, container.End{Reason: container.Stopped})}, true
}

// evict carries out the policy's evictions, then those that the protocol asks for.
func (c *Core) evict(now mono.Time, containers []host.Container) {
	for _, e := range c.decision.Evict {
		if victim := c.find(e.ID); victim != nil {
			c.retire(now, victim, e.Why, e.Within)
		}
	}
	for i := range containers {
		if k := &containers[i]; k.Phase == host.Warned || k.Phase == host.Live && k.Deadline > 0 {
			c.checkDue(now, k)
		}
	}
	if c.allocated.CPU <= c.unsqueezed() || c.leaving {
		c.fittedAt = now
	}
	if c.blind == nil && c.unheld == nil {
		c.workedAt = now
	}
	if !c.allocated.IsZero() {
		lead := c.killLead()
		c.evictForLease(now, lead)
		c.evictForOperator(now, lead)
		c.evictForPools(now, lead)
		c.evictForIgnorance(now)
	}
}

// killLead is how long before a deadline the kills must begin. It leaves the keeper time to take over, should the agent stop just then.
func (c *Core) killLead() time.Duration {
	return min(c.decision.ClearTime+envelope.Patience, c.longestLead())
}

// longestLead bounds killLead, since the first victims make time for the rest.
func (c *Core) longestLead() time.Duration { return min(c.lease.Hold/2, emptyingTakes*5/6) }

func (c *Core) idle() grant.MilliCPU {
	return max(0, c.sample.Capacity.CPU-c.decision.Usage.Services.CPU)
}

// checkDue acts on the end of a container's notice, and on its deadline.
func (c *Core) checkDue(now mono.Time, k *host.Container) {
	if k.Phase == host.Warned {
		if d, _ := c.doomOf(k); now >= d.at {
			c.retire(now, k, d.why, 0)
		}
	} else if now.Sub(k.Started) >= k.Deadline {
		c.retire(now, k, container.End{Reason: container.PastDeadline, Detail: "it ran for longer than its deadline"}, k.Notice)
	}
}

// evictForLease keeps allocations ahead of the fade, by the time that a kill takes.
func (c *Core) evictForLease(now mono.Time, lead time.Duration) {
	age := now.Sub(c.leaseStart)
	if age+lead+fadeNotice <= c.lease.Hold {
		return
	}
	why := container.End{Reason: container.LeaseExpired, Detail: fmt.Sprintf("the node's grant had not been renewed for %.0f s", age.Seconds())}
	amount := c.amount
	if c.holding(now) {
		// Whatever lies above the target is there only for work, and would follow every end down until the fade begins.
		amount = amount.Min(c.terms.Target)
	} else { // Little is lost by being early now, so allow for a surge in which the victims can't be hurried.
		lead = max(lead, min(c.decision.SlowestClearTime, c.longestLead()))
	}
	if age+lead > c.lease.Hold {
		c.shed(now, c.lease.Fade(amount, age+lead), why, 0)
	}
	if age > min(c.lease.Hold, noticeFrom) {
		c.shed(now, c.lease.Fade(amount, age+lead+fadeNotice), why, fadeNotice)
	}
}

// evictForOperator meets a cap's or a drain's deadline as late as notice allows, so that work can finish by itself.
func (c *Core) evictForOperator(now mono.Time, lead time.Duration) {
	if c.fitBy != 0 && !c.allocated.Fits(c.terms.FitTo) {
		c.fit(now, c.fitBy.Sub(now)-lead)
	}
	if c.sample.SwitchedOff {
		c.switchOff(now, localNotice-lead)
	}
	if c.terms.NoSqueeze && now.Sub(c.fittedAt) >= unsqueezedFor {
		keep := grant.Resources{CPU: c.unsqueezed(), Memory: c.allocated.Memory}
		c.shed(now, keep, container.End{Reason: container.ReclaimedCPU, Detail: "the pool does not squeeze, and the services left " + keep.CPU.String() + " cores"}, 0)
	}
}

// fit retires each victim only when its own notice just fits the time that is left.
func (c *Core) fit(now mono.Time, left time.Duration) {
	if left > c.longestNotice() {
		return
	}
	why := container.End{Reason: container.Drained, Detail: "fleet policy allows " + c.terms.FitTo.String()}
	containers := c.host.Containers()
	for i := range containers { // The lead varies, and one that has had its notice must not be replaced by another victim.
		if k := &containers[i]; k.Phase == host.Warned && cmp.Or(c.doomed[k.ID].why, k.End) == why {
			c.retire(now, k, why, left)
		}
	}
	for _, i := range c.victims(now, containers, c.terms.FitTo, left) {
		if k := &containers[i]; left <= k.Notice {
			c.retire(now, k, why, left)
		}
	}
}

// switchOff counts a container's time from its warning, which outlasts a restart of the agent.
func (c *Core) switchOff(now mono.Time, within time.Duration) {
	containers := c.host.Containers()
	for i := range containers {
		k, left := &containers[i], within
		if k.Phase == host.Warned {
			left -= now.Sub(k.Since)
		}
		c.retire(now, k, container.End{Reason: container.Drained, Detail: "lending is switched off on the node"}, left)
	}
}

// evictForPools meets the deadlines of single containers. One whose scheduler may yet come back is warned as late as in a fade.
func (c *Core) evictForPools(now mono.Time, lead time.Duration) {
	if len(c.due) == 0 {
		return
	}
	containers := c.host.Containers()
	for i := range containers {
		k := &containers[i]
		d, due := c.due[k.ID]
		notice := k.Notice
		if d.why.Reason == container.LeaseExpired {
			notice = min(notice, fadeNotice)
		}
		if left := d.at.Sub(now) - lead; due && left <= notice {
			c.retire(now, k, d.why, left)
		}
	}
}

// unsqueezed is the CPU that containers can hold without being slowed.
func (c *Core) unsqueezed() grant.MilliCPU {
	return max(c.offer.CPU, min(c.decision.Limits.CPU, c.idle()))
}

// evictForIgnorance keeps only what no service has requested, on a machine that can't be read or limited.
func (c *Core) evictForIgnorance(now mono.Time) {
	if c.sample.Closed != "" {
		c.shed(now, grant.Resources{}, container.End{Reason: container.NodeFault, Detail: c.sample.Closed}, 0)
	}
	if now.Sub(c.workedAt) < envelope.BlindFor-host.Step && (c.blind == nil || !c.decision.RaceAhead) {
		return
	}
	spare := c.sample.Capacity.Sub(grant.Resources{Memory: c.sample.MemoryFloor + c.sample.OtherMemory})
	for i := range c.sample.Services {
		s := &c.sample.Services[i]
		spare = spare.Beyond(s.Request.Max(grant.Resources{Memory: s.Memory}))
	}
	why := container.End{Reason: container.ReclaimedMemory, Detail: "the agent can't read or limit the machine: " + cmp.Or(c.blind, c.unheld).Error()}
	c.shed(now, spare, why, 0)
}

// evictForStaleLimit kills batch once the grant is under a CPU limit that can't be lowered. A container or its collapse may
// use all of that limit, whatever it requested.
func (c *Core) evictForStaleLimit(now mono.Time) {
	if granted := c.lease.Fade(c.amount, now.Sub(c.leaseStart)).CPU; granted < c.inForce {
		detail := "the grant fell to " + granted.String() + " cores, and the agent can't limit the machine: " + c.unheld.Error()
		c.shed(now, grant.Resources{}, container.End{Reason: container.ReclaimedCPU, Detail: detail}, 0)
	}
}

func (c *Core) longestNotice() time.Duration {
	var longest time.Duration
	for _, k := range c.host.Containers() {
		if k.Phase < host.Dying {
			longest = max(longest, k.Notice)
		}
	}
	return longest
}

// shed retires containers until those that will outlast the given time fit keep.
func (c *Core) shed(now mono.Time, keep grant.Resources, why container.End, within time.Duration) {
	containers := c.host.Containers()
	for _, i := range c.victims(now, containers, keep, within) {
		c.retire(now, &containers[i], why, within)
	}
}

// victims returns the places of those that shed would retire.
func (c *Core) victims(now mono.Time, containers []host.Container, keep grant.Resources, within time.Duration) []int {
	by := now.Add(max(0, within))
	staying := func(k *host.Container) grant.Resources {
		if d, ok := c.doomOf(k); k.Phase >= host.Dying || ok && d.at <= by {
			return grant.Resources{}
		}
		return k.Request
	}
	var held grant.Resources
	for i := range containers {
		held = held.Add(staying(&containers[i]))
	}
	return reclaim.Victims(containers, held.Beyond(keep), staying)
}

// retire ends a container within the given time, with as much of its notice as fits. An urgent call cuts short
// the notice of an earlier one, but the first reason stands.
func (c *Core) retire(now mono.Time, k *host.Container, why container.End, within time.Duration) {
	if k.Phase >= host.Dying {
		return
	}
	why.Detail = container.Clip(why.Detail)
	d := doom{now.Add(max(0, min(within, k.Notice))), why}
	earlier, warned := c.doomOf(k)
	if warned {
		d = doom{min(d.at, earlier.at), earlier.why}
	}
	c.doomed[k.ID] = d
	if d.at <= now {
		c.host.Kill(k.ID, d.why)
	} else if !warned {
		c.host.Warn(k.ID, d.why)
	}
}

// deadline returns how near the lease's fade or an operator's deadline is.
func (c *Core) deadline(now mono.Time) envelope.Deadline {
	soon := now.Add(c.killLead() + host.Step)
	due, near := false, false
	for _, d := range c.due {
		due = due || d.at <= soon
		near = near || d.why.Reason != container.LeaseExpired || d.at.Sub(now) < leaseNear
	}
	switch {
	case !c.holding(soon):
		return envelope.Expiring
	case due || c.fitBy != 0 && c.fitBy <= soon && !c.allocated.Fits(c.terms.FitTo):
		return envelope.Due
	case c.fitBy != 0 || near || !c.holding(now.Add(min(c.lease.Hold*3/5, emptyingTakes))):
		return envelope.Doubtful
	}
	return envelope.Renewed
}
