package member_test

import (
	"flag"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/kit/netfault"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member/membertest"
	"sublet.example/sublet/internal/pki"
)

var (
	paceFor   = flag.Duration("pace-for", 20*time.Second, "how long each rate of BenchmarkCommit runs")
	roundTrip = flag.Duration("round-trip", 0, "between the members of BenchmarkCommit")
	syncDelay = flag.Duration("sync-delay", 0, "added to each of their syncs")
)

// BenchmarkCommit offers a fixed rate of commands, a batch each millisecond, from a client outside the members. Each
// container takes three: its intent, its start and its end. Latency runs from when a batch was due.
func BenchmarkCommit(b *testing.B) {
	for _, rate := range []int{3_000, 120_000, 300_000} {
		b.Run(fmt.Sprint(rate), func(b *testing.B) { pace(b, rate/3000) })
	}
}

func pace(b *testing.B, containersPerBatch int) {
	const nodes = 20_000
	c := membertest.Run(b, "a", "b", "c")
	w := membertest.NewWriter(b, c.Client(pki.Broker))
	for _, name := range c.Names {
		c.Spoil(netfault.Conditions{Delay: *roundTrip}, name, c.Names...)
		c.OnSync(name, func() { time.Sleep(*syncDelay) })
	}
	var attach ledger.Batch
	for i := range nodes {
		attach.Attaches = append(attach.Attaches, ledger.Attach{Node: fmt.Sprint("node-", i), Machine: "m", Incarnation: 1, Attempt: 1})
	}
	attached, err := w.Commit(b.Context(), attach)
	check(b, err)

	var head atomic.Uint64
	batchAt := func(tick int) (batch ledger.Batch) {
		cursor := grant.Cursor{Cluster: w.Session.Cluster, Seq: head.Load()}
		batch.Tick = &ledger.Tick{Heartbeats: []ledger.Heartbeat{{Session: w.Session, Confirm: cursor}}}
		at := func(age, i int) (container.ID, grant.Epoch) {
			n := (tick-age)*containersPerBatch + i
			return container.ID(fmt.Sprint("task-0123456789-", n)), attached.Attaches[max(n, 0)%nodes].Epoch
		}
		for i := range containersPerBatch {
			id, epoch := at(0, i)
			batch.Allocates = append(batch.Allocates, ledger.Allocate{
				ID: id, Session: w.Session, Cursor: cursor, Node: "node-12345", Epoch: epoch, Digest: 1 << 60,
				Request: grant.Resources{CPU: grant.Core, Memory: 2 * grant.GiB},
			})
			id, epoch = at(1000, i)
			batch.Changes = append(batch.Changes, ledger.Change{Epoch: epoch, ID: id, State: container.Running})
			id, epoch = at(2000, i)
			batch.Changes = append(batch.Changes, ledger.Change{Epoch: epoch, ID: id, State: container.Ended, End: container.End{Reason: container.Exited}})
		}
		return batch
	}

	waits, began := make([]time.Duration, paceFor.Milliseconds()), time.Now()
	var commits sync.WaitGroup
	for tick := range waits {
		due := began.Add(time.Duration(tick) * time.Millisecond)
		time.Sleep(time.Until(due))
		commits.Go(func() {
			result, err := w.Commit(b.Context(), batchAt(tick))
			if waits[tick] = time.Since(due); err != nil || result.Verdict != ledger.Done {
				b.Error(result, err)
				return
			}
			head.Store(result.Pools[0].Head)
		})
	}
	commits.Wait()
	b.ReportMetric(float64(3*containersPerBatch*len(waits))/time.Since(began).Seconds(), "commands/s")
	slices.Sort(waits)
	for unit, share := range map[string]float64{"p50-ms": 0.5, "p99-ms": 0.99, "max-ms": 1} {
		b.ReportMetric(waits[int(share*float64(len(waits)-1))].Seconds()*1000, unit)
	}
	b.ReportMetric(0, "ns/op")
}
