// Package check judges a run's history against the four promises. It shares no decision code with the product:
// it works out each node's lease, honoured target and amount for itself, from the messages that crossed the link.
//
// Almost every check needs only one node's record and the scheduler's events about that node, so a fleet is judged
// node by node, in parallel or on different machines, and the [Findings] are merged.
package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Name is a kind of violation.
type Name uint8

// The violations.
const (
	Restore Name = iota
	OverGrant
	Overlent
	StaleAccepted
	GrewWhileCutOff
	OutlivedLease
	Lost
	Duplicated
	Withheld // A part of Restore, which never fires without that.
	// Names is how many kinds there are.
	Names
)

func (n Name) String() string {
	return [...]string{
		"restore", "over_grant", "overlent", "stale_accepted", "grew_while_cut_off", "outlived_lease", "lost",
		"duplicated", "withheld",
	}[n%Names]
}

// Violation is one broken promise, with what shows it.
type Violation struct {
	Name     Name
	Node     int
	At       time.Duration
	Evidence string
}

// examplesKept is how many violations of each kind keep their evidence.
const examplesKept = 5

// Findings is what the checks found, and how much they had to look at.
type Findings struct {
	Counts   [Names]int64 // A state that lasts counts once, however long.
	Examples []Violation  // The earliest few of each kind.

	Renewals     int64
	Starts       int64
	Acknowledged int64
	// Unsettled counts containers whose end was not yet due at the scheduler when the run finished.
	Unsettled int64
	// Unrecorded counts nodes whose steps cover too little of the time for which they were up.
	Unrecorded int64
	// Starved counts nodes whose simulation waited too long for a CPU.
	Starved int64
	// Stranded counts ends that could not be judged: their node had lost its link, with no fault to explain that, and the run
	// finished before node_lost was due.
	Stranded int64
}

func (f *Findings) add(name Name, node int, at time.Duration, format string, args ...any) {
	if f.Counts[name]++; f.Counts[name] <= examplesKept {
		f.Examples = append(f.Examples, Violation{name, node, at, fmt.Sprintf(format, args...)})
	}
}

// Merge adds o to f. The result does not depend on the order of the merges.
func (f *Findings) Merge(o *Findings) {
	for name, n := range o.Counts {
		f.Counts[name] += n
	}
	f.Renewals += o.Renewals
	f.Starts += o.Starts
	f.Acknowledged += o.Acknowledged
	f.Unsettled += o.Unsettled
	f.Unrecorded += o.Unrecorded
	f.Starved += o.Starved
	f.Stranded += o.Stranded
	if len(o.Examples) == 0 {
		return
	}
	f.Examples = append(f.Examples, o.Examples...)
	slices.SortFunc(f.Examples, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Node, b.Node), cmp.Compare(a.Name, b.Name),
			cmp.Compare(a.Evidence, b.Evidence))
	})
	var kept [Names]int
	f.Examples = slices.DeleteFunc(f.Examples, func(v Violation) bool {
		kept[v.Name%Names]++
		return kept[v.Name%Names] > examplesKept
	})
}

// latch turns a state that lasts into one event.
type latch bool

// rises reports whether the state has just begun.
func (l *latch) rises(now bool) bool {
	was := *l
	*l = latch(now)
	return now && !bool(was)
}

// ms rounds a time for evidence.
func ms(d time.Duration) time.Duration { return d.Round(time.Millisecond) }
