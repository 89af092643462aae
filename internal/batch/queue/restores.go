package queue

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// The queue and the ledger can each be put back from a backup. A session's start shows which has been.
//
//   - The queue is behind the ledger. It raises the alarm, and reads again all the ends that the ledger still has.
//   - The queue is ahead of the ledger. That gives old ends again, and lists containers that have ended since, so each
//     task knows which of its own it has counted. It has also forgotten containers that still run, but
//     lends nothing until those have stopped.
//
// Both can be so at once. If both were put back, the ledger may show nothing, so a restored ledger raises the alarm too,
// unless this process has held the queue since before.

// sessionsCounted bounds the sessions of which a task remembers an end. It is above maxRetries.
const sessionsCounted = 128

// restores is stored with each change.
type restores struct {
	gap time.Duration // The queue's age when it was last found behind the ledger, or zero.
	// vouched is the mark that heartbeats give the ledger, once it is stored. It rises with each change of a task or a job, but
	// only in a session, so that what an old copy takes before it has seen the ledger can't hide its age. It is past every
	// id that was given by then. Zero means that it is not known, as after a leader of 0.2.0.
	vouched     uint64
	lastSession uint64 // Its number.
}

// Gap returns the queue's age when it was last found behind the ledger, or zero.
func (m Mark) Gap() time.Duration { return m.gap }

// IsBehind reports whether the pool has been run from a queue which is not this one, or was further along. Nothing but
// the ledger can tell a lost or restored folder from a good one.
func (c *Core) IsBehind(opened *api.Opened) bool {
	if c.read == (grant.Cursor{}) {
		return opened.Head.Seq > 0 || len(opened.Unfinished) > 0 || opened.Mark > 0
	}
	return c.read.Seq < opened.Confirmed.Seq || c.vouched != 0 && c.vouched < opened.Mark
}

// IsAhead reports whether the ledger has another history than the one that this queue has read.
func (c *Core) IsAhead(opened *api.Opened) bool {
	return c.read != grant.Cursor{} && (c.read.Cluster != opened.Session.Cluster || c.read.Seq > opened.Head.Seq)
}

func (c *Core) noteGap(now mono.Time, opened *api.Opened) {
	if c.IsBehind(opened) {
		c.RaiseAlarm(now)
	}
	c.vouched, c.lastSession = max(c.vouched, opened.Mark, uint64(c.next)), opened.Session.Number
}

// RaiseAlarm has it stored that the queue may lack tasks.
func (c *Core) RaiseAlarm(now mono.Time) { c.gap = max(time.Microsecond, now.Sub(c.born)) }

// guessVouched is for a queue that a leader of 0.2.0 stored last. No mark that its own history gave can be higher, as
// each change adds one at most to the next id.
func (c *Core) guessVouched(changes uint64) {
	if c.vouched == 0 && changes > 0 {
		c.vouched = uint64(c.next) + changes
	}
}

// vouch is for a change that has rows.
func (c *Core) vouch() {
	if c.word != "" {
		c.vouched = max(c.vouched+1, uint64(c.next))
	}
}

// hasCounted reports whether a container's end is already in the task. Those of one session end in order of attempt.
func (a *Attempts) hasCounted(id container.ID) bool {
	if a.counted == "" {
		return false
	}
	session, attempt := cutAttempt(attemptOf(id))
	for last := range strings.FieldsSeq(attemptOf(a.counted) + " " + a.countedBefore) {
		if its, highest := cutAttempt(last); its == session {
			return attempt <= highest
		}
	}
	return false
}

func (a *Attempts) count(id container.ID) {
	if a.counted == "" {
		a.counted = id
		return
	}
	last := attemptOf(a.counted)
	before, _ := cutAttempt(last)
	if session, _ := cutAttempt(attemptOf(id)); last != "" && session != before {
		kept := strings.Fields(a.countedBefore)
		a.countedBefore = strings.Join(append([]string{last}, kept[:min(len(kept), sessionsCounted-1)]...), " ")
	}
	a.counted = id
}

// attemptOf returns the SESSION-ATTEMPT of a container's id.
func attemptOf(id container.ID) string {
	_, rest, _ := strings.Cut(string(id), "-")
	_, rest, _ = strings.Cut(rest, "-")
	return rest
}

func cutAttempt(s string) (session string, attempt uint64) {
	session, number, _ := strings.Cut(s, "-")
	attempt, _ = strconv.ParseUint(number, 10, 64) // Only AppendContainerID makes ids with a queue's name.
	return session, attempt
}

// markAllRetries puts a zero before the attempt in a container's id, if a retry of its job has left the task with all of its own.
// A cancel between two tries stops no container, so nothing else would tell a restored queue where that count began again.
func markAllRetries(t *task, id []byte) []byte {
	if t.Retries > 0 || t.job.row.GetJob().GetReruns() == 0 || t.job.row.GetJob().GetRetries() == 0 {
		return id
	}
	return slices.Insert(id, bytes.LastIndexByte(id, '-')+1, '0')
}

// hasAllRetries reports whether a container began with retries that the task takes for used.
func hasAllRetries(t *task, id container.ID) bool {
	return t.Retries > 0 && strings.Contains(attemptOf(id), "-0")
}

// hindsight is for the ends from before a session. A failure among them is final only if its task had no later container: an
// earlier leader may have run it again for a reason that this copy lacks, such as a retry of its job. So from the first
// failure on, they wait until all have been read.
type hindsight struct {
	reading   bool                    // The session has yet to catch up.
	lastEnded map[TaskID]container.ID // For the tasks of listed jobs that have an end other than a success.
}

func (h *hindsight) awaitsHindsight() bool { return h.reading && len(h.lastEnded) > 0 }

// foresee takes an end as it is read.
func (c *Core) foresee(r *container.Record) {
	if !c.reading || r.State != container.Ended {
		return
	}
	t := c.taskOf(r.ID)
	if t != nil && t.job.Listed && !t.hasCounted(r.ID) && (outcome(r.End) != Succeeded || isCancel(r) || c.lastEnded[t.id] != "") {
		c.lastEnded[t.id] = r.ID
	}
}

// ranAgain takes an end in its turn, and reports whether the task has had a container since.
func (c *Core) ranAgain(t *task, id container.ID) bool {
	if c.lastEnded[t.id] == id {
		delete(c.lastEnded, t.id)
	}
	return t.job.Listed && (c.lastEnded[t.id] != "" || t.Container != "" && t.Container != id)
}
