package placement

import (
	"cmp"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	v1 "sublet.example/sublet/proto/sublet/v1"
)

// otherTeams is the policy's entry for each team that has none.
const otherTeams = "*"

// Roster is the teams of a pool's policy, by their own names and by their members'.
type Roster map[string]*v1.Team

// NewRoster indexes a policy's teams.
func NewRoster(teams []*v1.Team) Roster {
	r := Roster{}
	for _, team := range teams {
		r[team.GetName()] = team
		for _, member := range team.GetMembers() {
			r[member] = team
		}
	}
	return r
}

// Entry returns the policy's entry for a team, which may be nil.
func (r Roster) Entry(team string) *v1.Team {
	if entry := r[team]; entry.GetName() == team { // A name that has since become a member still has work in a team of its own.
		return entry
	}
	return r[otherTeams]
}

// Terms returns what a team is entitled to.
func (r Roster) Terms(team string) Terms {
	entry := r.Entry(team)
	return Terms{Weight: cmp.Or(entry.GetWeight(), 1), Quota: grant.Total(apipb.ResourcesFrom(entry.GetQuota()))}
}
