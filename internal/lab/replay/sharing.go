package replay

import (
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/node/planner"
)

// judgedSharing returns the terms that a run under some fleet policies is judged by: the most patient that any pool ever has.
func judgedSharing(changes []PolicyChange) (judged grant.Sharing, err error) {
	if !slices.ContainsFunc(changes, func(c PolicyChange) bool { return c.At == 0 }) {
		judged = grant.DefaultSharing
	}
	for _, change := range changes {
		checked, err := policy.Parse(change.Source)
		if err != nil {
			return judged, err
		}
		for _, p := range checked.Pools() {
			judged.Patience, judged.Growing = max(judged.Patience, p.Sharing().Patience), judged.Growing || p.Sharing().Growing
		}
	}
	return judged, nil
}

// neverOvercommitting has a rule lend as with "overcommit: false", whatever fleet policies the run draws.
func neverOvercommitting(inner planner.Maker) planner.Maker {
	return func(history []byte) planner.Policy { return noOvercommit{inner(history)} }
}

type noOvercommit struct{ planner.Policy }

func (p noOvercommit) Decide(in *planner.Inputs, d *planner.Decision) {
	in.Sharing.Patience = 0 // The agent owns these, so its heartbeat and its successor get the change too.
	p.Policy.Decide(in, d)
}

// WithoutOvercommit returns the trial in a pool that does not overcommit CPU.
func (t Trial) WithoutOvercommit() Trial {
	t.Scenario = "overcommit: false\n" + t.Scenario
	return t
}
