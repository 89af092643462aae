//go:build linux

package judge

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/lab/audit/record"
)

// The longest pause that the loss of a whole zone may cost, and any other fault of one.
const wholeZoneBound, partialZoneBound = 3 * time.Second, 10 * time.Second

// zoneCostsAPause: while one zone has a fault, new ids are decided, or new tasks acknowledged, with no long gap.
func zoneCostsAPause(f *facts, r *Result) {
	var done []record.Time
	for _, s := range f.stories {
		if len(s.asks) > 0 {
			done = append(done, min(s.admitted, s.refused))
		}
	}
	for _, t := range f.tasks.byKey {
		if len(t.answers) > 0 {
			done = append(done, t.answers[0].at)
		}
	}
	slices.Sort(done)
	for _, x := range f.zoneFaults {
		bound := partialZoneBound
		if slices.Contains([]record.Harm{record.Kill, record.Wipe, record.Rollback, record.Pause, record.Partition}, x.Harm) {
			bound = wholeZoneBound
		}
		r.Cases++
		from, _ := slices.BinarySearch(done, x.From)
		until, _ := slices.BinarySearch(done, x.until)
		last := x.From
		for _, at := range append(done[from:until:until], x.until) {
			if r.Longest = max(r.Longest, at-last); at-last > bound+f.skew {
				r.violate(last, "nothing was done for %v, from %v into the %s of the zone of %v", at-last, last-x.From, x.Harm, x.Targets)
			}
			last = at
		}
	}
}
