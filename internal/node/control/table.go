//go:build linux

package control

import (
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/offload"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/collapse"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// Groups is where a node's containers are.
type Groups struct {
	Parents []cgroup.Group // Each is throttled as a whole, and has the cgroups of some containers in it.
	Dying   cgroup.Group   // Of normal weight. Victims go here to die.
}

// Table is a node's containers, as the agent and the keeper both need them. One goroutine at a time calls it.
type Table struct {
	at         Groups
	containers []*Container
	byID       map[container.ID]*Container
	list       []host.Container // The same order as containers, as of the last call of Containers.
	turns      turns
	loose      bool // See Loosen.

	savingDenials  offload.Call[any]
	denialsSavedAt mono.Time

	expiry mono.Time // When the node's lease runs out. Zero if it has none.

	measuredAt          mono.Time
	measured            cgroup.Usage                  // Batch as a whole, when its containers were last read.
	unheld, unheldHuge  grant.Bytes                   // What no container held of it,
	sweeping            grant.Bytes                   // and the sweepers' part of that.
	boundAt, inChargeAt mono.Time                     // The last call of Bound, and the first since a gap.
	hurriedAt           mono.Time                     // Zero while victims have idle priority.
	sweepers            map[string]*collapse.Sweepers // By parent. Nil in a keeper, which collapses nothing.
}

func newTable(at Groups) Table {
	return Table{at: at, byID: map[container.ID]*Container{}}
}

func (t *Table) add(c *Container) {
	i := len(t.containers)
	for i > 0 && t.containers[i-1].Started > c.Started {
		i--
	}
	t.containers, t.byID[c.ID] = slices.Insert(t.containers, i, c), c
}

func (t *Table) drop(c *Container) {
	delete(t.byID, c.ID)
	t.containers = slices.DeleteFunc(t.containers, func(o *Container) bool { return o == c })
}

// Containers is [host.Enforcer.Containers].
func (t *Table) Containers() []host.Container {
	t.list = t.list[:0]
	now := mono.Now()
	for _, c := range t.containers {
		c.excuseIfExited(now)
		k := c.State()
		c.denial.report(now, &k)
		k.Unwanted, k.Ran = c.standing.unwanted, max(0, now.Sub(k.Started)-k.Squeezed)
		t.list = append(t.list, k)
	}
	return t.list
}

// excuseIfExited lifts a deadline that is about to be enforced on a command which has met it. Whatever else would lift it may be late.
func (c *Container) excuseIfExited(now mono.Time) {
	if k := c.State(); k.Phase == host.Live && k.Deadline > 0 && now.Sub(k.Started)+host.Step >= k.Deadline && c.processes.CommandExited() {
		c.LiftDeadline()
	}
}

// Kill is [host.Enforcer.Kill].
func (t *Table) Kill(id container.ID, why container.End) {
	c := t.byID[id]
	if c == nil || !c.advance(host.Dying, mono.Now(), why) {
		return
	}
	c.overdue.Store(t.expiry != 0 && mono.Now() >= t.expiry)
	c.doom()
	t.relist(c)
}

// SetExpiry says when the node's lease runs out. From then on its containers may have been reported lost, so a kill waits for nothing.
func (t *Table) SetExpiry(at mono.Time) { t.expiry = at }

// relist shows a change in the slice that the caller of Containers still holds.
func (t *Table) relist(c *Container) {
	if i := slices.IndexFunc(t.list, func(k host.Container) bool { return k.ID == c.ID }); i >= 0 {
		t.list[i] = c.State()
	}
}

// Claim returns the most memory that the present containers may yet hold, and whether any is on its way back.
func (t *Table) Claim() (claim grant.Bytes, dying bool) {
	for _, c := range t.containers {
		if k := c.State(); k.Phase < host.Dying {
			claim += k.Request.Memory
		} else {
			claim, dying = claim+k.Memory, dying || k.Phase == host.Dying
		}
	}
	return claim, dying
}
