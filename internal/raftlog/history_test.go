package raftlog

import (
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/hashicorp/raft"
)

func reign(term, index, id uint64) Reign { return Reign{Position{term, index}, id} }

func TestTheGateSetsAsideOnlyAHistoryThatRaftCouldNotReplace(t *testing.T) {
	live := History{Reigns: []Reign{reign(2, 2, 20), reign(4, 10, 40)}, Last: Position{4, 50}, Committed: 10}
	for name, c := range map[string]struct {
		own  History
		want error
	}{
		"a part of it":                {History{Reigns: live.Reigns[:1], Last: Position{2, 9}, Committed: 9}, nil},
		"more of it":                  {History{Reigns: live.Reigns, Last: Position{4, 60}, Committed: 50}, nil},
		"a snapshot of 0.4.0":         {History{Reigns: []Reign{reign(4, 30, unknownReign)}, Last: Position{4, 40}, Committed: 30}, nil},
		"a tail":                      {History{Reigns: []Reign{reign(2, 2, 20), reign(3, 8, 30)}, Last: Position{3, 70}, Committed: 7}, nil},
		"a tail that was committed":   {History{Reigns: live.Reigns[:1], Last: Position{2, 30}, Committed: 10}, errForked},
		"the same positions":          {History{Reigns: []Reign{reign(2, 2, 20), reign(4, 10, 41)}, Last: Position{4, 50}, Committed: 2}, errForked},
		"the same, written by 0.4.0":  {History{Reigns: []Reign{reign(2, 2, 20), reign(4, 10, unmarkedReign)}, Last: Position{4, 50}, Committed: 2}, errForked},
		"a later term":                {History{Reigns: []Reign{reign(2, 2, 20), reign(7, 12, 70)}, Last: Position{7, 20}, Committed: 2}, errForked},
		"a snapshot past all the log": {History{Reigns: []Reign{reign(9, 900, unknownReign)}, Last: Position{9, 950}, Committed: 900}, errForked},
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
