//go:build linux

package runner

import (
	"bytes"
	"cmp"
	"errors"
	"net"
	"os"
	"path/filepath"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/proc"
)

// exitedTask returns a task that has written text to its output, and exited.
func exitedTask(t *testing.T, text string) (*Runner, *task, heldOutput) {
	run, held := say(t, text)
	r := &Runner{Table: newTable(Layout{RunDir: t.TempDir()}), cfg: Config{StateDir: t.TempDir()}}
	task := newTask(r.at, record{ID: "c"})
	task.folder = run
	t.Cleanup(r.writes.close)
	err := r.makeScratch(task)
	for _, path := range []string{run.path(exitFile), filepath.Join(r.cfg.scratch("c"), exitedFile)} {
		err = cmp.Or(err, os.WriteFile(path, []byte("0"), 0o600))
	}
	if err != nil {
		t.Fatal(err)
	}
	return r, task, held
}

func TestASealTakesEveryPartOfItsProof(t *testing.T) {
	for name, spoil := range map[string]func(r *Runner, task *task) error{
		"": func(*Runner, *task) error { return nil },
		"the log was cut": func(r *Runner, _ *task) error {
			return os.Truncate(segmentPath(r.logs.folder("c"), 0), 2)
		},
		"scratch space is a copy": func(r *Runner, _ *task) error {
			dir := r.cfg.scratch("c")
			return cmp.Or(os.Rename(dir, dir+".old"), os.CopyFS(dir, os.DirFS(dir+".old")))
		},
		"scratch space is from before the exit": func(r *Runner, _ *task) error {
			return os.Remove(filepath.Join(r.cfg.scratch("c"), exitedFile))
		},
		"scratch space is from before its stamp": func(r *Runner, task *task) error {
			r.stampScratch(task)
			return os.Remove(filepath.Join(r.cfg.scratch("c"), stampFile))
		},
		"the disk is from before its stamp": func(r *Runner, _ *task) error {
			return os.Truncate(r.cfg.scratch(diskStampFile), 0)
		},
		"the same, and the keeper saw it first": func(r *Runner, _ *task) error {
			return cmp.Or(os.Truncate(r.cfg.scratch(diskStampFile), 0), r.at.StampDisk(r.cfg.StateDir))
		},
		"the disk came so near to full that it may have been": func(r *Runner, _ *task) error {
			return cmp.Or(r.at.setMargin(1<<60), r.at.StampDisk(r.cfg.StateDir), r.at.setMargin(0))
		},
		"the disk takes no stamp": func(r *Runner, _ *task) error {
			return cmp.Or(os.Remove(r.cfg.scratch(diskStampFile)), os.Symlink("/dev/full", r.cfg.scratch(diskStampFile)))
		},
	} {
		r, task, _ := exitedTask(t, "text")
		var log *containerLog
		r.logs, log = newLog(t, task.folder, t.TempDir())
		log.stdout.copy(make([]byte, 100))
		if err := spoil(r, task); err != nil {
			t.Fatal(err)
		}
		if sealed, read := r.seal(task, log), r.logs.checkWhole("c"); (sealed == nil) != (name == "") || (read == nil) != (name == "") {
			t.Errorf("%q: the seal gave %v, and a reader %v", name, sealed, read)
		}
	}
}

func TestADiskThatIsPutBackDuringTheSealIsNoticed(t *testing.T) {
	r, task, _ := exitedTask(t, "text")
	var log *containerLog
	r.logs, log = newLog(t, task.folder, t.TempDir())
	stamps := r.cfg.scratch(diskStampFile)
	// Writing the manifest then cuts the stamps short.
	if err := cmp.Or(os.Truncate(stamps, 1000), os.Mkdir(r.logs.folder("c"), 0o700), os.Symlink(stamps, r.logs.manifestPath("c"))); err != nil {
		t.Fatal(err)
	}
	if err := r.seal(task, log); err == nil || err.Error() != errOtherDisk.Error() {
		t.Errorf("the seal gave %v", err)
	}
}

func TestOutputThatTheDiskRefusesEndsItsContainerAndItsLog(t *testing.T) {
	run, held := say(t, "lost")
	s, task := idleLogs(t.TempDir()), newTask(Layout{}, record{ID: "c", Log: wholeLog})
	task.folder = run
	log, segment, buf := s.begin("c"), segmentPath(s.folder("c"), 0), make([]byte, 100)
	_ = log.attach(task, 1<<20)
	if length(run.path(outputFile+transitExt)) != transitHeader {
		t.Error("a full run folder would have no room to note a loss")
	}
	if err := cmp.Or(s.makeFolder("c"), os.Symlink("missing/file", segment)); err != nil {
		t.Fatal(err)
	}
	log.stdout.copy(buf)
	_, err := unix.Write(held[0], []byte("later"))
	if err := cmp.Or(err, os.Remove(segment)); err != nil {
		t.Fatal(err)
	}
	if err := log.drain(); err == nil || length(segment) > 0 || task.snapshot().End.Reason != container.NodeFault {
		t.Errorf("the drain gave %v, the log has %d bytes, and the task is %+v", err, length(segment), task.snapshot())
	}
}

func TestAFIFOThatNobodyHeldIsLostUnlessItHadBeenReadToItsEnd(t *testing.T) {
	for _, readBefore := range []bool{false, true} {
		r, task, held := exitedTask(t, "text")
		r.logs, task.record.Log = idleLogs(t.TempDir()), wholeLog
		adoptAndSeal := func() error {
			log := r.logs.begin("c")
			_ = log.attach(task, 1<<20)
			return r.seal(task, log)
		}
		if readBefore {
			if err := adoptAndSeal(); err != nil {
				t.Fatal(err)
			}
		}
		null, err := os.Open(os.DevNull)
		if err := cmp.Or(err, unix.Dup3(int(null.Fd()), held[0], unix.O_CLOEXEC), null.Close()); err != nil { // That was its last file.
			t.Fatal(err)
		}
		keeper := holdOutput(task.folder) // It comes too late, and must not hide that.
		for agent := range 2 {
			if err := adoptAndSeal(); (err == nil) != readBefore || err != nil && !errors.Is(err, errNotHeld) {
				t.Errorf("read before: %v; the seal of agent %d gave %v", readBefore, agent, err)
			}
		}
		keeper.close()
	}
}

func TestTheLastOfTheOutputIsKeptHoweverMuchThePipeHolds(t *testing.T) {
	run, held := say(t, "")
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	sent := bytes.Repeat([]byte("0123456789abcde\n"), 1<<18)
	go func() {
		if conn, err := net.Dial("tcp", listener.Addr().String()); err == nil {
			_, _ = conn.Write(sent)
			_ = conn.Close()
		}
	}()
	conn, err := listener.AcceptTCP()
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	socket, err := conn.SyscallConn()
	_, unsized := unix.FcntlInt(uintptr(held[0]), unix.F_SETPIPE_SZ, 1<<20)
	if err := cmp.Or(err, unsized); err != nil {
		t.Fatal(err)
	}
	var inPipe int64
	_ = socket.Read(func(fd uintptr) bool { // Until the socket ends, or the pipe has no slot left.
		for {
			ready := proc.Readable(int(fd))
			n, err := unix.Splice(int(fd), nil, held[0], nil, 1<<20, unix.SPLICE_F_NONBLOCK)
			if n <= 0 {
				return err == nil || ready
			}
			inPipe += int64(n) //nolint:unconvert // Its type depends on the architecture.
		}
	})
	s, log := newLog(t, run, t.TempDir())
	err = log.drain()
	if kept, _ := os.ReadFile(segmentPath(s.folder("c"), 0)); err != nil || !bytes.Equal(kept, sent[:inPipe]) {
		t.Errorf("%d of %d bytes are kept, and the drain gave %v", len(kept), inPipe, err)
	}
}

func TestALogThatBeganUnderTheSecondReleaseLosesNoMoreThanItMust(t *testing.T) {
	run, _ := say(t, "0123456789")
	s := idleLogs(t.TempDir())
	task, log := newTask(Layout{}, record{ID: "c"}), s.begin("c")
	task.folder, s.tail = run, 2
	_ = log.attach(task, 8)
	err := log.drain()
	if starts, _ := segments(s.folder("c")); err != nil || task.doomed.Err() != nil || len(starts) != 2 || starts[0] != 4 {
		t.Errorf("its segments start at %v, and the drain gave %v", starts, err)
	}
}
