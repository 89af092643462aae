package queue

import (
	"fmt"
	"math"
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const (
	// These bound the specs of new tasks that stay in memory, which spares a short queue every read. A large pool
	// empties a longer queue as soon.
	leastHeld, heldPerNode = 16 * grant.MiB, 3 << 10
	// maxHeldByJobs does the same for the specs of new jobs.
	maxHeldByJobs = 16 * grant.MiB
	// maxPicked bounds the specs that are being read.
	maxPicked = 16 * grant.MiB
)

// specs is the few specs that a Core holds. The rest wait in the store. Placement needs only a task's shape, so it picks
// a node first, and that room is reserved while the driver reads the spec. No disk is ever read under the session's lock.
type specs struct {
	held     table[container.Spec]
	heldSize grant.Bytes
	jobsSize grant.Bytes // Of the specs that jobs hold.

	picks      []pick
	pickedSize grant.Bytes
	picked     grant.Resources         // The sum of their requests, and of the groups' offers.
	reserved   map[int]grant.Resources // The same, by node.
	wanted     []Recipe

	secrets secrets
}

// pick is a task that has left the line for a node, and waits for its spec.
type pick struct {
	*task
	node    int
	request grant.Resources // What is reserved. The task's own may be raised meanwhile.
}

// Recipe says where a task's spec is stored.
type Recipe struct {
	Task    TaskID
	Job     TaskID // Its listed job, which has the spec. Zero for any other task.
	HasPart bool   // It adds something to its job's spec.
	Index   uint32 // In that job.
}

func (t *task) recipe() Recipe {
	if !t.job.Listed {
		return Recipe{Task: t.id}
	}
	return Recipe{Task: t.id, Job: t.job.ID, HasPart: t.specSize > 0, Index: t.index()}
}

// WantsSpecs reports whether [Core.Wanted] has any.
func (c *Core) WantsSpecs() bool { return len(c.wanted) > 0 }

// Wanted returns the specs that the driver should now read from the store, and give to [Core.Loaded].
func (c *Core) Wanted() []Recipe {
	wanted := c.wanted
	c.wanted = nil
	return wanted
}

// Loaded takes a spec that was wanted. It returns false if the spec is nil, and yet the task is unfinished.
func (c *Core) Loaded(id TaskID, spec *container.Spec) bool {
	t := c.tasks.get(id)
	if t != nil && spec != nil && t.phase != collecting {
		c.holdSpec(t, spec)
	}
	return t == nil || spec != nil
}

// specToRun returns a held spec as a node gets it. Whoever picks a checkpoint's key can read that checkpoint, and
// whoever picks a team can read its files, so the submitter's are never used. The default team keeps the node's own user.
func (c *Core) specToRun(t *task) *container.Spec {
	spec := c.specOf(t)
	if len(spec.Secrets) > 0 && c.mayActFor(t.job.Owner, t.job.teamName()) { // A node fails the start of a spec that still names a secret.
		spec = markSecretFiles(c.secrets.resolve(t.job.teamName(), spec), len(spec.Files))
	}
	priority := c.allowed(t.job.Owner, t.job.teamName(), t.job.priority(spec.Priority))
	team := SpecTeam(t.job.teamName())
	if !resumes(spec) && !t.job.Listed && priority == spec.Priority && team == spec.Team && t.startsHuge(spec) == spec.HugePages {
		return spec
	}
	own := *spec
	own.Team, own.HugePages = team, t.startsHuge(spec)
	if own.Priority = priority; resumes(spec) {
		own.CheckpointKey, own.CheckpointAfter = CheckpointKey(c.queue, t.id), t.saver()
	}
	if t.job.Listed {
		own.Place = container.Place{Job: uint64(t.job.ID), Index: t.index(), Count: t.job.row.GetJob().GetTasks()}
		own.Outputs, own.Request = OutputsOfTask(t.job.ID, spec.Outputs, t.index()), t.shape.Request
		if changed := t.job.row.GetJob().GetDeadline(); changed != nil {
			own.Deadline = changed.AsDuration()
		}
	}
	return &own
}

func resumes(spec *container.Spec) bool { return spec.Checkpoint != "" || spec.CheckpointKey != "" }

// CheckpointKey returns the name of a task's checkpoint in the store.
func CheckpointKey(queue string, id TaskID) string { return fmt.Sprintf("%s-%d", queue, id) }

// withLongestKey returns a spec that is as large as specToRun can make it with secrets and a checkpoint's key.
func withLongestKey(spec *container.Spec) *container.Spec {
	plain := len(spec.Files)
	spec = withLongestSecrets(spec)
	if !resumes(spec) {
		return spec
	}
	own, longest := *withSecretFilesLabel(spec, plain), CheckpointKey("anyqueue", math.MaxUint64)
	own.CheckpointKey += longest[min(len(own.CheckpointKey), len(longest)):]
	return &own
}

// HeldSpecs returns the size of the specs that are in memory.
func (c *Core) HeldSpecs() grant.Bytes { return c.heldSize }

func (c *Core) mayHold() grant.Bytes {
	if c.session == nil {
		return leastHeld
	}
	return leastHeld + heldPerNode*grant.Bytes(len(c.session.Nodes()))
}

func (s *specs) holdSpec(t *task, spec *container.Spec) {
	if s.held.get(t.id) == nil {
		s.held.add(t.id, spec)
		s.heldSize += t.wholeSize()
	}
}

func (s *specs) dropSpec(t *task) {
	if s.held.get(t.id) != nil {
		s.held.remove(t.id)
		s.heldSize -= t.wholeSize()
	}
}

func (s *specs) holdJobSpec(j *job, spec *container.Spec) {
	if size := grant.Bytes(j.row.GetSpecBytes()); s.jobsSize+size <= maxHeldByJobs {
		j.spec, s.jobsSize = spec, s.jobsSize+size
	}
}

func (s *specs) dropJobSpec(j *job) {
	if j.spec != nil {
		j.spec, s.jobsSize = nil, s.jobsSize-grant.Bytes(j.row.GetSpecBytes())
	}
}

// holdParts holds the whole specs of a job's new tasks, while there is room.
func (c *Core) holdParts(parts []Added) {
	for _, part := range parts {
		if t := c.tasks.get(part.ID); t != nil && t.phase.queued() && t.job.spec != nil && c.heldSize+t.wholeSize() <= c.mayHold() {
			c.holdSpec(t, WithPart(t.job.spec, part.Spec))
		}
	}
}

// specOf returns a task's spec, or nil if that must be read.
func (s *specs) specOf(t *task) *container.Spec {
	if t.specSize == 0 && t.job.spec != nil {
		return t.job.spec
	}
	return s.held.get(t.id)
}

func (s *specs) mayPick(window int) bool { return len(s.picks) < window && s.pickedSize < maxPicked }

func (s *specs) pick(t *task, node int) {
	p := pick{t, node, t.shape.Request}
	s.picks, s.wanted, s.pickedSize = append(s.picks, p), append(s.wanted, t.recipe()), s.pickedSize+t.wholeSize()
	s.reserve(p)
}

func (s *specs) reserve(p pick) {
	s.picked, s.reserved[p.node] = s.picked.Add(p.request), s.reserved[p.node].Add(p.request)
}

func (s *specs) unreserve(p pick) {
	s.picked, s.reserved[p.node] = s.picked.Sub(p.request), s.reserved[p.node].Sub(p.request)
	if s.reserved[p.node].IsZero() {
		delete(s.reserved, p.node)
	}
}

// startPicks starts the picks whose specs have come. One whose room has gone meanwhile goes back in line.
func (c *Core) startPicks(now mono.Time) {
	waiting := c.picks[:0]
	var back []pick
	for _, p := range c.picks {
		if p.phase == loading && c.specOf(p.task) == nil {
			waiting = append(waiting, p)
			continue
		}
		c.pickedSize -= p.wholeSize()
		c.unreserve(p)
		node := c.session.Nodes()[p.node]
		switch {
		case p.phase != loading: // It was cancelled, or an earlier container's end has come.
		case c.divertIfUnsuited(p.task, node):
		case !c.paused && p.mayStart() && !p.job.group.parked() && c.session.Window() > 0 && p.shape.Request.Fits(node.Free()) && c.session.Admits(p.shape.Request):
			c.start(now, p.task, node)
			continue
		default:
			back = append(back, p)
		}
		c.giveBack(now, p.task, node)
	}
	clear(c.picks[len(waiting):])
	c.picks = waiting
	c.putBackAll(back)
}

// putBackAll begins with the last, since each goes to the front of its lane.
func (c *Core) putBackAll(picks []pick) {
	for _, p := range slices.Backward(picks) {
		if p.phase == loading {
			c.enqueue(p.task, c.placer.PutBack)
		}
	}
}

// dropPicks is for the end of a session. The next gives every node's room afresh.
func (c *Core) dropPicks() {
	c.putBackAll(c.picks)
	c.picks, c.pickedSize, c.picked, c.wanted = nil, 0, grant.Resources{}, nil
	clear(c.reserved)
}
