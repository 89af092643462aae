package raftlog

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/hashicorp/raft"
)

// ErrLagging means that a change must wait for another member.
var ErrLagging = errors.New("absent or not up to date")

// GoOnWithout tells the gate that a member is gone for good, until this process ends. It is the operator's word, not
// a proof: if this member's disk is old or empty, writes that only the two of them held are lost.
func (l *Log) GoOnWithout(name string) error {
	for _, p := range l.gate.others(l.Standing()) {
		if p.Name != name {
			continue
		}
		if answers, _ := l.ask([]Peer{p}); len(answers) > 0 {
			return fmt.Errorf("%s is not gone: it answers", name)
		}
		l.options.Logger.Warn("going on without a member, on the operator's word", "member", l.options.Name, "gone", name)
		l.gate.waive(name)
		l.pacts.release(name)
	}
	return nil
}

// Remove takes a member out of the cluster for good. It does nothing the second time. Only the leader can,
// and it leaves its own removal to the next.
func (l *Log) Remove(ctx context.Context, name string) error {
	own, err := l.beginChange(ctx)
	if err != nil {
		return err
	}
	defer l.changing.Release(1)
	seat, seated := own.Seat(name)
	switch {
	case slices.Contains(own.Removed, name):
		return nil
	case !seated:
		return fmt.Errorf("%q is not a member", name)
	case seat.Voter && own.Spare() == 0:
		return fmt.Errorf("removing %s would leave fewer than two voters: add a member first", name)
	}
	answers, _ := l.ask(own.Voters())
	staying := len(own.Voters()) - 1
	lagging := slices.DeleteFunc(own.Voters(), func(p Peer) bool { return p.Name == name || p.Name == own.Name || answers[p.Name].Current(own) })
	if seat.Voter && 2*len(lagging) >= staying {
		return fmt.Errorf("%s is %w, and the ledger would stop without it", lagging[0].Name, ErrLagging)
	}
	if name == own.Name { // It would stop before the others heard of the commit, and one that restarted would wait for it.
		return errors.Join(ErrNotLeader, l.StepDown(ctx))
	}
	return l.await(ctx, func(e *engine) raft.Future { return e.RemoveServer(raft.ServerID(name), 0, enqueueTimeout) })
}

// Add brings in a member that is already running. It copies the log first, and gets its vote when it has caught up.
// Only the leader can. After an error, calling it again carries on.
func (l *Log) Add(ctx context.Context, p Peer) error {
	own, err := l.beginChange(ctx)
	if err != nil {
		return err
	}
	defer l.changing.Release(1)
	if err := l.checkNewcomer(own, p); err != nil || own.Votes(p.Name) {
		return err
	}
	l.hasSeated.Store(true)
	id, address := raft.ServerID(p.Name), raft.ServerAddress(p.Address)
	if err := l.await(ctx, func(e *engine) raft.Future { return e.AddNonvoter(id, address, 0, enqueueTimeout) }); err != nil {
		return err
	}
	for {
		own = l.Standing()
		if answers, _ := l.ask([]Peer{p}); answers[p.Name].Current(own) {
			return l.await(ctx, func(e *engine) raft.Future { return e.AddVoter(id, address, 0, enqueueTimeout) })
		}
		if own.Phase != Leading || !l.sleep(askEvery) {
			return ErrNotLeader
		}
		if ctx.Err() != nil {
			return fmt.Errorf("%s has not caught up: %w", p.Name, ctx.Err())
		}
	}
}

// MayFollow returns an error unless p could be added once the named member is removed. Only the leader can tell.
func (l *Log) MayFollow(ctx context.Context, name string, p Peer) error {
	own, err := l.beginChange(ctx)
	if err != nil {
		return err
	}
	defer l.changing.Release(1)
	if _, seated := own.Seat(name); !seated {
		return nil // Removing it changes nothing.
	}
	own.Seats = slices.DeleteFunc(slices.Clone(own.Seats), func(s Seat) bool { return s.Peer.Name == name })
	return l.checkNewcomer(own, p)
}

// beginChange takes the lock on membership, and returns a standing that reflects every committed change.
func (l *Log) beginChange(ctx context.Context) (Standing, error) {
	// The change under way may be this caller's own, given up a moment ago and not yet unwound.
	if err := l.changing.Acquire(ctx, 1); err != nil {
		return Standing{}, fmt.Errorf("another change of members is under way: %w", err)
	}
	if err := l.Barrier(ctx); err != nil {
		l.changing.Release(1)
		return Standing{}, err
	}
	return l.Standing(), nil
}

// checkNewcomer insists on an answer, because every restart waits for everyone who has a seat.
func (l *Log) checkNewcomer(own Standing, p Peer) error {
	if err := p.Validate(); err != nil {
		return err
	}
	seat, seated := own.Seat(p.Name)
	switch {
	case slices.Contains(own.Removed, p.Name):
		return fmt.Errorf("%q was removed, and a name is never used again: choose another", p.Name)
	case seated && seat.Peer != p:
		return fmt.Errorf("%v is already a member; to move it, change its address in every member's settings", seat.Peer)
	case seat.Voter:
		return nil
	case !seated && len(own.Seats) >= MaxMembers:
		return errors.New("the cluster has five members: remove one first")
	}
	if err := own.AddressFree(p, ""); err != nil {
		return err
	}
	answers, errs := l.ask([]Peer{p})
	if err := errs[p.Name]; err != nil {
		return fmt.Errorf("%s is %w; start it with an empty data folder: %w", p.Name, ErrLagging, err)
	}
	if cluster := answers[p.Name].Cluster; cluster != 0 && cluster != own.Cluster {
		return fmt.Errorf("%s belongs to another cluster, %016x", p.Name, uint64(cluster))
	}
	return l.checkVoters(own)
}

// checkVoters lets a cluster grow past three only while all answer, and know the restart rule for five.
func (l *Log) checkVoters(own Standing) error {
	if own.Spare() == 0 {
		return nil
	}
	answers, errs := l.ask(own.Voters())
	for _, p := range own.Voters() {
		switch a, answered := answers[p.Name]; {
		case errs[p.Name] != nil:
			return fmt.Errorf("%s is %w: start it, or remove it first", p.Name, ErrLagging)
		case answered && a.Process == 0:
			return fmt.Errorf("%s is of a release that allows only three members: upgrade it first", p.Name)
		}
	}
	return nil
}

// addListedMembers is for [Options.AddsMembers].
func (l *Log) addListedMembers() {
	for l.sleep(lookEvery) {
		for _, p := range l.options.Members {
			if own := l.Standing(); own.Phase != Leading || own.Votes(p.Name) {
				continue
			}
			if err := l.Add(l.ctx, p); err != nil {
				l.options.Logger.Warn("can't add a member yet", "name", p.Name, "cause", err)
				l.sleep(remindEvery)
			}
		}
	}
}

// StepDown hands the lead to the fittest member that is up to date, and no less ready than this one.
func (l *Log) StepDown(ctx context.Context) error {
	own := l.Standing()
	if own.Phase != Leading {
		return ErrNotLeader
	}
	answers, _ := l.ask(own.Voters())
	to, found := fittest(slices.DeleteFunc(own.fellowVoters(answers), func(a Standing) bool { return !a.Current(own) || a.Readiness > own.Readiness }))
	if !found {
		return fmt.Errorf("every other member is %w", ErrLagging)
	}
	seat, _ := own.Seat(to.Name)
	return l.HandOver(ctx, seat.Peer)
}

// HandOver passes the lead to one member.
func (l *Log) HandOver(ctx context.Context, to Peer) error {
	return l.await(ctx, func(e *engine) raft.Future {
		return e.LeadershipTransferToServer(raft.ServerID(to.Name), raft.ServerAddress(to.Address))
	})
}
