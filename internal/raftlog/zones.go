package raftlog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Site is where one voter runs, and whether it is doing its part.
type Site struct {
	Name, Zone string
	Well       bool
}

// ZoneLoss is what would be left if one zone were lost now.
type ZoneLoss struct {
	Zone     string
	Members  []string // In that zone.
	Left, Of int      // The voters outside it that are well, and all voters.
}

// Stops reports whether no quorum would be left.
func (z ZoneLoss) Stops() bool { return 2*z.Left <= z.Of }

func (z ZoneLoss) String() string {
	outcome := "work would go on"
	if z.Stops() {
		outcome = "WORK WOULD STOP"
	}
	return fmt.Sprintf("without zone %s (%s), %d of %d would be left, and %s", z.Zone, strings.Join(z.Members, ", "), z.Left, z.Of, outcome)
}

// ZoneLosses returns the cost of each zone that a voter names, in the order of the zones' names.
func ZoneLosses(voters []Site) (losses []ZoneLoss) {
	in := map[string][]string{}
	for _, v := range voters {
		if v.Zone != "" {
			in[v.Zone] = append(in[v.Zone], v.Name)
		}
	}
	for _, zone := range slices.Sorted(maps.Keys(in)) {
		losses = append(losses, ZoneLoss{zone, in[zone], count(voters, func(v Site) bool { return v.Well && v.Zone != zone }), len(voters)})
	}
	return losses
}

func count[T any](all []T, holds func(T) bool) (n int) {
	for _, one := range all {
		if holds(one) {
			n++
		}
	}
	return n
}
