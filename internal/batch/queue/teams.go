package queue

import (
	"cmp"
	"errors"
	"fmt"
	"strings"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/batch/placement"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

const (
	// DefaultTeam has the tasks of operators and schedulers that are members of no other.
	DefaultTeam = "default"
	// submitters begins the name of each owner that sees only its own tasks. Owners are stored as ROLE/NAME.
	submitters = "submitter/"
)

// ErrNotAllowed means that the policy does not let a team do something. Nothing was changed.
var ErrNotAllowed = errors.New("the pool's policy does not allow it")

// teams is what the policy says of teams. The queue stores it, so that it holds while no broker can be reached.
type teams struct {
	policy     *pb.Teams
	byName     placement.Roster
	numbers    map[string]placement.Team
	useSavedAt mono.Time // See noteRecentUse.
}

// SetTeams takes the policy's teams, and has them stored if they have changed. It ignores those of a broker that is behind.
func (c *Core) SetTeams(policy *pb.Teams) {
	behind := policy.GetCluster() == c.policy.GetCluster() && policy.GetPolicyVersion() < c.policy.GetPolicyVersion()
	if !behind && !proto.Equal(policy, c.policy) {
		c.ReplayTeams(policy)
		c.unsaved.Teams = policy
	}
}

// ReplayTeams is [Core.Replay] for teams. Nil changes nothing.
func (c *Core) ReplayTeams(policy *pb.Teams) {
	if policy == nil {
		return
	}
	c.policy, c.byName = policy, placement.NewRoster(policy.GetTeams())
	for name := range c.numbers {
		c.setTerms(name)
	}
}

func (c *Core) setTerms(name string) {
	terms := c.byName.Terms(name)
	terms.First = name == c.pressing
	if c.isHeldBack(name) {
		terms.Quota.Memory = 1 // No task fits a byte.
	}
	c.placer.SetTerms(c.teamNumber(name), terms)
}

// Terms returns the policy's entry for a team, which may be nil.
func (s *teams) Terms(team string) *v1.Team { return s.byName.Entry(team) }

// teamOf returns an owner's team. A submitter that the policy does not name is a team by itself.
func (s *teams) teamOf(owner string) string {
	_, name, _ := strings.Cut(owner, "/")
	switch team := s.byName[name]; {
	case team != nil:
		return team.GetName()
	case ScopeOf(owner) != "":
		return name
	}
	return DefaultTeam
}

func (c *Core) teamNumber(name string) placement.Team {
	number, known := c.numbers[name]
	if !known {
		number = placement.Team(len(c.numbers))
		c.numbers[name], c.singles = number, append(c.singles, new(workload))
		c.setTerms(name)
	}
	return number
}

// allowed returns a priority, lowered to a team's highest. Nodes reclaim the lowest of any team first, so where the policy
// sets no highest, a submitter's is the default priority.
func (s *teams) allowed(owner, team string, priority int32) int32 {
	terms := s.Terms(team)
	if terms != nil && terms.MaxPriority != nil || ScopeOf(owner) != "" {
		return min(priority, terms.GetMaxPriority())
	}
	return priority
}

// checkPriority accepts the default, zero, from any team. It is lowered when the task starts.
func (s *teams) checkPriority(owner, team string, priority int32) error {
	if highest := s.allowed(owner, team, priority); highest < priority && priority != 0 {
		return fmt.Errorf("priority %d: %w: the highest for team %s is %d, unless its max_priority is raised", priority, ErrNotAllowed, team, highest)
	}
	return nil
}

// ScopeOf returns the one owner whose tasks and keys an owner sees, or nothing if it sees everyone's.
func ScopeOf(owner string) string {
	if strings.HasPrefix(owner, submitters) {
		return owner
	}
	return ""
}

// ActingTeam returns the team that an owner names, or its own if it names none.
func (c *Core) ActingTeam(owner, named string) (string, error) {
	own := c.teamOf(owner)
	if named != "" && named != own && ScopeOf(owner) != "" {
		return "", fmt.Errorf("team %s: %w: %s is in team %s", named, ErrNotAllowed, strings.TrimPrefix(owner, submitters), own)
	}
	return cmp.Or(named, own), nil
}

// mayActFor reports false for a submitter that is not in a team, or is no longer.
func (c *Core) mayActFor(owner, team string) bool {
	_, err := c.ActingTeam(owner, team)
	return err == nil
}

// CheckReach fails for a submitter that has left a team, since what goes into and comes out of its tasks there is that team's. The tasks
// from when it was a team by itself stay its own.
func (c *Core) CheckReach(owner, team string) error {
	if owner == submitters+team {
		return nil
	}
	_, err := c.ActingTeam(owner, team)
	return err
}
