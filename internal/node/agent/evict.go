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
	// emptyingTakes is how long before the end of a hold that end comes in sight.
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

// eviction says when a container is to be killed, and why.
type eviction struct {
	at  mono.Time
	why container.End
}

// pendingOf returns the eviction of a container that has been given notice, by this agent or an earlier one.
func (c *Core) pendingOf(k *host.Container) (d eviction, warned bool) {
	if d, ours := c.pending[k.ID]; ours || k.Phase != host.Warned {
		return d, ours
	}
	return eviction{k.Since.Add(k.Notice), cmp.Or(k.End, container.End{Reason: container.Stopped})}, true
}

// evictAll carries out the policy's evictions, then those that the protocol asks for.
func (c *Core) evictAll(now mono.Time, containers []host.Container) {
	for _, e := range c.decision.Evict {
		if victim := c.find(e.ID); victim != nil {
			c.evict(now, victim, e.Why, e.Within)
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
	if c.sampleErr == nil && c.enforceErr == nil {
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
	return min(c.decision.Advice.ClearTime+envelope.AgentTimeout, c.longestLead())
}

// longestLead bounds killLead. The first victims make time for the rest, and a long lead would kill in every short outage.
func (c *Core) longestLead() time.Duration { return min(c.lease.Hold/2, emptyingTakes*5/6) }

// idle returns the CPU that the services left at the last step.
func (c *Core) idle() grant.MilliCPU {
	return max(0, c.sample.Capacity.CPU-c.decision.Usage.Services.CPU)
}

// checkDue acts on the end of a container's notice, and on its deadline.
func (c *Core) checkDue(now mono.Time, k *host.Container) {
	if k.Phase == host.Warned {
		if d, _ := c.pendingOf(k); now >= d.at {
			c.evict(now, k, d.why, 0)
		}
	} else if now.Sub(k.Started) >= k.Deadline {
		c.evict(now, k, container.End{Reason: container.PastDeadline, Detail: "it ran for longer than its deadline"}, k.Notice)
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
	if c.leaseValid(now) {
		// Whatever lies above the target is there only for work, and would follow every end down until the fade begins.
		amount = amount.Min(c.terms.Target)
	} else { // Little is lost by being early now, so allow for a surge in which the victims can't be boosted.
		lead = max(lead, min(c.decision.Advice.SlowestClearTime, c.longestLead()))
	}
	if age+lead > c.lease.Hold {
		c.evictToFit(now, c.lease.Fade(amount, age+lead), why, 0)
	}
	if age > min(c.lease.Hold, noticeFrom) {
		containers := c.host.Containers()
		for _, i := range c.victims(now, containers, c.lease.Fade(amount, age+lead+fadeNotice), fadeNotice) {
			if k := &containers[i]; c.lease.Hold-age-lead <= k.Notice { // A shorter notice must not bring its kill forward.
				c.evict(now, k, why, fadeNotice)
			}
		}
	}
}

// evictForOperator meets a cap's or a drain's deadline as late as notice allows, so that work can finish by itself.
func (c *Core) evictForOperator(now mono.Time, lead time.Duration) {
	if c.fitBy != 0 && !c.allocated.Fits(c.terms.FitTo) {
		c.evictForCap(now, c.terms.FitTo, "fleet policy allows "+c.terms.FitTo.String(), c.fitBy.Sub(now)-lead)
	}
	if by := c.services.goneBy(); by != 0 {
		c.evictForCap(now, grant.Resources{}, c.services.closedBy, by.Sub(now)-lead)
	}
	if c.sample.SwitchedOff {
		c.switchOff(now, localNotice-lead)
	}
	if c.terms.NoSqueeze && now.Sub(c.fittedAt) >= unsqueezedFor {
		keep := grant.Resources{CPU: c.unsqueezed(), Memory: c.allocated.Memory}
		c.evictToFit(now, keep, container.End{Reason: container.ReclaimedCPU, Detail: "the pool does not squeeze, and the services left " + keep.CPU.String() + " cores"}, 0)
	}
}

// evictForCap evicts each victim only when its own notice just fits the time that is left.
func (c *Core) evictForCap(now mono.Time, keep grant.Resources, detail string, left time.Duration) {
	if left > c.longestNotice() {
		return
	}
	why := container.End{Reason: container.Drained, Detail: container.Clip(detail)}
	containers := c.host.Containers()
	for i := range containers { // The lead varies, and one that has had its notice must not be replaced by another victim.
		if k := &containers[i]; k.Phase == host.Warned && cmp.Or(c.pending[k.ID].why, k.End) == why {
			c.evict(now, k, why, left)
		}
	}
	for _, i := range c.victims(now, containers, keep, left) {
		if k := &containers[i]; left <= k.Notice {
			c.evict(now, k, why, left)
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
		c.evict(now, k, container.End{Reason: container.Drained, Detail: "lending is switched off on the node"}, left)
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
			c.evict(now, k, d.why, left)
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
		c.evictToFit(now, grant.Resources{}, container.End{Reason: container.NodeFault, Detail: c.sample.Closed}, 0)
	}
	tooLong := now.Sub(c.workedAt) >= envelope.BlindFor-host.Step
	blindInASurge := c.sampleErr != nil && c.decision.Advice.ShortageAhead
	if !tooLong && !blindInASurge {
		return
	}
	spare := c.sample.Capacity.Sub(grant.Resources{Memory: c.sample.MemoryFloor + c.sample.OtherMemory})
	for i := range c.sample.Services {
		s := &c.sample.Services[i]
		spare = spare.Beyond(s.Request.Max(grant.Resources{Memory: s.Memory}))
	}
	why := container.End{Reason: container.ReclaimedMemory, Detail: "the agent can't read or limit the machine: " + cmp.Or(c.sampleErr, c.enforceErr).Error()}
	c.evictToFit(now, spare, why, 0)
}

// evictForStaleLimit kills batch once the grant is under a CPU limit that can't be lowered. A container or its collapse may
// use all of that limit, whatever it requested.
func (c *Core) evictForStaleLimit(now mono.Time) {
	if granted := c.lease.Fade(c.amount, now.Sub(c.leaseStart)).CPU; granted < c.inForce {
		detail := "the grant fell to " + granted.String() + " cores, and the agent can't limit the machine: " + c.enforceErr.Error()
		c.evictToFit(now, grant.Resources{}, container.End{Reason: container.ReclaimedCPU, Detail: detail}, 0)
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

// evictToFit evicts containers until those that will outlast the given time fit keep.
func (c *Core) evictToFit(now mono.Time, keep grant.Resources, why container.End, within time.Duration) {
	containers := c.host.Containers()
	for _, i := range c.victims(now, containers, keep, within) {
		c.evict(now, &containers[i], why, within)
	}
}

// victims returns the places of those that evictToFit would evict.
func (c *Core) victims(now mono.Time, containers []host.Container, keep grant.Resources, within time.Duration) []int {
	by := now.Add(max(0, within))
	staying := func(k *host.Container) grant.Resources {
		if d, ok := c.pendingOf(k); k.Phase >= host.Dying || ok && d.at <= by {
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

// evict ends a container within the given time, with as much of its notice as fits. An urgent call cuts short
// the notice of an earlier one, but the first reason stands.
func (c *Core) evict(now mono.Time, k *host.Container, why container.End, within time.Duration) {
	if k.Phase >= host.Dying {
		return
	}
	why.Detail = container.Clip(why.Detail)
	d := eviction{now.Add(max(0, min(within, k.Notice))), why}
	earlier, warned := c.pendingOf(k)
	if warned {
		d = eviction{min(d.at, earlier.at), earlier.why}
	}
	c.pending[k.ID] = d
	if d.at <= now {
		c.host.Kill(k.ID, d.why)
	} else if !warned {
		c.host.Warn(k.ID, d.why)
	}
}

// deadline returns how near the lease's fade or an operator's deadline is.
func (c *Core) deadline(now mono.Time) envelope.Deadline {
	soon := now.Add(c.killLead() + host.Step)
	near := c.services.goneBy() != 0 && !c.allocated.IsZero()
	due := near && c.services.goneBy() <= soon
	for _, d := range c.due {
		due = due || d.at <= soon
		near = near || d.why.Reason != container.LeaseExpired || d.at.Sub(now) < leaseNear
	}
	switch {
	case !c.leaseValid(soon):
		return envelope.Expiring
	case due || c.fitBy != 0 && c.fitBy <= soon && !c.allocated.Fits(c.terms.FitTo):
		return envelope.Due
	case c.fitBy != 0 || near || !c.leaseValid(now.Add(min(c.lease.Hold*3/5, emptyingTakes))):
		return envelope.Doubtful
	}
	return envelope.Renewed
}
