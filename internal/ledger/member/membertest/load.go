package membertest

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/ledger/member"
)

// Pool is where a Writer's containers are.
const Pool = "default"

// Writer plays a broker with one scheduler. It remembers every id that the ledger has acknowledged.
type Writer struct {
	Client  *member.Client
	Session api.Session

	tb     testing.TB
	broker ledger.BrokerID
	seq    atomic.Uint64

	mu    sync.Mutex
	acked []container.ID
}

// NewWriter joins the ledger and opens a session.
func NewWriter(tb testing.TB, client *member.Client) *Writer {
	tb.Helper()
	ctx, cancel := context.WithTimeout(tb.Context(), Patience)
	defer cancel()
	joined, err := client.Commit(ctx, &ledger.Batch{Join: &api.Broker{Name: "writer", Address: "writer.test:7400"}})
	if err != nil {
		tb.Fatal(err)
	}
	w := &Writer{Client: client, Session: api.Session{Cluster: joined.Cluster, Pool: Pool, Number: 1}, tb: tb, broker: joined.Joined}
	if _, err := w.Commit(ctx, ledger.Batch{Opens: []ledger.Open{{Pool: Pool}}}); err != nil {
		tb.Fatal(err)
	}
	return w
}

// Commit signs a batch, adds a tick if it has none, and commits it.
func (w *Writer) Commit(ctx context.Context, batch ledger.Batch) (*ledger.Result, error) {
	const window = 4096 // Far more than are ever in flight.
	batch.Cluster, batch.Broker, batch.Seq = w.Session.Cluster, w.broker, w.seq.Add(1)
	batch.Floor = max(batch.Seq, window) - window
	if batch.Tick == nil {
		batch.Tick = &ledger.Tick{}
	}
	return w.Client.Commit(ctx, &batch)
}

// Try commits the records of n new ids. They are refusals, so each is also an end.
func (w *Writer) Try(ctx context.Context, n int) error {
	var batch ledger.Batch
	for serial := w.seq.Add(1); len(batch.Allocates) < n; {
		batch.Allocates = append(batch.Allocates, ledger.Allocate{
			ID: container.ID(fmt.Sprintf("c-%d-%d-%d", w.broker, serial, len(batch.Allocates))), Session: w.Session,
			Cursor: grant.Cursor{Cluster: w.Session.Cluster}, Node: "node-1", Digest: 1, Refusal: container.NoRoom,
		})
	}
	result, err := w.Commit(ctx, batch)
	if err != nil {
		return err
	}
	if result.Verdict != ledger.Done || result.Allocates[0].Verdict != ledger.Done {
		return fmt.Errorf("the batch was not recorded: %+v", result.Verdict)
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, a := range batch.Allocates {
		w.acked = append(w.acked, a.ID)
	}
	return nil
}

// Write tries until n new ids are acknowledged.
func (w *Writer) Write(n int) {
	w.tb.Helper()
	ctx, cancel := context.WithTimeout(w.tb.Context(), Patience)
	defer cancel()
	for err := w.Try(ctx, n); err != nil; err = w.Try(ctx, n) {
		if ctx.Err() != nil {
			w.tb.Fatal(err)
		}
	}
}

// Load writes from several goroutines until the function that it returns is called, or the test ends.
func (w *Writer) Load() (stop func()) {
	ctx, cancel := context.WithCancel(w.tb.Context())
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
				_ = w.Try(ctx, 8) // Only what is acknowledged is promised.
			}
		})
	}
	stop = func() {
		cancel()
		writers.Wait()
	}
	w.tb.Cleanup(stop)
	return stop
}

// Acknowledged returns the ids so far.
func (w *Writer) Acknowledged() []container.ID {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clip(w.acked)
}

// Check fails the test unless the pool's stream of ends holds each acknowledged id, and no id twice.
func (w *Writer) Check() {
	w.tb.Helper()
	ctx, cancel := context.WithTimeout(w.tb.Context(), Patience)
	defer cancel()
	acked := w.Acknowledged()
	overview, err := w.Client.Overview(ctx)
	if err != nil {
		w.tb.Fatal(err)
	}
	seen := map[container.ID]int{}
	for at := (grant.Cursor{Cluster: overview.Cluster}); len(overview.Pools) > 0 && at.Seq < overview.Pools[0].Head; {
		ends, err := w.Client.Ends(ctx, Pool, at, member.MaxPage)
		if err != nil {
			w.tb.Fatal(err)
		}
		for _, r := range ends.Records {
			seen[r.ID]++
		}
		at = ends.Cursor
	}
	for _, id := range acked {
		if seen[id] != 1 {
			w.tb.Fatalf("%s, one of %d acknowledged ids, has %d records", id, len(acked), seen[id])
		}
	}
}
