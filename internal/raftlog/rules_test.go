package raftlog

import (
	"bytes"
	"compress/gzip"
	"errors"
	"flag"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hashicorp/raft"
	raftboltdb "github.com/hashicorp/raft-boltdb/v2"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/raftlog/segments"
)

var three = []Peer{{"a", "a.test:1"}, {"b", "b.test:1"}, {"c", "c.test:1"}}

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestTheGateTakesTheHighestTermAndTheBestLog(t *testing.T) {
	g, own := newGate("a", three), Standing{Name: "a"}
	g.hear(map[string]Standing{"b": {Cluster: 9, Term: 7, Last: Position{4, 90}}})
	if _, _, err := g.pass(own); err == nil {
		t.Fatal("it passed on one answer")
	}
	g.hear(map[string]Standing{"c": {Cluster: 9, Term: 5, Last: Position{5, 80}}})
	if cluster, term, err := g.pass(own); cluster != 9 || term != 7 || err != nil {
		t.Fatalf("got cluster %d, term %d, %v", cluster, term, err)
	}
	if g.mayVote(7, Position{5, 80}) || g.mayVote(8, Position{4, 99}) || !g.mayVote(8, Position{5, 80}) || g.caughtUp(Position{5, 79}) {
		t.Error("it may vote only in a later term and for the best log, and is behind")
	}
	g.waive("c")
	if g.caughtUp(Position{4, 89}) || !g.caughtUp(Position{4, 90}) || g.mayVote(7, Position{4, 90}) {
		t.Error("without c, b's log is the best, and the term stands")
	}
}

func TestOneFollowerSucceedsALeaderThatBothMiss(t *testing.T) {
	follower := func(name string, index uint64, silence time.Duration) Standing {
		return Standing{Name: name, Cluster: 9, Term: 2, Last: Position{2, index}, Phase: Following, Silence: silence, Seats: seatsOf(configurationOf(three))}
	}
	for why, c := range map[string]struct {
		own, other Standing
		maySlow    bool
		want       bool
	}{
		"the longer log goes":           {follower("c", 6, askAfter), follower("b", 5, askAfter), false, true},
		"the shorter log waits":         {follower("b", 5, askAfter), follower("c", 6, askAfter), false, false},
		"the first name breaks a tie":   {follower("b", 5, askAfter), follower("c", 5, askAfter), false, true},
		"the second name waits":         {follower("c", 5, askAfter), follower("b", 5, askAfter), false, false},
		"the other hears the leader":    {follower("b", 6, time.Hour), follower("c", 5, 0), false, false},
		"the leader may only be busy":   {follower("b", 6, suspectAfter/2), follower("c", 5, suspectAfter/2), true, false},
		"it has been busy for too long": {follower("b", 6, suspectAfter), follower("c", 5, suspectAfter), true, true},
		"the other is starting":         {follower("b", 6, time.Hour), Standing{Name: "c", Cluster: 9, Phase: Starting}, false, false},
	} {
		patience := askAfter
		if c.maySlow {
			patience = suspectAfter
		}
		if got := succeeds(c.own, map[string]Standing{c.other.Name: c.other}, patience); got != c.want {
			t.Errorf("%s: got %v", why, got)
		}
	}
}

func TestASnapshotRestsAfterWorkButNotForLong(t *testing.T) {
	var rests []time.Duration
	var file bytes.Buffer
	w := pace(&file, func(d time.Duration) { rests = append(rests, d) })
	w.rested = w.rested.Add(-time.Hour)
	_, err := io.WriteString(w, "state")
	if check(t, err); file.String() != "state" || !slices.Equal(rests, []time.Duration{2 * restFactor * workSlice}) {
		t.Errorf("it wrote %q, and rested for %v", file.String(), rests)
	}
}

func TestTheLogOutlastsTheInstallOfASnapshot(t *testing.T) {
	if got := trailing(60_000, time.Minute, 2*time.Second); got != 30_000 {
		t.Errorf("at 1,000 entries a second and a 30 s install, it keeps %d", got)
	}
	if got := trailing(0, 0, 0); got != leastTrailing {
		t.Errorf("when idle, it keeps %d", got)
	}
}

// tape is a Machine that keeps what it is given.
type tape struct{ bytes.Buffer }

func (m *tape) Apply(_ uint64, entry []byte) (any, error) { return m.Write(entry) }
func (m *tape) Snapshot() (func(io.Writer) error, func()) { return nil, nil }

func (m *tape) Restore(r io.Reader) error {
	_, err := m.ReadFrom(r)
	return err
}

// foundWith returns an open disk whose state is "first", and then these entries.
func foundWith(t *testing.T, dir string, entries ...string) *disk {
	_, err := Found(dir, "a", three, func(_ grant.ClusterID, w io.Writer) error {
		_, err := io.WriteString(w, "first")
		return err
	})
	check(t, err)
	d, err := openDisk(dir, func() {}, func(error) {})
	check(t, err)
	for i, entry := range entries {
		check(t, d.StoreLog(&raft.Log{Index: uint64(i) + 2, Term: 2, Data: []byte(entry)}))
	}
	return d
}

func TestTheDiskKnowsItsPositionThroughTruncationAndCompaction(t *testing.T) {
	const compactionStep = 256
	d := foundWith(t, t.TempDir(), slices.Repeat([]string{"x"}, compactionStep+20)...)
	defer d.close()
	const last = compactionStep + 21
	check(t, d.DeleteRange(last-4, last))
	check(t, d.DeleteRange(2, compactionStep+5))
	if first, _ := d.FirstIndex(); first != compactionStep+6 || d.standing().Last != (Position{2, last - 5}) {
		t.Errorf("the log runs from %d to %v", first, d.standing().Last)
	}
	check(t, d.DeleteRange(compactionStep+6, last-5))
	if got := d.standing().Last; got != (Position{1, 1}) {
		t.Errorf("with only its snapshot, it is at %v", got)
	}
}

func TestAMemberThatIsBehindCannotSaveAVoteForItself(t *testing.T) {
	d := foundWith(t, t.TempDir())
	defer d.close()
	v := votes{d, func(candidate string) bool { return candidate != "a" }}
	if own, other := v.Set([]byte(keyVote), []byte("a")), v.Set([]byte(keyVote), []byte("b")); !errors.Is(own, errBehind) || other != nil {
		t.Errorf("got %v and %v", own, other)
	}
}

// The gate writes the library's own keys, so a new release of it must be checked here.
func TestTheLibraryStillUsesTheseKeys(t *testing.T) {
	store, config := raft.NewInmemStore(), raft.DefaultConfig()
	config.LocalID, config.LogOutput = "a", io.Discard
	config.HeartbeatTimeout, config.ElectionTimeout, config.LeaderLeaseTimeout = 5*time.Millisecond, 5*time.Millisecond, 5*time.Millisecond
	_, network := raft.NewInmemTransport("a.test:1")
	snapshots := raft.NewInmemSnapshotStore()
	check(t, raft.BootstrapCluster(config, store, store, snapshots, network, configurationOf(three[:1])))
	check(t, store.SetUint64([]byte(keyTerm), 40))
	r, err := raft.NewRaft(config, &raft.MockFSM{}, store, store, snapshots, network)
	check(t, err)
	<-r.LeaderCh()
	check(t, r.Shutdown().Error())
	votedIn, _ := store.GetUint64([]byte(keyVoteTerm))
	if vote, _ := store.Get([]byte(keyVote)); r.CurrentTerm() <= 40 || votedIn != r.CurrentTerm() || string(vote) != "a.test:1" {
		t.Errorf("it leads in term %d, and voted for %q", r.CurrentTerm(), vote)
	}
}

var writeSample = flag.Bool("write-sample", false, "save a sample of the data folder; never replace that of a release")

// A sample has each file of its log packed with gzip.
func TestASavedFolderOpens(t *testing.T) {
	if *writeSample {
		const sample = "testdata/folder-v2"
		check(t, foundWith(t, sample, " second", " third").close())
		pack(t, sample)
	}
	for _, sample := range []string{"testdata/folder-v1", "testdata/folder-v2"} {
		dir := unpack(t, sample)
		for range 2 {
			var got tape
			if check(t, Salvage(dir, &got)); got.String() != "first second third" {
				t.Errorf("%s has %q", sample, got.String())
			}
		}
	}
}

func pack(t *testing.T, sample string) {
	for _, path := range []string{sample + "/log.db", sample + "/entries/000000000001"} {
		content, err := os.ReadFile(path)
		var packed bytes.Buffer
		w := gzip.NewWriter(&packed)
		_, _ = w.Write(content)
		check(t, errors.Join(err, w.Close(), os.Remove(path), os.WriteFile(path+".gz", packed.Bytes(), 0o600)))
	}
}

func unpack(t *testing.T, sample string) string {
	dir := t.TempDir()
	check(t, os.CopyFS(dir, os.DirFS(sample)))
	files, err := filepath.Glob(dir + "/entries/*.gz")
	check(t, err)
	for _, path := range append(files, dir+"/log.db.gz") {
		packed, err := os.ReadFile(path)
		check(t, err)
		r, err := gzip.NewReader(bytes.NewReader(packed))
		check(t, err)
		content, err := io.ReadAll(r)
		check(t, errors.Join(err, os.Remove(path), os.WriteFile(strings.TrimSuffix(path, ".gz"), content, 0o600)))
	}
	return dir
}

func TestAConversionThatWasCutShortIsDoneAgainAndKeepsTheVote(t *testing.T) {
	dir := unpack(t, "testdata/folder-v1")
	old, err := raftboltdb.NewBoltStore(filepath.Join(dir, logFile))
	check(t, err)
	check(t, errors.Join(old.SetUint64([]byte(keyTerm), 7), old.SetUint64([]byte(keyVoteTerm), 7), old.Set([]byte(keyVote), []byte("b")), old.Close()))
	half, err := segments.Create(filepath.Join(dir, entriesFolder), func() {})
	check(t, err)
	check(t, errors.Join(half.Append([]*raft.Log{{Index: 2, Term: 2}}), half.Close()))
	for range 2 {
		d, err := openDisk(dir, func() {}, func(error) {})
		check(t, err)
		vote, _ := d.bolt.Get([]byte(keyVote))
		votedIn, _ := d.bolt.GetUint64([]byte(keyVoteTerm))
		if s := d.standing(); s.Term != 7 || votedIn != 7 || string(vote) != "b" || s.Last != (Position{2, 3}) || d.label.Format != diskFormat {
			t.Errorf("it has %+v, and voted for %q in term %d", s, vote, votedIn)
		}
		check(t, d.close())
	}
}

func FuzzPeer(f *testing.F) {
	for _, text := range []string{"a=host:7401", "b-1=[::1]:1", " c=h:2\r", "a=b=c:1", "=:", "a=h/x:1"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var p, again Peer
		if p.UnmarshalText([]byte(text)) == nil && (again.UnmarshalText([]byte(p.String())) != nil || again != p) {
			t.Errorf("%q is read as %v, and then as %v", text, p, again)
		}
	})
}

// Whatever a peer answers, the gate reaches a verdict, and never passes without a cluster.
func FuzzAnswer(f *testing.F) {
	f.Add([]byte(`{"Name":"b","Cluster":9,"Term":2,"Seats":[{"Peer":"d=d.test:1"}],"Removed":["c","d"]}`))
	f.Add([]byte("{\"Format\":1,\"Members\":[\"a\"]}\nstate"))
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _, _ = readRoll(bytes.NewReader(data))
		var answer Standing
		if receive(bytes.NewReader(data), &answer) != nil {
			return
		}
		g := newGate("a", three)
		g.hear(map[string]Standing{"b": answer})
		if cluster, _, err := g.pass(Standing{Name: "a"}); err == nil && cluster == 0 {
			t.Error("it passed with no cluster")
		}
	})
}

func TestTheGateCountsNoAnswerFromBeforeAnotherMembersStart(t *testing.T) {
	g, own := newGate("a", three), Standing{Name: "a"}
	b, c := map[string]Standing{"b": {Cluster: 9, Process: 1}}, map[string]Standing{"c": {Cluster: 9, Process: 2}}
	for i, answer := range []map[string]Standing{b, b, c, c, b} {
		g.hear(answer)
		if _, _, err := g.pass(own); (err == nil) != (i == 4) {
			t.Errorf("after answer %d it says %v", i, err)
		}
	}
}

func TestAVoucherForTwoOfFiveCountsOnlyWhileTheOtherTwoAreUpToDate(t *testing.T) {
	five := append(slices.Clone(three), Peer{"d", "d.test:1"}, Peer{"e", "e.test:1"})
	pact := Pacts{Holds: Pact{1, "b", "a", "d,e"}, Voucher: new(Voucher)}
	for _, phase := range []Phase{Starting, CatchingUp, Following} {
		g := newGate("a", five)
		g.hear(map[string]Standing{"b": {Name: "b", Cluster: 9, Phase: Following, Pacts: pact}, "c": {Name: "c", Cluster: 9, Phase: phase}})
		if _, _, err := g.pass(Standing{Name: "a"}); (err == nil) != (phase == Following) {
			t.Errorf("while c is %s it says %v", phase, err)
		}
	}
}
