//go:build linux

package usher

import (
	"path/filepath"
	"testing"
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const firstLook = uint64(time.Hour)

// paperMinder minds posts that no hook writes. Each letter is what a CPU runs, and a space begins another hall.
func paperMinder(t *testing.T, running string) (*minder, *Board) {
	t.Helper()
	board, err := OpenBoard(filepath.Join(t.TempDir(), "board"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = board.Close() })
	board.page.moves.Store(int64(host.MovesAll))
	m := &minder{crew: &crew{board: board.page, posts: make([]post, len(running))}, lookedAt: firstLook}
	first := 0
	for cpu, letter := range running {
		if letter == ' ' {
			first = cpu + 1
			continue
		}
		m.cpus = append(m.cpus, cpu)
		p, h := &m.posts[cpu], &m.posts[first].hall
		p.bit.Store(1 << cpu)
		p.first.Store(uint64(first))
		p.running.Store(uint64(map[rune]kind{'s': service, 'b': batch, 'i': idle}[letter]))
		if h.all.Or(1 << cpu); letter == 'b' {
			h.batch.Or(1 << cpu)
		}
	}
	return m, board
}

func TestOverdueIsWhatBatchKeptFromWaitingServices(t *testing.T) {
	const look = 5 * time.Millisecond
	for name, c := range map[string]struct {
		running    string
		count, may uint64 // Of the queue on CPU 0.
		waited     time.Duration
		cores      int
	}{
		"one waits":                        {"ssbb", 1, 0b1110, look, 1},
		"more wait than batch has cores":   {"ssbb", 5, 0b1110, look, 2},
		"an usher is not late yet":         {"ssbb", 1, 0b1110, 100 * time.Microsecond, 0},
		"no batch runs":                    {"sssi", 3, 0b1110, look, 0},
		"it may not run where batch does":  {"ssbb", 1, 0b0010, look, 0},
		"batch runs beyond an usher's way": {"ss bb", 1, 0b0010, look, 1},
	} {
		m, board := paperMinder(t, c.running)
		at, q := firstLook+uint64(look), &m.posts[0].queues[service]
		q.count.Store(c.count)
		q.may.Store(c.may)
		q.since.Store(at - uint64(c.waited))
		m.look(at)
		if got := board.Read(mono.Time(at)); got != (host.Ushers{Moves: host.MovesAll, Overdue: time.Duration(c.cores) * look}) {
			t.Errorf("%s: got %+v, want %v overdue", name, got, time.Duration(c.cores)*look)
		}
	}
}

func TestOneUsherThatDoesNotAnswerSilencesAll(t *testing.T) {
	m, board := paperMinder(t, "ssbb")
	m.posts[1].calledAt.Store(firstLook)
	at := firstLook + uint64(host.UsherSilence) + 1
	if m.look(at); board.Read(mono.Time(at)).Moves != host.MovesNothing {
		t.Error("the board says that they work")
	}
	m.posts[1].calledAt.Store(0)
	if m.look(at); board.Read(mono.Time(at)).Moves != host.MovesAll {
		t.Error("the board does not say that they work again")
	}
	if board.Read(mono.Time(at).Add(host.UsherSilence+1)).Moves != host.MovesNothing {
		t.Error("the board outlives its minder")
	}
}
