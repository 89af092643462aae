package ledger

import (
	"fmt"
	"testing"

	"sublet.example/sublet/container"
)

func TestEndsAreDatedAndTheirPagesHoldStillAsMoreCome(t *testing.T) {
	r := newRig(DefaultLimits)
	epoch := r.attach("n")
	end := func(i int) {
		id := container.ID(fmt.Sprint(i * 7 % 30)) // Not in the order of the ids.
		r.allocate(id, epoch)
		batch := r.sign(Batch{Changes: []Change{{Epoch: epoch, ID: id, State: container.Ended, End: container.End{Reason: container.Drained}}}})
		r.Apply(&Entry{Term: 1, Wall: 1000 + int64(i/4), Batches: []Batch{batch}})
	}
	for i := range 10 {
		end(i)
	}
	var all []container.Record
	for f, more := (Filter{Newest: true}), true; more; {
		s := r.Snapshot()
		var page []container.Record
		page, more = s.List(f, 3)
		s.Release()
		all = append(all, page...)
		f.After, f.AfterEndedAt = all[len(all)-1].ID, all[len(all)-1].EndedAt
		end(10 + len(all))
	}
	equal(t, "the pages", idsOf(all), "[3 26 19 12 5 28 21 14 7 0]")
	equal(t, "the first and last times", fmt.Sprint(all[0].EndedAt, all[9].EndedAt), "1002 1000")

	s := r.Snapshot()
	defer s.Release()
	page, _ := s.List(Filter{Newest: true, After: "forgotten", AfterEndedAt: 1000}, 10)
	equal(t, "the page after a forgotten record", idsOf(page), "[21 14 7 0]")
}
