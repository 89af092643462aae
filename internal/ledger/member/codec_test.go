package member

import (
	"bytes"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

// fill gives every field beneath v a value of its own.
func fill(v reflect.Value, next *int) {
	*next++
	switch v.Kind() {
	case reflect.Pointer:
		v.Set(reflect.New(v.Type().Elem()))
		fill(v.Elem(), next)
	case reflect.Slice:
		v.Set(reflect.MakeSlice(v.Type(), 2, 2))
		fill(v.Index(0), next)
		fill(v.Index(1), next)
	case reflect.Array:
		for i := range v.Len() {
			fill(v.Index(i), next)
		}
	case reflect.Struct:
		for _, field := range v.Fields() {
			fill(field, next)
		}
	case reflect.String:
		v.SetString(fmt.Sprint("text-", *next))
	case reflect.Bool:
		v.SetBool(true)
	default:
		v.Set(reflect.ValueOf(1 + *next%255).Convert(v.Type()))
	}
}

func survives[T any, M proto.Message](t *testing.T, to func(T) M, from func(M) T) {
	t.Helper()
	var want T
	fill(reflect.ValueOf(&want).Elem(), new(0))
	data, err := proto.Marshal(to(want))
	m := to(want)
	if err != nil || proto.Unmarshal(data, m) != nil {
		t.Fatal(err)
	}
	if got := from(m); !reflect.DeepEqual(got, want) {
		t.Errorf("a %T has a field that its codec drops:\n got %+v\nwant %+v", want, got, want)
	}
}

func TestEveryFieldSurvives(t *testing.T) {
	survives(t, func(b ledger.Batch) *pb.Batch { return batchTo(&b) }, batchFrom)
	survives(t, resultTo, resultFrom)
	survives(t, headTo, headFrom)
	survives(t, nodeTo, nodeFrom)
	survives(t, new(recordSpace).fillStored, storedFrom)
	survives(t, filterTo, filterFrom)
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newState() *state { return &state{ledger: ledger.New(7, ledger.DefaultLimits)} }

func entryAt(term uint64, at time.Duration, batch ledger.Batch) []byte {
	return entryIn(ledger.Format, term, at, batch)
}

func entryIn(format uint32, term uint64, at time.Duration, batch ledger.Batch) []byte {
	return must(proto.Marshal(&pb.Entry{Format: format, Clock: clockTo(clock{term, mono.Time(at)}), Batch: batchTo(&batch)}))
}

// story leaves a running container, an ended one, a refusal and a drain.
func story() [][]byte {
	session := api.Session{Cluster: 7, Pool: "default", Number: 1}
	allocate := func(id container.ID, refusal container.Refusal) ledger.Allocate {
		return ledger.Allocate{ID: id, Session: session, Node: "n1", Epoch: 2, Digest: 9, Request: grant.Resources{CPU: 500, Memory: grant.GiB}, Refusal: refusal}
	}
	return [][]byte{
		entryAt(2, time.Second, ledger.Batch{Join: &api.Broker{Name: "b1", Address: "b1.test:7400"}}),
		entryAt(2, 1100*time.Millisecond, ledger.Batch{
			Cluster: 7, Broker: 1, Seq: 1, Attaches: []ledger.Attach{{Node: "n1", Machine: "m1", Incarnation: 5, Attempt: 1}},
			Opens:     []ledger.Open{{Pool: "default"}},
			Allocates: []ledger.Allocate{allocate("runs", 0), allocate("ends", 0), allocate("refused", container.NoRoom)},
		}),
		entryAt(2, 1200*time.Millisecond, ledger.Batch{Cluster: 7, Broker: 1, Seq: 2, Tick: &ledger.Tick{}, Changes: []ledger.Change{
			{Epoch: 2, ID: "runs", State: container.Running},
			{Epoch: 2, ID: "ends", State: container.Ended, End: container.End{Reason: container.Exited, ExitCode: 3, Detail: "cut \xe2"}},
		}}),
		entryAt(2, 1200*time.Millisecond, ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: ledger.Policy{Version: 1}, Close: []ledger.Closure{drain}}}),
	}
}

var drain = ledger.Closure{ClosureKey: ledger.ClosureKey{Kind: ledger.NodeCordon, Name: "n1"}, DrainBy: 9, UnixTime: 8, Reason: "why", Author: "who"}

func told(entries [][]byte) *state {
	s := newState()
	for _, entry := range entries {
		must(s.Apply(2, entry))
	}
	return s
}

func saved(s *state) []byte {
	var out bytes.Buffer
	write, release := s.Snapshot()
	defer release()
	must(0, write(&out))
	return out.Bytes()
}

func checkStory(t *testing.T, l *ledger.Ledger) {
	t.Helper()
	runs, _ := l.Get("runs")
	ends := must(l.ReadEnds("default", grant.Cursor{Cluster: 7}, 10)).Records
	owner, _ := l.Owner("n1")
	if runs.State != container.Running || runs.Request.Memory != grant.GiB || owner.Name != "b1" || l.Now().At.Truncate(time.Microsecond) != 200*time.Millisecond ||
		len(ends) != 2 || ends[0].Refusal != container.NoRoom || ends[1].End.ExitCode != 3 {
		t.Errorf("got %+v, ends %+v, owner %v, clock %v", runs, ends, owner, l.Now())
	}
}

func TestSavedSamplesOpen(t *testing.T) {
	sample := func(name string) []byte { return must(os.ReadFile("testdata/" + name)) }
	checkStory(t, told([][]byte{sample("entry-v1-0.bin"), sample("entry-v1-1.bin"), sample("entry-v1-2.bin")}).ledger)
	checkStory(t, must(ReadBackup(bytes.NewReader(sample("backup-v1.gz")))))
	var s state
	must(0, s.Restore(bytes.NewReader(sample("snapshot-v1.bin"))))
	checkStory(t, s.ledger)

	must(0, s.Restore(bytes.NewReader(sample("snapshot-v2.bin"))))
	entries := [][]byte{sample("entry-v2-0.bin"), sample("entry-v2-1.bin"), sample("entry-v2-2.bin"), sample("entry-v2-3.bin")}
	for _, l := range []*ledger.Ledger{s.ledger, told(entries).ledger, must(ReadBackup(bytes.NewReader(sample("backup-v2.gz"))))} {
		checkStory(t, l)
		if closures, _ := l.Closures(ledger.ClosureKey{}, 9); !slices.Equal(closures, []ledger.Closure{drain}) {
			t.Errorf("got the closures %v", closures)
		}
	}
}

func TestASnapshotKeepsTheLeadersClock(t *testing.T) {
	var restored state
	must(0, restored.Restore(bytes.NewReader(saved(told(story()[:2])))))
	must(restored.Apply(2, story()[2]))
	checkStory(t, restored.ledger)
}

func TestLedgerTimeIsTheLeadersClockWithinATerm(t *testing.T) {
	const ms = time.Millisecond
	s := newState()
	for _, step := range []struct {
		why            string
		term, stamped  uint64
		at, wantLedger time.Duration
	}{
		{"the first reading of a term counts nothing", 2, 2, 5000 * ms, 0},
		{"later ones count in full, whatever was dropped between", 2, 2, 5300 * ms, 300 * ms},
		{"a proposal that was overtaken turns nothing back", 2, 2, 5200 * ms, 300 * ms},
		{"nor is its time counted twice", 2, 2, 5400 * ms, 400 * ms},
		{"another leader has another clock", 3, 3, 90 * ms, 400 * ms},
		{"an entry stamped in an earlier term does nothing", 4, 2, 5500 * ms, 400 * ms},
		{"so the time since it is not counted", 4, 4, 6000 * ms, 400 * ms},
	} {
		outcome := must(s.Apply(step.term, entryAt(step.stamped, step.at, ledger.Batch{})))
		if _, applied := outcome.(*ledger.Result); applied != (step.term == step.stamped) || s.ledger.Now().At.Truncate(time.Microsecond) != step.wantLedger {
			t.Errorf("%s: got %v at %v", step.why, outcome, s.ledger.Now().At)
		}
	}
}

func TestNewerFormatsAreRefused(t *testing.T) {
	entry, snapshot := story()[0], saved(newState())
	entry[1] = ledger.Format + 1    // The value of the first field.
	snapshot[2] = ledger.Format + 1 // The same, after the chunk's length.
	_, entryErr := newState().Apply(2, entry)
	for format, err := range map[byte]error{entry[1]: entryErr, snapshot[2]: newState().Restore(bytes.NewReader(snapshot))} {
		if err == nil || !strings.Contains(err.Error(), fmt.Sprint("format ", format)) {
			t.Errorf("got %v", err)
		}
	}
}

func TestABackupThatIsCutOrChangedIsRefused(t *testing.T) {
	whole := must(os.ReadFile("testdata/backup-v1.gz"))
	const gzipHeader = 10 // Of which most is not checked, and means nothing here.
	for i := range whole {
		if _, err := ReadBackup(bytes.NewReader(whole[:i])); err == nil {
			t.Errorf("the first %d bytes were accepted", i)
		}
		changed := slices.Clone(whole)
		changed[i] ^= 1
		if l, err := ReadBackup(bytes.NewReader(changed)); err == nil && i >= gzipHeader {
			checkStory(t, l) // Padding can change without changing the content.
		}
	}
}

// Whatever an entry holds, applying it leaves a state that can be saved and loaded.
func FuzzEntry(f *testing.F) {
	for _, entry := range story() {
		f.Add(entry)
	}
	var full ledger.Batch
	fill(reflect.ValueOf(&full).Elem(), new(0))
	full.Cluster, full.Broker = 7, 1
	f.Add(entryAt(2, 1300*time.Millisecond, full))
	f.Fuzz(func(t *testing.T, entry []byte) {
		s := told(story()[:2])
		if _, err := s.Apply(2, entry); err != nil {
			return
		}
		if err := new(state).Restore(bytes.NewReader(saved(s))); err != nil {
			t.Fatal(err)
		}
	})
}

// Whatever loads can be saved and loaded again, and can take an entry.
func FuzzSnapshot(f *testing.F) {
	f.Add(saved(newState()))
	f.Add(saved(told(story()[:2])))
	f.Add(saved(told(story())))
	f.Fuzz(func(t *testing.T, snapshot []byte) {
		var s state
		if s.Restore(bytes.NewReader(snapshot)) != nil {
			return
		}
		if err := s.Restore(bytes.NewReader(saved(&s))); err != nil {
			t.Fatal(err)
		}
		must(s.Apply(2, story()[2]))
	})
}
