//go:build linux

package linux_test

import (
	"context"
	"io"
	"os"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/base/store/bucket"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

// readBack returns one of an ended container's outputs, or else the error's text.
func (r *rig) readBack(id container.ID, output container.Output) string {
	r.t.Helper()
	r.output(id)
	chunk, err := r.h.ReadLog(link.LogQuery{ID: id, Output: output})
	if err != nil {
		return err.Error()
	}
	return string(chunk.Data)
}

func TestInputGoesInAndEachOutputComesBackApart(t *testing.T) {
	n := newNode(t, 2)
	r := open(t, n)
	s := shell(`cat; echo bad >&2; echo worse >/dev/stderr; mkdir out; tr a-z A-Z <in/a >out/b; : >empty`)
	s.Stdin, s.SplitStderr, s.Files = []byte("in\x00\xff"), true, []container.File{{Path: "in/a", Content: []byte("text")}}
	s.Outputs = []string{"out/b", "/tmp/empty"}
	r.run("task", s)
	const none = "the container left no such file, or its spec did not name it"
	for output, want := range map[container.Output]string{
		{}: "in\x00\xff", {Stderr: true}: "bad\nworse\n", {File: "out/b"}: "TEXT", {File: "/tmp/empty"}: "",
		{File: "in/a"}: none,
	} {
		if got := r.readBack("task", output); got != want {
			t.Errorf("%v is %q; want %q", output, got, want)
		}
	}

	outside, holes, unstored := shell("true"), shell("dd if=/dev/null of=f bs=1M seek=9999"), shell("true")
	outside.Outputs, holes.Outputs, unstored.Checkpoint = []string{"/etc/shadow"}, []string{"f"}, "state"
	r.start("outside", outside)
	r.start("holes", holes)
	r.start("unstored", unstored)
	r.expectEnd("outside", container.FailedToStart, 127)
	r.expectEnd("holes", container.BadOutput, 137)
	r.expectEnd("unstored", container.FailedToStart, 127)
}

// gatedStore does no writing of results until its gate is closed.
type gatedStore struct {
	*store.Store
	reached chan container.ID
	gate    chan struct{}
}

func newGatedStore(t *testing.T) gatedStore {
	s, err := bucket.Flags{Store: t.TempDir()}.Open()
	if err != nil {
		t.Fatal(err)
	}
	return gatedStore{s, make(chan container.ID, 100), make(chan struct{})}
}

func (g gatedStore) PutOutput(ctx context.Context, id container.ID, pool string, parts []link.LogPart) error {
	g.reached <- id
	if <-g.gate; ctx.Err() != nil {
		return io.ErrClosedPipe
	}
	return g.Store.PutOutput(ctx, id, pool, parts)
}

func (g gatedStore) SaveCheckpoint(ctx context.Context, a store.Attempt, dir string, limit grant.Bytes, sound func() error) error {
	<-g.gate
	return g.Store.SaveCheckpoint(ctx, a, dir, limit, sound)
}

func TestNoTaskSucceedsBeforeItsOutputIsStoredAndNoReclaimWaitsForThat(t *testing.T) {
	n, shared := newNode(t, 2), newGatedStore(t)
	n.Containers.Store = shared
	r := open(t, n)
	s := shell("echo 42 >result")
	s.Outputs = []string{"result"}
	r.start("patient", s)
	r.start("victim", s)
	<-shared.reached
	<-shared.reached
	r.kill("victim", container.ReclaimedMemory)
	r.expectEnd("victim", container.ReclaimedMemory, 137)
	if c := r.get("patient"); c.Phase != host.Live {
		t.Errorf("before its output was stored, it was %+v", c)
	}
	close(shared.gate)
	r.expectEnd("patient", container.Exited, 0)
	if chunk, err := shared.ReadOutput(t.Context(), link.LogQuery{ID: "patient", Output: container.Output{File: "result"}}); string(chunk.Data) != "42\n" {
		t.Errorf("the store has %+v, %v", chunk, err)
	}
}

func TestWhatIsSavedOnNoticeIsThereForTheNextAttemptOnAnotherNode(t *testing.T) {
	first, shared := newNode(t, 1), newGatedStore(t)
	second := linuxtest.NewNode(t, 1)
	first.Containers.Store, second.Containers.Store = shared, shared
	a, b := open(t, first), open(t, second)
	s := shell(`cd work/state; if cat step 2>/dev/null; then echo more >>step && touch ../new; exit; fi; trap 'echo 7 >step; echo saved' TERM; echo ready; while :; do sleep 0.1; done`)
	s.Checkpoint, s.CheckpointKey = "work/state", "task-1"
	a.start("attempt-1", s)
	a.hear("attempt-1", "ready")
	a.with(func() { a.h.Warn("attempt-1", container.End{Reason: container.Drained}) })
	a.hear("attempt-1", "saved")
	a.kill("attempt-1", container.Drained)
	a.expectEnd("attempt-1", container.Drained, 137) // With the store still stuck.
	b.start("attempt-2", s)
	time.Sleep(300 * time.Millisecond)
	close(shared.gate)
	b.expectEnd("attempt-2", container.Exited, 0)
	if got := b.readBack("attempt-2", container.Output{}); got != "7\n" {
		t.Errorf("the next attempt found %q", got)
	}
}

func TestAnEndCarriesWhatTheKernelCounted(t *testing.T) {
	n := newNode(t, 2)
	r := open(t, n)
	meter, err := n.Batch().Meter()
	if err != nil {
		t.Fatal(err)
	}
	defer meter.Close()
	before := time.Now()
	r.load("task", 256*grant.MiB, "hold=100Mi", "spin", "say=ready", "await="+n.File("stop"), "exit=0")
	const held = 6 * time.Second // Past its youth, in which it is sampled another way.
	time.Sleep(held)
	n.Signal("stop")
	u := r.end("task").Usage
	kernel, _ := meter.CPU()
	if u.CPU > kernel || u.CPU < kernel*98/100 {
		t.Errorf("its CPU time is %v, and batch's is %v", u.CPU, kernel)
	}
	if u.Started.Time().Before(before.Add(-time.Millisecond)) || u.Ended.Time().After(time.Now()) || u.Elapsed() < held {
		t.Errorf("it ran from %v to %v", u.Started.Time(), u.Ended.Time())
	}
	if mibSeconds := float64(u.Memory) / float64(grant.MiB); mibSeconds < 90*held.Seconds() || mibSeconds > 130*u.Elapsed().Seconds() {
		t.Errorf("it held 100 MiB for over %v of %v, and is counted at %.0f MiB-seconds", held, u.Elapsed(), mibSeconds)
	}
}

func TestANodeWhoseStoreIsBrokenSaysSo(t *testing.T) {
	n, dir := newNode(t, 1), t.TempDir()
	n.Containers.Store, _ = bucket.Flags{Store: dir}.Open()
	if err := os.Remove(dir); err != nil {
		t.Fatal(err)
	}
	r := open(t, n)
	r.until("the store is blamed", func() bool { return strings.Contains(r.sample.CantStart, "store") })
}
