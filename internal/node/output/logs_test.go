//go:build linux

package output

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/fifo"
)

func TestNamedFilesOutlastNewerOutputUntilTheyCanBeCopied(t *testing.T) {
	for owedFor, stays := range map[time.Duration]bool{0: false, OwedFor: true} {
		s := &Logs{dir: t.TempDir(), keep: 1}
		for _, id := range []container.ID{"older", "newer"} {
			if err := errors.Join(os.Mkdir(s.folder(id), 0o700), os.WriteFile(s.filePath(id, "f"), []byte("text"), 0o600)); err != nil {
				t.Fatal(err)
			}
			s.Retire(id, owedFor)
		}
		if _, err := s.Read(link.LogQuery{ID: "older", Output: container.Output{File: "f"}}); (err == nil) != stays {
			t.Errorf("owed for %v: %v", owedFor, err)
		}
	}
}

func TestALogThatIsBeingRemovedNeverReadsAsEmpty(t *testing.T) {
	s := &Logs{dir: t.TempDir()}
	for range 20 {
		if err := os.MkdirAll(s.folder("c"), 0o700); err != nil {
			t.Fatal(err)
		}
		for i := range 50 {
			_ = os.WriteFile(filepath.Join(s.folder("c"), fmt.Sprint("file-", i)), nil, 0o600)
		}
		_ = os.WriteFile(segmentPath(s.folder("c"), 0), []byte("text"), 0o600)
		var removing sync.WaitGroup
		removing.Go(func() { s.Remove("c") })
		for chunk, err := s.Read(link.LogQuery{ID: "c"}); err == nil; chunk, err = s.Read(link.LogQuery{ID: "c"}) {
			if string(chunk.Data) != "text" {
				t.Errorf("it read as %+v", chunk)
				break
			}
		}
		removing.Wait()
	}
}

func TestOnlyAnOpenStreamSaysHowMuchItHasHad(t *testing.T) {
	s := idleLogs(t.TempDir())
	if err := errors.Join(os.Mkdir(s.folder("c"), 0o700), os.WriteFile(segmentPath(s.folder("c"), 100), make([]byte, 100_000), 0o600)); err != nil {
		t.Fatal(err)
	}
	// A reader that stopped there once it is closed would not meet the error at a gap.
	for open, want := range map[bool]int64{true: 100_100, false: 0} {
		if clear(s.open); open {
			s.open["c"] = new(Log)
		}
		if chunk, err := s.Read(link.LogQuery{ID: "c"}); err != nil || chunk.Written != want {
			t.Errorf("open %t: %d, %v", open, chunk.Written, err)
		}
	}
}

func TestAShortDiskCostsOnlyTheLongLogsThatAreNotOwed(t *testing.T) {
	s := &Logs{dir: t.TempDir(), tail: 1 << 10, keep: 1 << 30}
	for id, l := range map[container.ID]struct {
		size int
		owed time.Duration
	}{"short": {100, 0}, "long": {5000, 0}, "owed": {5000, time.Hour}} {
		if err := cmp.Or(s.makeFolder(id), os.WriteFile(filepath.Join(s.folder(id), "log"), make([]byte, l.size), 0o600)); err != nil {
			t.Fatal(err)
		}
		s.Retire(id, l.owed)
	}
	s.DropLong()
	if exists(s.folder("long")) || !exists(s.folder("short")) || !exists(s.folder("owed")) {
		t.Errorf("these are kept: %v", s.retired)
	}
}

func idleLogs(dir string) *Logs {
	return &Logs{dir: dir, epoll: -1, open: map[container.ID]*Log{}, byPipe: map[int32]*stream{}}
}

// newLog attaches a log in dir to the FIFO in run, as each agent does. Nothing copies unless the test does.
func newLog(t *testing.T, run Pipes, dir string) (*Logs, *Log) {
	s := idleLogs(dir)
	log := s.Begin("c")
	if err := log.Attach(run, Whole, 8<<20, func(container.End) {}); !errors.Is(err, unix.EBADF) {
		t.Fatal(err)
	}
	return s, log
}

// say makes a container's folder, with text in its FIFO.
func say(t *testing.T, text string) (Pipes, Held) {
	run := Pipes(t.TempDir())
	err := fifo.Make(run.path(StdoutFIFO))
	first, unopened := fifo.Open(run.path(StdoutFIFO))
	held := Held{first}
	t.Cleanup(held.Close)
	if err := cmp.Or(err, unopened, os.WriteFile(run.path(StdoutFIFO), []byte(text), 0)); err != nil {
		t.Fatal(err)
	}
	return run, held
}

func TestAnAgentThatDiesInTheMiddleOfACopyLosesAndRepeatsNothing(t *testing.T) {
	for _, written := range []string{"", "te", "text"} {
		run, held := say(t, "text")
		stuck, dying := newLog(t, run, t.TempDir())
		segment := segmentPath(stuck.folder("c"), 0)
		if err := cmp.Or(stuck.makeFolder("c"), unix.Mkfifo(segment, 0o600)); err != nil { // Opening it hangs.
			t.Fatal(err)
		}
		var copying sync.WaitGroup
		copying.Go(func() { _ = dying.drain() })
		for held.Unread() {
			time.Sleep(time.Millisecond)
		}

		s, log := newLog(t, run, t.TempDir())
		err := cmp.Or(s.makeFolder("c"), os.WriteFile(segmentPath(s.folder("c"), 0), []byte(written), 0o600), log.drain())
		if chunk, _ := s.Read(link.LogQuery{ID: "c"}); string(chunk.Data) != "text" || err != nil {
			t.Errorf("with %q on the disk, the log is %q, %v", written, chunk.Data, err)
		}
		reader, _ := fifo.Open(segment)
		copying.Wait()
		_ = unix.Close(reader)
	}
}

func TestTheNextAgentKnowsThatTheDiskRefusedSomeOutput(t *testing.T) {
	run, _ := say(t, "text")
	s, log := newLog(t, run, t.TempDir())
	if err := cmp.Or(s.makeFolder("c"), os.Symlink("/dev/full", segmentPath(s.folder("c"), 0))); err != nil {
		t.Fatal(err)
	}
	_, next := log.drain(), os.Remove(segmentPath(s.folder("c"), 0))
	if _, log = newLog(t, run, s.dir); log.drain() == nil || next != nil {
		t.Error("the log passes for whole", next)
	}
}

func TestAnExitsOutputIsOnTheDiskOnceItIsSealed(t *testing.T) {
	run, _ := say(t, "text")
	s, log := newLog(t, run, t.TempDir())
	if _, err := log.Seal(exitWith(t, map[string]string{"result": "0"}, "result")); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{segmentPath(s.folder("c"), 0), s.filePath("c", "result"), s.manifestPath("c")} {
		f, err := os.Open(path)
		if err != nil {
			t.Fatal(err)
		}
		var pages unix.Cachestat_t
		if err := cmp.Or(unix.Cachestat(uint(f.Fd()), &unix.CachestatRange{}, &pages, 0), f.Close()); err != nil {
			t.Skip("this test needs Linux 6.5:", err)
		}
		if pages.Dirty+pages.Writeback > 0 {
			t.Errorf("%s is only in memory", filepath.Base(path))
		}
	}
}
