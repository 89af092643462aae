package raftlog

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hashicorp/raft"
)

const (
	watchEvery = 20 * time.Millisecond
	// askAfter is the silence after which a follower asks around. A leader speaks at least every 2 × commitEvery.
	askAfter = 60 * time.Millisecond
	// A leader that may only be slow is replaced after a silence between these two: twice the longest of late.
	leastSuspicion, mostSuspicion = 400 * time.Millisecond, electionTimeout
	// suspectAfter is the silence after which a member no longer counts as in touch.
	suspectAfter = 700 * time.Millisecond
	pollTimeout  = 200 * time.Millisecond
	// slowSync is how long a leader's writes may take before it looks for a member with a better disk.
	slowSync = 100 * time.Millisecond
	// yieldCounts is how long a disk is judged by the writes for which its member gave up the lead. A load that slows
	// whichever disk leads would otherwise send the lead round for ever.
	yieldCounts = time.Hour
)

// yield is a handover for a slow disk.
type yield struct {
	at       time.Time
	syncTime time.Duration
}

// watchLeader starts an election as soon as a quorum misses the leader. The library waits for one to three timeouts
// on each follower, so a timeout that is short enough after a crash deposes leaders that are only busy. A crash can be
// told apart, as the leader's port refuses connections. Only speed depends on this: an election is always safe.
func (l *Log) watchLeader(e *engine) {
	var tried uint64 // One try a term; the library's timers take over from there.
	for l.sleep(watchEvery) {
		own := l.Standing()
		if own.Phase == Leading || own.Silence < askAfter {
			continue
		}
		others := l.gate.others(own)
		answers, errs := l.ask(others, pollTimeout)
		if saysRemoved(own, answers) {
			l.stop(ErrRemoved)
			return
		}
		patience := askAfter
		if errors.Is(errs[own.Leader], context.DeadlineExceeded) {
			patience = e.transport.suspicion()
			// Another round would wait for the leader again, and so end too late.
			if left := patience - l.Standing().Silence; left > 0 && left < pollTimeout+watchEvery && l.sleep(left) {
				answers, _ = l.ask(slices.DeleteFunc(others, func(p Peer) bool { return p.Name == own.Leader }), pollTimeout)
			}
		}
		own = l.Standing()
		_, led, _ := e.transport.lastLeader()
		if own.Term == led && own.Term != tried && e.State() == raft.Follower && succeeds(own, answers, patience) {
			tried = own.Term
			header := raft.RPCHeader{ProtocolVersion: raft.ProtocolVersionMax}
			e.transport.deliver(unanswered(&raft.TimeoutNowRequest{RPCHeader: header}))
		} else if own.Silence > 2*suspectAfter {
			l.sleep(pollTimeout)
		}
	}
}

// succeeds reports whether own should campaign now: a quorum misses the leader, and own has its best log.
func succeeds(own Standing, answers map[string]Standing, patience time.Duration) bool {
	if own.Phase != Following || !own.Votes(own.Name) || own.Silence < patience {
		return false
	}
	votes := 1
	for name, a := range answers {
		switch {
		case !own.Votes(name) || !a.admits(own.Name, own.Cluster):
		case a.Phase == Leading && a.SyncTime < stallLimit, a.Term > own.Term:
			return false
		case a.Silence < patience*3/4: // It may have heard the leader's last word a little later.
		case cmp.Or(a.Last.compare(own.Last), cmp.Compare(own.Name, name)) > 0:
			return false
		default:
			votes++
		}
	}
	return 2*votes > len(own.Voters())
}

// watchDisk keeps a slow disk from slowing the cluster. The library's leader syncs each entry before it sends it, so
// a leader with a slow disk hands over to a member with a quick one. And an election takes a candidate and a voter
// up to six writes in a row, so its timeout grows to fit them.
func (l *Log) watchDisk(e *engine) {
	for l.sleep(electionTimeout / 2) {
		own := l.Standing()
		l.reload(e, func(c *raft.ReloadableConfig) {
			c.ElectionTimeout = electionTimeout + 6*min(l.disk.slowestWrite(), stallLimit)
		})
		if own.Phase != Leading || own.SyncTime < slowSync {
			continue
		}
		answers, _ := l.ask(own.Voters(), pollTimeout)
		for _, p := range own.Voters() {
			if a := answers[p.Name]; a.Current(own) && max(a.SyncTime, a.SyncAsLeader) < own.SyncTime/4 {
				l.yielded.Store(&yield{time.Now(), own.SyncTime})
				err := l.HandOver(l.ctx, p)
				l.options.Logger.Warn("handing over the lead, as this disk is slow", "to", p.Name, "sync", own.SyncTime, "error", err)
				break
			}
		}
	}
}

func (l *Log) reload(e *engine, change func(*raft.ReloadableConfig)) {
	e.reloading.Lock()
	defer e.reloading.Unlock()
	config := e.ReloadableConfig()
	change(&config)
	if err := e.ReloadConfig(config); err != nil {
		l.stop(err)
	}
}
