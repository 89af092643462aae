//go:build linux

package runner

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
)

func TestNamedFilesOutlastNewerOutputUntilTheyCanBeCopied(t *testing.T) {
	for owedFor, stays := range map[time.Duration]bool{0: false, filesOwedFor: true} {
		s := &logStore{dir: t.TempDir(), keep: 1}
		for _, id := range []container.ID{"older", "newer"} {
			if err := errors.Join(os.Mkdir(s.folder(id), 0o700), os.WriteFile(s.filePath(id, "f"), []byte("text"), 0o600)); err != nil {
				t.Fatal(err)
			}
			s.retire(id, owedFor)
		}
		if _, err := s.read("older", container.Output{File: "f"}, 0); (err == nil) != stays {
			t.Errorf("owed for %v: %v", owedFor, err)
		}
	}
}

func TestALogThatIsBeingRemovedNeverReadsAsEmpty(t *testing.T) {
	s := &logStore{dir: t.TempDir()}
	for range 20 {
		if err := os.MkdirAll(s.folder("c"), 0o700); err != nil {
			t.Fatal(err)
		}
		for i := range 50 {
			_ = os.WriteFile(filepath.Join(s.folder("c"), fmt.Sprint("file-", i)), nil, 0o600)
		}
		_ = os.WriteFile(segmentPath(s.folder("c"), 0), []byte("text"), 0o600)
		var removing sync.WaitGroup
		removing.Go(func() { s.remove("c") })
		for chunk, err := s.read("c", container.Output{}, 0); err == nil; chunk, err = s.read("c", container.Output{}, 0) {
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
			s.open["c"] = true
		}
		if chunk, err := s.read("c", container.Output{}, 0); err != nil || chunk.Written != want {
			t.Errorf("open %t: %d, %v", open, chunk.Written, err)
		}
	}
}

func idleLogs(dir string) *logStore {
	return &logStore{dir: dir, epoll: -1, open: map[container.ID]bool{}, byPipe: map[int32]*logFile{}}
}

// newLog attaches a log in dir to the FIFO in run, as each agent does. Nothing copies unless the test does.
func newLog(t *testing.T, run folder, dir string) (*logStore, *containerLog) {
	s := idleLogs(dir)
	log := s.begin("c")
	task := newTask(Layout{}, record{ID: "c", Log: wholeLog})
	task.folder = run
	if err := log.attach(task, 8<<20); !errors.Is(err, unix.EBADF) {
		t.Fatal(err)
	}
	return s, log
}

// say makes a container's folder, with text in its FIFO.
func say(t *testing.T, text string) (folder, heldOutput) {
	run := folder(t.TempDir())
	err := makeFIFO(run.path(outputFile))
	first, unopened := openFIFO(run.path(outputFile))
	held := heldOutput{first}
	t.Cleanup(held.close)
	if err := cmp.Or(err, unopened, os.WriteFile(run.path(outputFile), []byte(text), 0)); err != nil {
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
		for held.unread() {
			time.Sleep(time.Millisecond)
		}

		s, log := newLog(t, run, t.TempDir())
		err := cmp.Or(s.makeFolder("c"), os.WriteFile(segmentPath(s.folder("c"), 0), []byte(written), 0o600), log.drain())
		if chunk, _ := s.read("c", container.Output{}, 0); string(chunk.Data) != "text" || err != nil {
			t.Errorf("with %q on the disk, the log is %q, %v", written, chunk.Data, err)
		}
		reader, _ := openFIFO(segment)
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
	task := newTask(Layout{}, record{ID: "c", Outputs: map[string]string{"result": "tmp/result"}})
	r := &Runner{Table: newTable(Layout{RunDir: t.TempDir()}), cfg: Config{StateDir: t.TempDir(), Options: Options{Scratch: 1 << 20}}}
	task.folder = run
	var log *containerLog
	r.logs, log = newLog(t, run, t.TempDir())
	err := cmp.Or(r.makeScratch(task), os.Mkdir(r.cfg.scratch("c")+"/tmp", 0o700))
	for _, path := range []string{run.path(exitFile), r.cfg.scratch("c") + "/" + exitedFile, r.cfg.scratch("c") + "/tmp/result"} {
		err = cmp.Or(err, os.WriteFile(path, []byte("0"), 0o600))
	}
	if err := cmp.Or(err, r.seal(task, log)); err != nil {
		t.Fatal(err)
	}
	for _, path := range []string{segmentPath(r.logs.folder("c"), 0), r.logs.filePath("c", "result"), r.logs.manifestPath("c")} {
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
