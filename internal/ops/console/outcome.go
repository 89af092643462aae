package console

import (
	"fmt"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/ops/explain"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// bearableHarm is the share of all nodes' time in which services may be hurt, before the answer is yes. It is the benchmarks' bound on slo_miss.
const bearableHarm = 0.001

// outcome is what lending gained and cost over some time. Its fields are exported so that it can be sent.
type outcome struct {
	Seconds                   float64 // For which it has samples.
	Capacity, Services, Batch float64 // In core-seconds.
	Delivered, Killed         float64 // Likewise, of the containers that ended.
	Nodes, Probed, Slow, Hurt float64 // In node-seconds.
	Unmeasured                float64 // Likewise.
	MostHurt                  uint32  // Nodes at once.
	MostHurtAt                time.Time
}

// outcomeOf takes a sample to stand for the span before it.
func outcomeOf(now time.Time, span time.Duration, t *pb.Totals) outcome {
	s, split := span.Seconds(), explain.SplitOf(t)
	return outcome{
		Seconds: s, Capacity: s * split.Capacity.CPU.Cores(), Services: s * split.Services.CPU.Cores(), Batch: s * split.Batch.CPU.Cores(),
		Nodes: s * float64(t.GetNodes()), Probed: s * float64(t.GetProbedNodes()),
		Slow: s * float64(t.GetSlowNodes()), Hurt: s * float64(t.GetHurtNodes()), MostHurt: t.GetHurtNodes(), MostHurtAt: now,
		Unmeasured: s * float64(t.GetUnmeasuredNodes()),
	}
}

func (o *outcome) add(more outcome) {
	o.Seconds, o.Capacity, o.Services = o.Seconds+more.Seconds, o.Capacity+more.Capacity, o.Services+more.Services
	o.Batch, o.Delivered, o.Killed, o.Unmeasured = o.Batch+more.Batch, o.Delivered+more.Delivered, o.Killed+more.Killed, o.Unmeasured+more.Unmeasured
	o.Nodes, o.Probed, o.Slow, o.Hurt = o.Nodes+more.Nodes, o.Probed+more.Probed, o.Slow+more.Slow, o.Hurt+more.Hurt
	if more.MostHurt > o.MostHurt {
		o.MostHurt, o.MostHurtAt = more.MostHurt, more.MostHurtAt
	}
}

// answers returns what was gained, and then whether services were hurt, over the last hour and the last day.
func answers(h *History, pool string) []tile {
	var gains, harms []tile
	for i, period := range [len(windows)]string{1: "hour", 2: "day"} {
		if period == "" {
			continue
		}
		sum := timeline{points: h.read(pool, i)}.sum()
		gain, harm := gainOf(&sum), sum.outcome.harm()
		if sum.outcome.Nodes == 0 {
			gain = tile{Figure: "–", Detail: "no node has reported yet"}
			harm = gain
		}
		when, seen := "last "+period, time.Duration(sum.outcome.Seconds)*time.Second
		if seen < windows[i].length-2*windows[i].step {
			when += " (" + explain.Span(seen) + " seen)"
		}
		gain.Label, gain.Link = "Work gained: "+when, link("usage", "pool", pool, "period", "last "+period)
		harm.Label, harm.Link = "Services hurt: "+when, link("nodes", "pool", pool, "sort", "pressure")
		gains, harms = append(gains, gain), append(harms, harm)
	}
	return append(gains, harms...)
}

// gainOf counts a container's own CPU once it has ended. Batch's as a whole includes upkeep, and work that may yet be lost.
func gainOf(sum *point) tile {
	o, hour := sum.outcome, time.Hour.Seconds()
	if o.Delivered == 0 && sum.ends[container.Exited] > 0 {
		return tile{Figure: "–", Detail: "no CPU time was counted for the containers that ended; that needs every broker at 0.5.0 or later"}
	}
	return tile{Figure: hours(o.Delivered / hour), Unit: "core-hours", Class: "batch", Detail: fmt.Sprintf(
		"Batch used %s in all, and kills lost %s. It took the CPU's use from %s to %s, and %s ran to the end.",
		hours(o.Batch/hour), hours(o.Killed/hour), explain.Percent(o.Services, o.Capacity), explain.Percent(o.Services+o.Batch, o.Capacity),
		explain.Plural(sum.ends[container.Exited], "container"))}
}

func (o *outcome) harm() tile {
	t := tile{Figure: "No", Class: "good"}
	said := []string{"None was slow while batch used its node."}
	if o.Unmeasured > o.Nodes/2 {
		t, said[0] = tile{Figure: "Not known", Class: "poor"}, "None was seen to be slow."
	}
	if o.Hurt > 0 {
		t = tile{Figure: "Rarely", Class: "poor", Unit: fineShare(o.Hurt/o.Nodes) + " of the nodes' time"}
		said[0] = fmt.Sprintf("One was slow beside batch for %s node-minutes, and on %s at once at %s UTC.",
			hours(o.Hurt/60), explain.Plural(o.MostHurt, "node"), o.MostHurtAt.UTC().Format("15:04"))
	}
	if o.Hurt > bearableHarm*o.Nodes {
		t.Figure, t.Class = "Yes", "bad"
	}
	if o.Slow > o.Hurt {
		said = append(said, fmt.Sprintf("With batch out of the way, one was slow %s of the time.", fineShare((o.Slow-o.Hurt)/o.Nodes)))
	}
	if o.Probed < 0.995*o.Nodes {
		said = append(said, fmt.Sprintf("%s of nodes have no latency probe.", explain.Percent(o.Nodes-o.Probed, o.Nodes)))
	}
	if o.Unmeasured > 0.005*o.Nodes {
		said = append(said, explain.Percent(o.Unmeasured, o.Nodes)+" can't read CPU pressure either: see 'sublet doctor'.")
	}
	t.Detail = strings.Join(said, " ")
	return t
}

// fineShare writes a percentage that may be tiny.
func fineShare(share float64) string { return hours(100*share) + "%" }
