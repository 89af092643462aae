package ledger

import (
	"testing"
	"time"
	"unique"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

func TestARecordGivesBackAnyUsageAndHoldsAnOrdinaryOneItself(t *testing.T) {
	const now, day = 1_800_000_000_000, 86_400_000
	for name, c := range map[string]struct {
		usage  container.Usage
		inline bool
	}{
		"none":        {container.Usage{}, true},
		"ordinary":    {container.Usage{Started: now, Ended: now + 40*day, CPU: time.Hour, Memory: 1 << 50, PeakMemory: 900 * grant.GiB, Squeezed: time.Hour}, true},
		"long":        {container.Usage{Started: now, Ended: now + 60*day}, false},
		"large":       {container.Usage{Started: now, Ended: now, PeakMemory: 2048 * grant.GiB}, false},
		"odd peak":    {container.Usage{PeakMemory: 5}, false},
		"a bad clock": {container.Usage{Started: -5, Ended: -9}, false},
	} {
		r := record{node: unique.Make("n"), state: container.Ended}
		r.setEnd(container.End{Reason: container.Exited, Usage: c.usage})
		equal(t, name, r.public([]Pool{{}}).End.Usage, c.usage)
		equal(t, name+" is held inline", r.remarks == nil, c.inline)
	}
}

func TestAPoolCountsTheCPUOfItsEndsOnceEveryMemberWould(t *testing.T) {
	r := newRig(DefaultLimits)
	node := r.attach("n")
	for _, id := range []container.ID{"before the upgrade", "killed", "finished", "delivered", "lost"} {
		r.allocate(id, node)
	}
	r.head.Format = Format3
	end := func(id container.ID, why container.Reason, format uint32) {
		change := Change{Epoch: node, ID: id, State: container.Ended, End: container.End{Reason: why, Usage: container.Usage{CPU: time.Second}}}
		r.Apply(&Entry{Term: 1, Format: format, Batches: []Batch{r.sign(Batch{Changes: []Change{change, change}})}})
	}
	end("before the upgrade", container.Drained, Format3)
	end("killed", container.Drained, Format4)
	end("finished", container.Exited, Format4)
	equal(t, "milliseconds", r.head.Pools[0].KilledCPUMillis, 1000)
	end("delivered", container.Exited, Format5)
	end("lost", container.NodeLost, Format5)
	equal(t, "milliseconds delivered", r.head.Pools[0].DeliveredCPUMillis, 1000)
}
