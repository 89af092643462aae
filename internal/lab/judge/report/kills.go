package report

import (
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

const (
	// birthWork is the work under which a container was killed at birth.
	birthWork = time.Second
	// hindsight is how soon after a kill the services must need the victim's memory, for that to have been taken.
	hindsight = 10 * time.Second
	// fullWithin is the share of a machine's memory that is free when it counts as full.
	fullWithin = 0.01
)

// cause is why a container was killed.
type cause int

const (
	forPages       cause = iota // Its memory could not have been freed in time.
	forMemoryTaken              // The services needed its memory.
	forMemoryLeft               // They were expected to, and did not.
	forCPU
	forOther // A fault, a lease, a drain or the kernel.
	causes
)

var causeNames = [causes]string{"pages", "memory_taken", "memory_not_taken", "cpu", "other"}

// Kills accounts for the containers that were killed.
type Kills struct {
	Share float64 `json:"share"` // Of those acknowledged.
	// AtBirth and AtWork count them by cause. Each kill is in one of the two.
	AtBirth    map[string]int64 `json:"at_birth"`
	AtWork     map[string]int64 `json:"at_work"`
	Again      int64            `json:"again"` // Of a task that had been killed before.
	AgainShare float64          `json:"again_share"`
	InTail     int64            `json:"in_tail"` // After the duration, while the loads stand still.
}

func killsOf(c *cell, acknowledged int64) Kills {
	k := Kills{AtBirth: map[string]int64{}, AtWork: map[string]int64{}, Again: c.Counts[killedAgain]}
	for i, name := range causeNames {
		if n := c.Counts[killedAtBirthFor+counter(i)]; n > 0 {
			k.AtBirth[name] = n
		}
		if n := c.Counts[killedFor+counter(i)]; n > 0 {
			k.AtWork[name] = n
		}
	}
	k.Share, k.AgainShare = ratio(float64(killsIn(c)), float64(acknowledged)), ratio(float64(k.Again), float64(acknowledged))
	return k
}

func killsIn(c *cell) (kills int64) {
	for _, n := range c.Counts[killedFor : killedAtBirthFor+counter(causes)] {
		kills += n
	}
	return kills
}

// doubtedKill is a kill for memory, which waits to see whether the services take that.
type doubtedKill struct {
	at     time.Duration
	first  counter     // killedFor or killedAtBirthFor.
	needed grant.Bytes // The idle memory in which the victim could have gone on beside the others.
}

func (n *nodeJudge) countKill(e *history.Event, victim *runningContainer) {
	first := killedFor
	if e.CPUTime < birthWork {
		first = killedAtBirthFor
	}
	switch {
	case e.Reason == container.ReclaimedCPU:
		n.count(first+counter(forCPU), e.At, 1)
	case e.Reason != container.ReclaimedMemory:
		n.count(first+counter(forOther), e.At, 1)
	case e.Cause.SlowToFree():
		n.count(first+counter(forPages), e.At, 1)
	default:
		needed := victim.use.Memory + n.judge.run.Groups[n.group].Capacity.Scale(fullWithin).Memory
		for i := range n.running {
			needed += n.running[i].use.Memory
		}
		n.doubted = append(n.doubted, doubtedKill{e.At, first, needed})
	}
}

func (n *nodeJudge) settleKills(now time.Duration, idle grant.Bytes) {
	n.doubted = slices.DeleteFunc(n.doubted, func(k doubtedKill) bool {
		switch {
		case now > k.at+hindsight:
			n.count(k.first+counter(forMemoryLeft), k.at, 1)
		case idle < k.needed:
			n.count(k.first+counter(forMemoryTaken), k.at, 1)
		default:
			return false
		}
		return true
	})
}
