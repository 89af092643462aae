package raftlog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/internal/base/knownbug"
)

func reign(term, index, id uint64) Reign { return Reign{Position{term, index}, id} }

func TestTheGateSetsAsideOnlyAHistoryThatRaftCouldNotReplace(t *testing.T) {
	live := History{Reigns: []Reign{reign(2, 2, 20), reign(4, 10, 40)}, Last: Position{4, 50}, Committed: 10}
	for name, c := range map[string]struct {
		own  History
		want error
	}{
		"a part of it":               {History{Reigns: live.Reigns[:1], Last: Position{2, 9}, Committed: 9}, nil},
		"more of it":                 {History{Reigns: live.Reigns, Last: Position{4, 60}, Committed: 50}, nil},
		"a snapshot of 0.4.0":        {History{Reigns: []Reign{reign(4, 30, unknownReign)}, Last: Position{4, 40}, Committed: 30}, nil},
		"a tail":                     {History{Reigns: []Reign{reign(2, 2, 20), reign(3, 8, 30)}, Last: Position{3, 70}, Committed: 7}, nil},
		"a tail that was committed":  {History{Reigns: live.Reigns[:1], Last: Position{2, 30}, Committed: 10}, errForked},
		"the same positions":         {History{Reigns: []Reign{reign(2, 2, 20), reign(4, 10, 41)}, Last: Position{4, 50}, Committed: 2}, errForked},
		"the same, written by 0.4.0": {History{Reigns: []Reign{reign(2, 2, 20), reign(4, 10, unmarkedReign)}, Last: Position{4, 50}, Committed: 2}, errForked},
		"a later term":               {History{Reigns: []Reign{reign(2, 2, 20), reign(7, 12, 70)}, Last: Position{7, 20}, Committed: 2}, errForked},
	} {
		g, answers := newGate("a", three), map[string]Standing{}
		for _, p := range three[1:] {
			answers[p.Name] = Standing{Name: p.Name, Cluster: 9, Phase: Following, Last: live.Last, History: &live, Seats: seatsOf(configurationOf(three))}
		}
		g.hear(answers)
		if _, _, err := g.pass(Standing{Name: "a", Cluster: 9, Phase: Starting, Last: c.own.Last, History: &c.own}); !errors.Is(err, c.want) {
			t.Errorf("with %s: got %v, want %v", name, err, c.want)
		}
	}
}

func TestOnlyMostVotersWhoContradictADiskSetItAside(t *testing.T) {
	five := append(slices.Clone(three), Peer{"d", "d.test:1"}, Peer{"e", "e.test:1"})
	with := func(phase Phase, last Position, committed uint64, reigns ...Reign) Standing {
		return Standing{Cluster: 9, Phase: phase, Last: last, Seats: seatsOf(configurationOf(five)), History: &History{Reigns: reigns, Last: last, Committed: committed}}
	}
	first := reign(2, 2, 20)
	good := with(Starting, Position{4, 50}, 10, first, reign(4, 10, 40))
	old := with(Starting, Position{4, 50}, 10, first, reign(4, 10, 41))
	older := with(Starting, Position{4, 50}, 10, first, reign(4, 10, 42))
	past := with(Starting, Position{9, 950}, 900, reign(9, 900, unknownReign))
	live := with(Following, good.Last, 50, good.History.Reigns...)
	lags, tail := with(Following, Position{2, 9}, 9, first), with(Following, Position{2, 12}, 9, first)
	vouched := Standing{Cluster: 9, Phase: vouchedFor, Last: Position{4, 20}}
	for name, c := range map[string]struct {
		all    []Standing // Of a, b and so on.
		waived []string
		want   string
	}{
		"two lag, and two are waived":             {[]Standing{good, lags, lags}, []string{"d", "e"}, "starts"},
		"two have a tail, and two are waived":     {[]Standing{good, tail, tail}, []string{"d", "e"}, "starts"},
		"two are old, and two are waived":         {[]Standing{good, old, old}, []string{"d", "e"}, "waits"},
		"one is old, and two are vouched for":     {[]Standing{good, old, live, vouched, vouched}, nil, "waits"},
		"one is old, and two have a tail":         {[]Standing{good, old, tail, tail, live}, nil, "waits"},
		"three contradict it, and one another":    {[]Standing{good, old, old, older}, nil, "waits"},
		"its snapshot is past all the other logs": {[]Standing{past, live, live, live, live}, nil, "waits"},
		"three contradict it":                     {[]Standing{old, live, live, good}, nil, "is set aside"},
	} {
		g, answers := newGate("a", five), map[string]Standing{}
		for i, s := range c.all {
			s.Name = five[i].Name
			answers[s.Name] = s
		}
		own := answers["a"]
		delete(answers, "a")
		g.hear(answers)
		for _, gone := range c.waived {
			g.waive(gone)
		}
		_, _, err := g.pass(own)
		got := "fails"
		switch {
		case err == nil:
			got = "starts"
		case errors.Is(err, errForked):
			got = "is set aside"
		case strings.Contains(err.Error(), "different histories"):
			got = "waits"
		}
		if got != c.want {
			t.Errorf("%s: it %s (%v), want that it %s", name, got, err, c.want)
		}
	}
}

// passesForATail has a member apply a removal, which a rollback then gives up. It returns nil if the member sees the fork.
func passesForATail(t *testing.T, noop []byte, apply func(a *applier, index uint64, without raft.Configuration)) error {
	d := foundWith(t, t.TempDir())
	defer func() { check(t, d.close()) }()
	without := configurationOf(three[:2])
	check(t, d.StoreLog(&raft.Log{Index: 2, Term: 2, Type: raft.LogNoop, Data: noop}))
	check(t, d.StoreLog(&raft.Log{Index: 3, Term: 2, Type: raft.LogConfiguration, Data: raft.EncodeConfiguration(without)}))
	a := &applier{disk: d, roll: roll{Members: namesOf(configurationOf(three))}}
	apply(a, 3, without)
	live := &History{Reigns: []Reign{d.history().Reigns[1], reign(3, 3, 30)}, Last: Position{3, 9}, Committed: 9}
	if own := d.history(); !forked(Standing{History: own}, Standing{History: live}) {
		return fmt.Errorf("the removal would be dropped from %+v, and stay in the label %+v", own, d.label)
	}
	return nil
}

func TestARemovalThatWasGivenUpDoesNotPassForATail(t *testing.T) {
	check(t, passesForATail(t, []byte{7: 20}, (*applier).StoreConfiguration))
}

func TestARemovalThatAnOlderReleaseWroteDoesNotPassForATail(t *testing.T) {
	broken := passesForATail(t, nil, func(a *applier, _ uint64, _ raft.Configuration) { // 0.4.0 saved the name, and not that it was committed.
		check(t, a.disk.relabel(func(l *label) { l.Removed = []string{three[2].Name} }))
	})
	knownbug.Shows(t, "old-disk-keeps-an-undone-removal", "stay in the label", broken)
}

func TestASavedFolderKeepsItsReignsThroughASnapshotAndATruncation(t *testing.T) {
	write := func(dir string) string {
		d := foundWith(t, dir)
		for n := range uint64(3) {
			check(t, d.StoreLog(&raft.Log{Index: n + 2, Term: n + 2, Type: raft.LogNoop, Data: []byte{7: byte(n + 20)}}))
		}
		to, err := d.Create(raft.SnapshotVersionMax, 2, 2, configurationOf(three), 1, new(transport))
		check(t, err)
		check(t, roll{Reigns: d.history().Reigns}.write(to, func(io.Writer) error { return nil }))
		check(t, errors.Join(to.Close(), d.DeleteRange(2, 2), d.DeleteRange(4, 4)))
		check(t, errors.Join(d.relabel(func(l *label) { l.Committed, l.Callers = 3, three[1:2] }), d.close()))
		return dir
	}
	const sample = "testdata/folder-v2-reigns"
	if *writeSample {
		pack(t, write(sample))
	}
	for _, dir := range []string{write(t.TempDir()), unpack(t, sample)} {
		d, err := openDisk(dir, func() {}, func(error) {})
		check(t, err)
		want := []Reign{reign(1, 1, unknownReign), reign(2, 2, 20), reign(3, 3, 21)}
		if h := d.history(); !slices.Equal(h.Reigns, want) || h.Committed != 3 || !slices.Equal(d.label.Callers, three[1:2]) {
			t.Errorf("it has %+v, and the label %+v", h, d.label)
		}
		check(t, d.close())
	}
}

func TestOnlyASecondEntryOfAMarkedReignProvesACommit(t *testing.T) {
	d := foundWith(t, t.TempDir())
	defer d.close()
	for i, next := range []struct {
		raft.Log
		committed uint64
	}{
		{raft.Log{Term: 2, Type: raft.LogNoop}, 1}, // Of 0.4.0, whose leaders don't wait.
		{raft.Log{Term: 2}, 1},
		{raft.Log{Term: 3, Type: raft.LogNoop, Data: []byte{7: 30}}, 1},
		{raft.Log{Term: 4, Type: raft.LogNoop, Data: []byte{7: 40}}, 1},
		{raft.Log{Term: 4}, 5},
		{raft.Log{Term: 5, Type: raft.LogNoop, Data: []byte{7: 50}}, 5},
	} {
		next.Index = uint64(i + 2)
		if check(t, d.StoreLog(&next.Log)); d.history().Committed != next.committed {
			t.Errorf("want %d committed: %+v", next.committed, d.history())
		}
	}
}
