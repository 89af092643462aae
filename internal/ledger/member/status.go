package member

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"

	"sublet.example/sublet/internal/raftlog"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

// Report is one member's answer to a question about itself.
type Report struct {
	Peer     Peer
	Standing raftlog.Standing
	Error    string // Why there is no Standing.
}

// Status is the members' reports, in the order of their names.
type Status []Report

// Status asks every member, and any that their answers name. It needs no leader, and takes at most a few seconds.
func (c *Client) Status(ctx context.Context) Status {
	var status Status
	for ctx.Err() == nil {
		_, remotes := c.view()
		status = slices.DeleteFunc(status, func(r Report) bool {
			return !slices.ContainsFunc(remotes, func(o *remote) bool { return o.peer == r.Peer })
		})
		remotes = slices.DeleteFunc(remotes, func(r *remote) bool { return status.find(r.peer.Name) != nil })
		if len(remotes) == 0 {
			break
		}
		status = append(status, c.reports(ctx, remotes)...)
	}
	slices.SortFunc(status, func(a, b Report) int { return strings.Compare(a.Peer.Name, b.Peer.Name) })
	return status
}

// Await asks for the status until check accepts it. If ctx ends first, it returns check's last objection.
func (c *Client) Await(ctx context.Context, check func(Status) error) error {
	for objection := context.DeadlineExceeded; ; pause(ctx, nil, 2*retryEvery) {
		status := c.Status(ctx)
		if ctx.Err() != nil {
			return objection
		}
		if objection = check(status); objection == nil {
			return nil
		}
	}
}

func (c *Client) reports(ctx context.Context, remotes []*remote) []Report {
	ctx, cancel := context.WithTimeout(ctx, 2*connectTimeout)
	defer cancel()
	reports := make([]Report, len(remotes))
	var asking sync.WaitGroup
	for i, r := range remotes {
		asking.Go(func() {
			s, err := r.standing(ctx, &pb.StatusRequest{})
			if err != nil {
				reports[i] = Report{Peer: r.peer, Error: plain(err).Error()}
				return
			}
			c.hear(r, s)
			reports[i] = Report{Peer: r.peer, Standing: s}
		})
	}
	asking.Wait()
	return reports
}

func (s Status) find(name string) *Report {
	if i := slices.IndexFunc(s, func(r Report) bool { return r.Peer.Name == name }); i >= 0 {
		return &s[i]
	}
	return nil
}

// Has returns an error unless the named members were asked.
func (s Status) Has(names ...string) error {
	for _, name := range names {
		if s.find(name) == nil {
			return fmt.Errorf("%q is not a member", name)
		}
	}
	return nil
}

// MayReplace returns an error if adding the newcomer would not make up for removing the other. Once that one has no seat,
// the newcomer may have one: an earlier try gave it. Asked is the status that the newcomer gave.
func (s Status) MayReplace(old string, newcomer Peer, asked Status) error {
	var newest raftlog.Standing
	for _, r := range slices.Concat(s, asked) {
		if slices.Contains(r.Standing.Removed, newcomer.Name) {
			return fmt.Errorf("%q was removed, and a name is never used again", newcomer.Name)
		}
		// A stranger's log may be the longest, and brings its own peers into the status. So all must agree.
		if r.Peer.Name == old || r.Standing.Cluster == 0 {
			continue
		}
		if newest.Cluster != 0 && r.Standing.Cluster != newest.Cluster {
			if own := asked.find(newcomer.Name); own == nil || own.Standing.Cluster == 0 {
				return fmt.Errorf("%q and %q belong to different clusters", newest.Name, r.Peer.Name)
			}
			return fmt.Errorf("%q belongs to another cluster; start it with an empty folder", newcomer.Name)
		}
		if r.Standing.Last.Index >= newest.Last.Index {
			newest = r.Standing
		}
	}
	_, stays := newest.Seat(old)
	if _, seated := newest.Seat(newcomer.Name); seated && stays {
		return fmt.Errorf("%q is a member already, and the new one needs a new name", newcomer.Name)
	}
	return newest.AddressFree(newcomer, old)
}

// Answers returns an error unless the named member answered.
func (s Status) Answers(name string) error {
	if r := s.find(name); r != nil && r.Error != "" {
		return fmt.Errorf("%s does not answer: %s", name, r.Error)
	}
	return s.Has(name)
}

// Leader returns the standing of the member that leads in the latest term.
func (s Status) Leader() (leader raftlog.Standing, ok bool) {
	for _, r := range s {
		if r.Standing.Phase == raftlog.Leading && r.Standing.Term > leader.Term {
			leader, ok = r.Standing, true
		}
	}
	return leader, ok
}

// trouble says why a member can't be counted on now, or returns "". It need not reach those that are leaving.
func (s Status) trouble(name string, leaving ...string) string {
	if err := s.Answers(name); err != nil {
		return err.Error()
	}
	switch r := s.find(name); {
	case r.Standing.Waiting != "":
		return fmt.Sprintf("%s is %s: %s", name, r.Standing.Phase, r.Standing.Waiting)
	case slices.ContainsFunc(s, func(o Report) bool { return o.Standing.Shuns(name) }):
		return name + " has only just come back"
	case r.Standing.Stalled():
		return r.Standing.Slowness(name)
	}
	own := s.find(name).Standing
	for _, other := range own.Unreached {
		if !slices.Contains(leaving, other) && s.Answers(other) == nil {
			return fmt.Sprintf("%s can't reach %s", name, other)
		}
	}
	for _, other := range own.LosesLarge {
		if !slices.Contains(leaving, other) {
			return raftlog.LosesLargePackets(name, other)
		}
	}
	if leader, led := s.Leader(); led && name != leader.Name && !own.Current(leader) {
		return strings.TrimSuffix(name+" is not keeping up with the leader: "+own.Slowness(name), ": ")
	}
	return ""
}

// Problems returns what an operator should know, worst first. A healthy ledger has none.
func (s Status) Problems() []string {
	var problems []string
	for _, r := range s {
		if trouble := cmp.Or(s.trouble(r.Peer.Name), r.Standing.Slowness(r.Peer.Name)); trouble != "" {
			problems = append(problems, trouble)
		}
	}
	leader, led := s.Leader()
	switch {
	case !led:
		return slices.Insert(problems, 0, "THE LEDGER HAS NO LEADER: no work can start, and grants are running out")
	case s.absentNewcomer(leader) != nil:
		return append(problems, "DO NOT RESTART ANOTHER MEMBER: "+s.absentNewcomer(leader).Error())
	case len(leader.Voters()) == 1:
		return problems
	case len(leader.Voters()) == 2:
		return append(problems, "there are only two members, and the ledger stops if either does: add a third")
	case len(leader.Voters()) == 4 && len(s.troubles(leader)) == 0:
		return append(problems, "there are four members, which can spare only one: add a fifth, or remove one")
	case len(problems) == 0, len(s.troubles(leader)) < leader.Spare():
		return problems
	case s.vouchers() == 2 && len(leader.Voters()) <= 3:
		return append(problems, "the ledger stops while another member is down. Either can restart, but not both at once")
	case s.vouchers() > 2:
		return append(problems, "the ledger stops while another member is down. Any one can restart, but not two at once")
	default:
		return append(problems, "DO NOT RESTART ANOTHER MEMBER: it would wait for an absent one, and the ledger would stop until then")
	}
}

// troubles returns that of each voter that has one, and is not leaving.
func (s Status) troubles(leader raftlog.Standing, leaving ...string) (all []string) {
	for _, p := range leader.Voters() {
		if trouble := s.trouble(p.Name, leaving...); trouble != "" && !slices.Contains(leaving, p.Name) {
			all = append(all, trouble)
		}
	}
	return all
}

// absentNewcomer returns an error if a member that has a seat but no vote is silent, and is not leaving. No quorum
// needs it, but a starting member can't tell that.
func (s Status) absentNewcomer(leader raftlog.Standing, leaving ...string) error {
	for _, seat := range leader.Seats {
		if name := seat.Peer.Name; !seat.Voter && !slices.Contains(leaving, name) && s.Answers(name) != nil {
			return fmt.Errorf("a starting member waits for %s, whose `sublet ledger add` has not finished: start it, or remove it", name)
		}
	}
	return nil
}

// InZone returns the names of the members that say they are in a zone.
func (s Status) InZone(zone string) (names []string) {
	for _, r := range s {
		if r.Standing.Zone == zone {
			names = append(names, r.Peer.Name)
		}
	}
	return names
}

// ZoneLosses returns what the loss of each zone would cost now. With no leader there is nothing left to lose.
func (s Status) ZoneLosses() []raftlog.ZoneLoss {
	leader, _ := s.Leader()
	var voters []raftlog.Site
	for _, r := range s {
		if own := r.Standing; leader.Votes(r.Peer.Name) {
			voters = append(voters, raftlog.Site{Name: r.Peer.Name, Zone: own.Zone, Well: true})
		}
	}
	losses := raftlog.ZoneLosses(voters)
	for i, loss := range losses { // A broken link to that zone is no trouble without it.
		losses[i].Left -= len(s.troubles(leader, loss.Members...))
	}
	return losses
}

func (s Status) vouchers() (n int) {
	for _, r := range s {
		if r.Standing.Vouches() {
			n++
		}
	}
	return n
}

// OKToStop returns nil if the ledger would carry on without the named members, and they could start again.
func (s Status) OKToStop(names ...string) error {
	if err := s.Has(names...); err != nil {
		return err
	}
	leader, led := s.Leader()
	who := strings.Join(names, " and ")
	if !led {
		return fmt.Errorf("the ledger has no leader, and may need %s to elect one", who)
	}
	staying := slices.DeleteFunc(leader.Voters(), func(p Peer) bool { return slices.Contains(names, p.Name) })
	switch troubles := s.troubles(leader, names...); {
	case len(staying) < leader.Quorum() && leader.Spare() == 0:
		return fmt.Errorf("the ledger has fewer than three members, and would stop with %s", who)
	case len(staying) < leader.Quorum():
		return fmt.Errorf("the ledger needs %d of its %d members, and would stop with %s", leader.Quorum(), len(leader.Voters()), who)
	case len(staying)-len(troubles) < leader.Quorum():
		return fmt.Errorf("the ledger would stop with %s, because %s", who, strings.Join(troubles, ", and "))
	}
	if err := s.absentNewcomer(leader, names...); err != nil {
		return fmt.Errorf("%s could not start again, because %w", who, err)
	}
	return nil
}
