package history

import (
	"flag"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
)

var update = flag.Bool("update", false, "write a new sample under testdata")

var testRun = &Run{
	Name: "sample", Mode: Bench, Policy: "sublet", Seed: 7, Duration: 3 * time.Second, Members: 3,
	Groups:   []Group{{"a", 1, grant.Resources{CPU: 8000, Memory: 16 * grant.GiB}, false, false}, {"b", 2, grant.Resources{CPU: 4000, Memory: grant.GiB}, false, false}},
	Services: []Service{{Name: "web", Target: 40 * time.Millisecond}, {Name: "db", Target: time.Second}},
}

// memory is a Player that keeps everything, and notes any record that comes after Advance has passed it.
type memory struct {
	mu       sync.Mutex
	streams  map[int][]any
	faults   []Fault
	complete time.Duration
	late     int
}

func newMemory() *memory { return &memory{streams: map[int][]any{}, complete: -Forever} }

type memoryNode struct {
	*memory
	node int
}

func (m *memory) Node(node int) NodeSink   { return memoryNode{m, node} }
func (m *memory) Fleet(e *Event)           { m.keep(NoNode, e.At, *e) }
func (m *memory) Fault(f Fault)            { m.faults = append(m.faults, f) }
func (m *memory) Advance(to time.Duration) { m.complete = to }
func (n memoryNode) Event(e *Event)        { n.keep(n.node, e.At, *e) }

func (n memoryNode) Step(s *Step) {
	c := *s
	c.HurtCPU, c.HurtMemory = append([]int32{}, s.HurtCPU...), append([]int32{}, s.HurtMemory...)
	c.Seconds, c.Requests = append([]Second{}, s.Seconds...), append([]Sample{}, s.Requests...)
	n.keep(n.node, s.At, c)
}

func (m *memory) keep(stream int, at time.Duration, record any) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.streams[stream] = append(m.streams[stream], record)
	if at < m.complete {
		m.late++
	}
}

// record makes every call of every tap, with each field set.
func record(sink Sink, flush func()) {
	size, version := grant.Resources{CPU: 1500, Memory: 3 * grant.GiB}, grant.Version{Cluster: 1<<63 + 5, Epoch: 9, Counter: 2}
	node, scheduler, harness := NewNodeTap(sink, 2), NewSchedulerTap(sink, testRun), HarnessTap{sink}
	for i := range 30 {
		at := time.Duration(i-2) * StepLength
		s := Step{At: at, Idle: size.Scale(float64(i)), Batch: size, Ceiling: 700, Speed: 0.5}
		if i%10 == 9 {
			s.HurtCPU, s.HurtMemory = []int32{1, 2}, []int32{0}
			s.Seconds, s.Requests = []Second{{1, time.Second, time.Millisecond}}, []Sample{{0, 2.5, time.Minute, 0}}
		}
		node.Step(&s)
		if i%10 != 0 {
			continue
		}
		node.Welcome(at, link.Welcome{Cluster: version.Cluster, Epoch: 9})
		node.Report(at, &link.Report{Sent: 1 << 50, Falls: 3, Offer: size})
		node.Order(at, &link.Order{
			Terms:  link.Terms{Version: version, Falls: 3, Target: size, Renews: 1 << 50, Lease: grant.Lease{Hold: 15 * time.Second, Expiry: 30 * time.Second}},
			Starts: []link.Start{{ID: "c-1", Version: version}},
		})
		node.Started(at, "c-1", size)
		node.Died(at, "c-1", container.End{Reason: container.KernelOOM, ExitCode: -1}, time.Hour)
		node.Gone(at, "c-1")
		node.Unlinked(at)
		node.Changed(at, Paused)
		scheduler.Forgot(at)
		scheduler.Arrived(at, "tâsk", size, 0, 0)
		scheduler.Requested(at, "tâsk", &api.Request{ID: "c-1", Node: "b-1", Version: version, Spec: &container.Spec{Request: size}})
		scheduler.Probed(at, &api.Request{ID: "p-1", Node: "a-0"})
		scheduler.Answered(at, &api.Answer{ID: "p-1", Node: "nowhere", Outcome: api.Refused, Refusal: container.StaleVersion})
		scheduler.Record(at, &container.Record{ID: "c-1", Node: "b-1", State: container.Ended, End: container.End{Reason: container.Exited, ExitCode: 3}})
		scheduler.Held(at, &grant.Grant{Node: "b-1", Version: version, Target: size, Amount: size.Scale(2),
			Outlook: grant.Outlook{Minute: size.Scale(3), TenMinutes: size.Scale(4), Hour: size.Scale(5)}})
		harness.Brokers(at, time.Second, grant.GiB)
		harness.Fault(Fault{At: at, Until: Forever, Do: "delay", Target: "agents", By: time.Second, Nodes: []int{2}})
		flush()
	}
	harness.Finished(3 * time.Second)
}

func recorded() *memory {
	m := newMemory()
	record(m, func() {})
	return m
}

func save(t testing.TB, dir string) string {
	t.Helper()
	w, err := Create(dir, "one", testRun)
	if err != nil {
		t.Fatal(err)
	}
	record(w, func() { _ = w.Flush() })
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	return filepath.Join(dir, "one"+Extension)
}

func load(dirs ...string) (*memory, error) {
	h, err := Open(dirs...)
	if err != nil {
		return nil, err
	}
	defer h.Close()
	m := newMemory()
	return m, h.Play(m)
}

func mustEqualRecorded(t *testing.T, dir string) {
	t.Helper()
	got, err := load(dir)
	if err != nil {
		t.Fatal(err)
	}
	if want := recorded(); !reflect.DeepEqual(got.streams, want.streams) || !reflect.DeepEqual(got.faults, want.faults) {
		t.Errorf("read back\n%+v\nwant\n%+v", got.streams, want.streams)
	}
}

func TestAFileGivesBackWhatWasRecorded(t *testing.T) {
	dir := t.TempDir()
	save(t, dir)
	mustEqualRecorded(t, dir)
}

func TestEveryVersionStillOpens(t *testing.T) {
	if *update {
		save(t, "testdata/v4")
	}
	mustEqualRecorded(t, "testdata/v1")
	mustEqualRecorded(t, "testdata/v2")
	mustEqualRecorded(t, "testdata/v3")
	mustEqualRecorded(t, "testdata/v4")
}

func TestRooflinesCausesAndJobsAreReadBack(t *testing.T) {
	dir, want := t.TempDir(), newMemory()
	w, err := Create(dir, "one", testRun)
	if err != nil {
		t.Fatal(err)
	}
	node := NewNodeTap(Tee(w, want), 1)
	node.Step(&Step{At: time.Second, Roofline: 600})
	node.Died(time.Second, "c", container.End{Reason: container.ReclaimedMemory, Cause: container.CauseStaysSmall}, 0)
	NewSchedulerTap(Tee(w, want), testRun).Arrived(time.Second, "t", grant.Resources{}, 3, time.Hour)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	if got, err := load(dir); err != nil || !reflect.DeepEqual(got.streams, want.streams) {
		t.Errorf("read back %+v: %v", got, err)
	}
}

func TestAStallIsReadBack(t *testing.T) {
	dir := t.TempDir()
	w, err := Create(dir, "one", testRun)
	if err != nil {
		t.Fatal(err)
	}
	NewNodeTap(w, 1).Stalled(time.Second, 2*time.Second)
	if err := w.Close(); err != nil {
		t.Fatal(err)
	}
	got, err := load(dir)
	if want := []any{Event{At: time.Second, Node: 1, Kind: Stalled, Unread: 2 * time.Second}}; err != nil || !reflect.DeepEqual(got.streams[1], want) {
		t.Errorf("read back %+v: %v", got, err)
	}
}

func TestAFileCutAnywhereGivesItsWholeBlocks(t *testing.T) {
	dir := t.TempDir()
	path, want := save(t, dir), recorded()
	info, _ := os.Stat(path)
	for size := info.Size() - 1; size > 600; size -= 7 {
		if err := os.Truncate(path, size); err != nil {
			t.Fatal(err)
		}
		got, err := load(dir)
		if err != nil {
			t.Fatalf("cut to %d bytes: %v", size, err)
		}
		for stream, records := range got.streams {
			if len(records) >= len(want.streams[stream]) || !reflect.DeepEqual(records, want.streams[stream][:len(records)]) {
				t.Fatalf("cut to %d bytes, stream %d is not a prefix of what was recorded", size, stream)
			}
		}
	}
}

func TestDamageIsNeverReadAsAWholeHistory(t *testing.T) {
	dir := t.TempDir()
	path, want := save(t, dir), recorded()
	whole, _ := os.ReadFile(path)
	for i := 0; i < len(whole); i += 3 {
		damaged := slices.Clone(whole)
		damaged[i] ^= 0x10
		if err := os.WriteFile(path, damaged, 0o600); err != nil {
			t.Fatal(err)
		}
		// A damaged length can look like a cut, but then the end of the run is missing.
		if got, err := load(dir); err == nil && len(got.streams[NoNode]) == len(want.streams[NoNode]) {
			t.Fatalf("a flipped bit in byte %d went unnoticed", i)
		}
	}
}

func TestAdvanceWaitsForALateRecord(t *testing.T) {
	dir := t.TempDir()
	save(t, dir)
	w, _ := Create(dir, "two", testRun)
	for _, at := range []time.Duration{time.Minute, 2 * time.Minute, 0} {
		HarnessTap{w}.Finished(at)
		_ = w.Flush()
	}
	_ = w.Close()
	if got, err := load(dir); err != nil || got.late > 0 {
		t.Errorf("err %v, or records came after Advance had passed them", err)
	}
}

func TestBadFoldersAreRefused(t *testing.T) {
	one, other, text := t.TempDir(), t.TempDir(), t.TempDir()
	save(t, one)
	run := *testRun
	run.Seed++
	w, _ := Create(other, "one", &run)
	_ = w.Close()
	_ = os.WriteFile(filepath.Join(text, "x"+Extension), []byte("sublet history 5\n"), 0o600)
	for want, dirs := range map[string][]string{
		"another run": {one, other}, "holds no": {one, t.TempDir()}, "no such file": {"missing"}, "does not start": {text},
		"twice": {one, one + "/."},
	} {
		if _, err := load(dirs...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
	if _, err := Create(one, "one", testRun); err == nil {
		t.Error("a history was overwritten")
	}
}

func TestSplitGivesEachPartItsNodes(t *testing.T) {
	dir, parts := t.TempDir(), []string{t.TempDir(), t.TempDir()}
	save(t, dir)
	if err := Split([]string{dir}, parts, func(node int) int { return node / 2 }); err != nil {
		t.Fatal(err)
	}
	for i, want := range [][]Kind{{Probed, Forgot, Finished}, {Requested, Settled, Held, Forgot, Finished}} {
		got, err := load(parts[i])
		if err != nil {
			t.Fatal(err)
		}
		var kinds []Kind
		for _, e := range got.streams[NoNode] {
			kinds = append(kinds, e.(Event).Kind)
		}
		slices.Sort(kinds)
		if !slices.Equal(slices.Compact(kinds), want) || len(got.faults) != 3 || len(got.streams) != 1 {
			t.Errorf("part %d got kinds %v, %d faults and %d streams", i, kinds, len(got.faults), len(got.streams))
		}
	}
}

// FuzzChunk checks that whatever is decoded fits the run, and survives being encoded again.
func FuzzChunk(f *testing.F) {
	for _, records := range recorded().streams {
		f.Add(encode(records))
	}
	f.Fuzz(func(t *testing.T, chunk []byte) {
		first, second := newMemory(), newMemory()
		_ = newDecoder(testRun).play(chunk, first.Node(0))
		again := encode(first.streams[0])
		if err := newDecoder(testRun).play(again, second.Node(0)); err != nil || !slices.Equal(encode(second.streams[0]), again) {
			t.Fatalf("it changed when it was encoded again: %v", err)
		}
	})
}

func encode(records []any) []byte {
	var c encoder
	for _, r := range records {
		switch r := r.(type) {
		case Step:
			c.addStep(&r)
		case Event:
			c.addEvent(&r)
		}
	}
	return c.buf
}
