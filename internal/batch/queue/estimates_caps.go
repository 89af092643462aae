package queue

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/estimate"
	"sublet.example/sublet/internal/batch/placement"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

// An estimate heeds so many windows, and judges what each leaves by so many nodes.
const estimatedWindows, windowSample = 32, 64

// outlookOfCaps is what estimates need of the pool's windows.
type outlookOfCaps struct {
	windows []grant.Window
	nodes   []grant.Grant
	cuts    map[grant.Resources][]estimate.Cut // By request. Each has one for each window.
}

func (c *Core) outlookOfCaps() outlookOfCaps {
	o, nodes := outlookOfCaps{windows: c.announced[:min(len(c.announced), estimatedWindows)], cuts: map[grant.Resources][]estimate.Cut{}}, c.session.Nodes()
	for i, sample := 0, min(len(nodes), windowSample); i < sample && len(o.windows) > 0; i++ {
		o.nodes = append(o.nodes, nodes[i*len(nodes)/sample].Grant)
	}
	return o
}

// cutsFor returns what each window does to tasks of some size. What is lent now already shows the one that holds.
func (o *outlookOfCaps) cutsFor(now Time, request grant.Resources) []estimate.Cut {
	if cuts, known := o.cuts[request]; known || len(o.windows) == 0 {
		return cuts
	}
	cuts := make([]estimate.Cut, len(o.windows))
	for i, w := range o.windows {
		var all, left, allowed int64
		for n := range o.nodes {
			g := &o.nodes[n]
			lent, most := g.Target.Max(g.Allocated), w.Cap.Over(g)
			all, left = all+placement.WholeCopies(lent, request), left+placement.WholeCopies(lent.Min(most), request)
			allowed += int64(oneIf(request.Fits(most)))
		}
		cuts[i] = estimate.Cut{From: max(0, unixTime(w.From).sub(now).Seconds()), Until: math.Inf(1), Left: float64(min(1, allowed))}
		if w.Until != 0 {
			cuts[i].Until = unixTime(w.Until).sub(now).Seconds()
		}
		if all > 0 {
			cuts[i].Left = float64(left) / float64(all)
		}
	}
	o.cuts[request] = cuts
	return cuts
}

// show puts in a job's estimate the first window that holds it up. Nothing says what will be lent after one that holds now,
// so a job that can't run in that ends with it or later.
func (o *outlookOfCaps) show(j *estimate.Job, finish *estimate.Finish, m *pb.Estimate) {
	for i, cut := range j.Cuts {
		w := o.windows[i]
		holds := w.From == 0 && (j.Queued > 0 || cut.Left < 1)
		if !holds && (cut.Left >= 1 || !finish.Never && finish.In.Seconds() < cut.From) {
			continue
		}
		if m.Window = w.String(); w.From != 0 {
			m.WindowFrom = timeTo(unixTime(w.From))
		}
		if w.Until != 0 {
			m.WindowUntil = timeTo(unixTime(w.Until))
		}
		if holds && finish.Never && w.Until != 0 {
			*finish = estimate.Finish{In: time.Duration(max(0, cut.Until) * float64(time.Second)), LowerBound: true}
		}
		return
	}
}
