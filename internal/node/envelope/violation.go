package envelope

import (
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// violation is the clock of the first promise. It covers the times at which batch may have made a service miss its latency target,
// with no calm second between them. The manual calls such an SLO violation a disturbance.
type violation struct {
	began, last mono.Time
	inherited   bool // Another process may have seen it begin, long before began.
}

// mark notes that a service may have been hurt at any time from since until now.
func (v *violation) mark(since, now mono.Time) {
	overlong := since.Sub(v.began) >= reclaim.Restore // Some marks were mistaken, or it is too late anyway.
	if !v.ongoing(now) || overlong {
		v.began, v.inherited = since, false
	}
	v.began, v.last = min(v.began, since), now
}

// ongoing reports whether harm at this time might still belong to the violation.
func (v *violation) ongoing(now mono.Time) bool { return v.last != 0 && now.Sub(v.last) < reclaim.Calm }
