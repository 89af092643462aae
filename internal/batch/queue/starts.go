package queue

import (
	"time"

	"sublet.example/sublet/mono"
)

const (
	// promptStarts is how many starts of one change are stored with it. Only a busy pool has more.
	promptStarts = 256
	// startsWait is how long the rest wait. The row of a task that ends sooner says all that its start's would have.
	startsWait = 10 * time.Second
)

// starts puts off the rows that only say when and where a task started. The ledger has those containers, so a successor
// loses just the time. Whoever reads a task has its row stored first.
type starts struct {
	promptlyNoted int // In the present change.
	unsavedStarts []unsavedStart
}

type unsavedStart struct {
	task *task
	due  mono.Time
}

func (c *Core) noteStart(now mono.Time, t *task) {
	// The submitter of a keyed task may be waiting for its start. And only the row says that there is a checkpoint to delete.
	if c.promptlyNoted < promptStarts || t.keyed || t.checkpoint.used {
		c.promptlyNoted++
		c.note(t)
		return
	}
	t.startUnsaved, c.unsavedStarts = true, append(c.unsavedStarts, unsavedStart{t, now.Add(startsWait)})
}

func (c *Core) noteIfUnsaved(t *task) {
	if t.phase != gone && t.tries != nil && t.startUnsaved {
		c.note(t)
	}
}

// SaveStart has a task's start stored with the next change, if it is not yet.
func (c *Core) SaveStart(id TaskID) {
	if t := c.tasks.get(id); t != nil {
		c.noteIfUnsaved(t)
	}
}

// HasUnsavedStarts reports whether any start up to some time may still be put off.
func (c *Core) HasUnsavedStarts(upTo mono.Time) bool {
	return len(c.unsavedStarts) > 0 && c.unsavedStarts[0].due <= upTo.Add(startsWait)
}

// SaveStarts is SaveStart for as many of those as the change has room for.
func (c *Core) SaveStarts(upTo mono.Time) {
	for c.HasUnsavedStarts(upTo) && !c.Full() {
		c.noteIfUnsaved(c.unsavedStarts[0].task)
		c.unsavedStarts[0], c.unsavedStarts = unsavedStart{}, c.unsavedStarts[1:]
	}
}
