//go:build linux

package linux_test

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/sandbox"
)

func TestASpecReachesItsCommand(t *testing.T) {
	n := newNode(t, 2)
	n.Containers.Access.Users = []sandbox.User{{Name: "other", UID: 4242, GID: 4343}}
	r := open(t, n)
	s := spec(64*grant.MiB, "sh", "-c", `echo "$0|$1|$SECRET|$(id -u):$(id -g)|$PWD"; cat ../in/a.txt >/dev/stderr; echo x >made; stat -c %a ../in/a.txt`)
	s.Args, s.Env, s.User, s.Dir = []string{"a b", "$(no)"}, map[string]string{"SECRET": "hunter2\n"}, "other", "out"
	s.Files = []container.File{{Path: "in/a.txt", Content: []byte("text\n"), Mode: 0o400}, {Path: "out", Folder: true}}
	if got, want := r.run("spec", s), "a b|$(no)|hunter2\n|4242:4343|/tmp/out\ntext\n400\n"; got != want {
		t.Errorf("got %q; want %q", got, want)
	}
	_ = filepath.WalkDir(n.RunDir, func(path string, d os.DirEntry, _ error) error {
		if d.Type().IsRegular() && strings.Contains(readFile(path), "hunter2") {
			t.Errorf("the secret is in %s", path)
		}
		return nil
	})
}

func TestEndsAreToldApart(t *testing.T) {
	r := open(t, newNode(t, 2))
	r.start("code", shell(daemon("sleep 1000")+"exit 42")) // What it leaves behind dies with it.
	r.start("signal", shell("kill -SEGV $$"))
	r.start("missing", spec(64*grant.MiB, "no-such-program"))
	r.start("no-dir", &container.Spec{Command: []string{"true"}, Dir: "/no/such", Request: shell("").Request})
	r.start("tiny", spec(1, "true"))
	r.awaitDaemons()
	r.expectEnd("code", container.Exited, 42)
	r.expectEnd("signal", container.Exited, 139)
	r.expectEnd("missing", container.FailedToStart, 127)
	r.expectEnd("no-dir", container.FailedToStart, 127)
	r.expectEnd("tiny", container.Exited, 0)
	_, missing := r.output("missing")
	if _, output := r.output("signal"); output != "" || !strings.Contains(missing, "no-such-program") || !strings.Contains(r.end("missing").Detail, "not found") {
		t.Errorf("the waiter said %q, and the failure was %q, with %q", output, r.end("missing").Detail, missing)
	}
	r.kill("code", container.Stopped)
	r.expectEnd("code", container.Exited, 42)

	r.with(func() {
		_ = r.h.Start("early", shell("sleep 1000"))
		r.h.Kill("early", container.End{Reason: container.Stopped})
	})
	r.expectEnd("early", container.Stopped, 137)
}

func TestNoticeIsASignalAndAKillCutsItShort(t *testing.T) {
	r := open(t, newNode(t, 2))
	r.load("polite", 64*grant.MiB, "polite")
	r.load("deaf", 64*grant.MiB, "deaf")
	r.with(func() {
		list := r.h.Containers()
		r.h.Warn("polite", container.End{Reason: container.PastDeadline})
		r.h.Warn("deaf", container.End{Reason: container.Stopped})
		if list[0].Phase < host.Warned || list[1].Phase != host.Warned {
			t.Errorf("the caller's slice shows %+v", list)
		}
	})
	r.expectEnd("polite", container.PastDeadline, 0)
	r.kill("deaf", container.ReclaimedMemory)
	r.expectEnd("deaf", container.ReclaimedMemory, 137)
	for id, want := range map[container.ID]string{"polite": "ready\ngoodbye\n", "deaf": "ready\n"} {
		if _, got := r.output(id); got != want {
			t.Errorf("%s said %q", id, got)
		}
	}
}

func TestAContainerIsConfined(t *testing.T) {
	n := newNode(t, 2)
	keys := n.File("keys") // Readable by all, in a folder that containers share.
	if err := cmp.Or(os.Mkdir(keys, 0o755), os.WriteFile(filepath.Join(keys, "tls.key"), []byte("key"), 0o644)); err != nil {
		t.Fatal(err)
	}
	n.Containers.Hidden = []string{keys}
	r := open(t, n)
	for i, check := range []string{
		`test "$(id -u):$(id -G)" = 65534:65534`,
		`grep -q 'NoNewPrivs:.1' /proc/self/status`,
		`! grep '^Cap' /proc/self/status | grep -qv 0000000000000000`,
		`test $(cat /proc/self/oom_score_adj) = 1000`,
		`! cat ` + keys + `/tls.key`,
		`! ls ` + n.RunDir + ` ` + n.StateDir + `/logs`,
		fmt.Sprintf(`test ! -e /proc/%d/status || test %[1]d -lt 100`, os.Getpid()), // It sees no process of the node,
		`test ! -e /proc/1 && ! kill -0 1`,                                          // nor its own waiter.
		`! unshare -U true`,
		`grep -q '^Seccomp:.2' /proc/self/status && unshare -U true 2>&1 | grep -q 'not implemented'`,
		`test "$(grep ' / ' /proc/mounts | tail -n 1 | cut -d ' ' -f 4 | cut -d , -f 1,2)" = ro,nosuid`,
		`test -z "$(find /dev -type b)" && echo x >/dev/shm/f && echo x >/dev/null`,
		`test ! -e /proc/$$/fd/3 -a ! -e /proc/$$/fd/4 && ! read line`,
		`echo x >` + n.File("shared"),
		`! (for i in $(seq 300); do setsid sleep 1000` + quietly + ` done)`,
	} {
		r.start(container.ID(fmt.Sprint(i)), spec(256*grant.MiB, "sh", "-c", check))
		if strings.Contains(check, "setsid") {
			r.awaitDaemons()
		}
		if end := r.end(container.ID(fmt.Sprint(i))); end.Reason != container.Exited || end.ExitCode != 0 {
			t.Errorf("%s: %+v", check, end)
		}
	}
}

func TestWhatIsNotAllowedIsNotListed(t *testing.T) {
	r := open(t, newNode(t, 1))
	r.with(func() {
		for _, s := range []container.Spec{{User: "root"}, {User: "0"}, {User: "1000"}, {User: "65534:0"}, {Image: "alpine"}} {
			if err := r.h.Start("refused", &s); !errors.Is(err, host.ErrNotAllowed) {
				t.Errorf("%+v: %v", s, err)
			}
		}
		if err := r.h.Start("../up", shell("true")); err == nil || len(r.h.Containers()) > 0 {
			t.Errorf("got %v, and listed %+v", err, r.h.Containers())
		}
	})
}

func TestOutputIsBoundedAndKeepsItsOffsets(t *testing.T) {
	n := newNode(t, 2)
	n.Containers.LogSize, n.Containers.LogsKept = 200*grant.KiB, 300*grant.KiB
	r := open(t, n)
	var all strings.Builder
	for i := range 100_000 {
		fmt.Fprintln(&all, i+1)
	}
	talker := shell("seq 100000")
	talker.Labels = map[string]string{container.LogLabel: container.LogTail}
	r.run("first", talker)
	r.with(func() { r.h.Forget("first") })
	chunk, err := r.h.ReadLog(link.LogQuery{ID: "first"})
	if err != nil || chunk.Offset == 0 || !strings.HasPrefix(all.String()[chunk.Offset:], string(chunk.Data)) {
		t.Errorf("once it is forgotten, a read from 0 gives %d bytes from %d, and %v", len(chunk.Data), chunk.Offset, err)
	}
	r.run("second", talker)
	if start, text := r.output("second"); text != all.String()[start:] || len(text) > 200<<10 || len(text) < 100<<10 {
		t.Errorf("kept %d bytes from %d, of %d", len(text), start, all.Len())
	}
	linuxtest.Eventually(t, "the older log is dropped", func() bool {
		_, err := r.h.ReadLog(link.LogQuery{ID: "first"})
		return err != nil
	})
}

func TestScratchIsBoundedAndRemoved(t *testing.T) {
	n := newNode(t, 2)
	n.Containers.Scratch = 16 * grant.MiB
	r := open(t, n)
	r.load("modest", 64*grant.MiB, "cache=8Mi")
	r.start("hog", spec(64*grant.MiB, linuxtest.Load("cache=10Mi", "cache=40Mi")...))
	r.expectEnd("hog", container.OverDisk, 137)
	linuxtest.Eventually(t, "only the modest one has scratch space", func() bool {
		left := inScratch(n)
		return len(left) == 1 && r.get("modest").Phase == host.Live
	})
}

func TestAnEndOutlivesABootUntilItIsForgotten(t *testing.T) {
	n := newNode(t, 1)
	r := open(t, n)
	r.start("kept", shell("echo said; exit 3"))
	r.run("forgotten", shell("true"))
	r.end("kept")
	r.with(func() { r.h.Forget("forgotten"); r.h.Save([]byte("history")) })
	r.stop()
	n.Lose(n.RunDir) // As a boot does.
	if err := n.Scope.Prepare(); err != nil {
		t.Fatal(err)
	}
	r = open(t, n)
	r.expectEnd("kept", container.Exited, 3)
	if _, text := r.output("kept"); text != "said\n" || len(r.containers()) != 1 || string(r.h.Saved()) != "history" {
		t.Errorf("after a boot: %q, %+v, %q", text, r.containers(), r.h.Saved())
	}
}
