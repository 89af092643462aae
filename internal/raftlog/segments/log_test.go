package segments

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hashicorp/raft"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// small returns a log whose files hold a few entries each.
func small(t *testing.T, beforeSync func()) *Log {
	l := must(Create(filepath.Join(t.TempDir(), "log"), func() {}))
	l.full, l.beforeSync = headerSpace+300, beforeSync
	t.Cleanup(func() { l.Close() })
	return l
}

func entry(index, term uint64) *raft.Log {
	return &raft.Log{Index: index, Term: term, Data: fmt.Appendf(nil, "entry %d of term %d", index, term)}
}

func contents(l *Log) (all []string) {
	first, last := l.Bounds()
	for index := first; index != 0 && index <= last; index++ {
		all = append(all, string(must(l.Read(index)).Data))
	}
	return all
}

func copyOf(t *testing.T, l *Log) string {
	dir := filepath.Join(t.TempDir(), "log")
	must(0, os.CopyFS(dir, os.DirFS(l.dir)))
	return dir
}

func TestALogThatIsKilledBeforeAnySyncOpensWithAllThatItKept(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var l *Log
	var kept []string
	check := func() {
		dir := copyOf(t, l)
		defer os.RemoveAll(dir)
		reopened := must(Open(dir, nil))
		defer reopened.Close()
		if got := contents(reopened); slices.ContainsFunc(kept, func(e string) bool { return !slices.Contains(got, e) }) {
			t.Fatalf("it has %q, and lacks some of %q", got, kept)
		}
	}
	l = small(t, check)
	for term := range uint64(40) {
		first, last := l.Bounds()
		switch n := random.IntN(len(kept) + 1); random.IntN(6) {
		case 0:
			kept = kept[:n]
			must(0, l.DropFrom(first+uint64(n)))
		case 1:
			kept = kept[n/2:]
			must(0, l.DropThrough(first+uint64(n/2)-1))
		default:
			if last == 0 {
				last = 100 * term // As after a snapshot.
			}
			batch := []*raft.Log{entry(last+1, term), entry(last+2, term), entry(last+3, term)}
			must(0, l.Append(batch))
			must(l.Sync())
			kept = append(kept, string(batch[0].Data), string(batch[1].Data), string(batch[2].Data))
		}
		if check(); !slices.Equal(contents(l), kept) {
			t.Fatalf("it has %q, want %q", contents(l), kept)
		}
	}
}

func rewrite(path string, change func([]byte) []byte) error {
	return os.WriteFile(path, change(must(os.ReadFile(path))), 0o600)
}

func spoil(text string) func([]byte) []byte {
	return func(b []byte) []byte { return bytes.Replace(b, []byte(text), make([]byte, len(text)), 1) }
}

func twenty(t *testing.T) *Log {
	l := small(t, func() {})
	for index := range uint64(20) {
		must(0, l.Append([]*raft.Log{entry(index+1, 1)}))
	}
	must(l.Sync())
	return l
}

func TestDamageToWhatWasSyncedIsNeverTakenForATornWrite(t *testing.T) {
	l := twenty(t)
	for name, harm := range map[string]func(middle, last string) error{
		"no last file":     func(_, last string) error { return os.Remove(last) },
		"no middle file":   func(middle, _ string) error { return os.Remove(middle) },
		"an empty file":    func(_, last string) error { return os.Truncate(last, 0) },
		"a file cut short": func(_, last string) error { return os.Truncate(last, l.tail().starts[2]) },
		"the last entry":   func(_, last string) error { return rewrite(last, spoil("entry 20 ")) },
		"a zeroed header":  func(_, last string) error { return rewrite(last, func(b []byte) []byte { clear(b[:512]); return b }) },
		"a file twice":     func(middle, last string) error { return os.WriteFile(middle, must(os.ReadFile(last)), 0o600) },
	} {
		files := must(filepath.Glob(copyOf(t, l) + "/*"))
		must(0, harm(files[1], files[2]))
		if opened, err := Open(filepath.Dir(files[0]), nil); err == nil {
			t.Errorf("with %s, it opens with %d entries", name, len(contents(opened)))
		}
	}
}

// A disk may store the later pages of a write, and not the earlier.
func TestNothingBehindATornWriteComesBack(t *testing.T) {
	l := twenty(t)
	must(0, l.Append([]*raft.Log{entry(21, 1), entry(22, 1)}))
	must(0, rewrite(l.tail().Name(), spoil("entry 21 ")))
	recovered := must(Open(l.dir, func() {}))
	defer recovered.Close()
	must(0, recovered.Recover())
	must(0, recovered.Append([]*raft.Log{entry(21, 2)}))
	again := must(Open(l.dir, nil))
	defer again.Close()
	if got := contents(again); len(got) != 21 || got[20] != "entry 21 of term 2" {
		t.Errorf("it has %q", got)
	}
}
