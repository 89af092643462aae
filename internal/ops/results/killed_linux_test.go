package results

import (
	"cmp"
	"errors"
	"io"
	"os"
	"os/exec"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// saverVar makes this program save one output, on its first thread, which is the one that is traced.
const saverVar = "SUBLET_TEST_SAVER"

func init() {
	command, output, set := strings.Cut(os.Getenv(saverVar), " ")
	if !set {
		return
	}
	save := replace
	if command == "run" {
		save = func(dir, output string, write func(io.Writer) error) error {
			f, err := Open(dir)
			if err != nil {
				return err
			}
			return errors.Join(f.LayOver(PlaceOf(output, output, true), false, write), f.Close())
		}
	}
	if err := save(".", output, tree{"a": "new", "b": "new"}.pack); err != nil && !errors.Is(err, ErrNeedsMerge) {
		panic(err)
	}
	os.Exit(0)
}

// killWhen stops a save at each system call, and kills it at the first at which now holds.
func killWhen(t *testing.T, dir, save string, now func() bool) {
	runtime.LockOSThread() // A tracer is a thread.
	defer runtime.UnlockOSThread()
	self, err := os.Executable()
	must(t, err)
	cmd := exec.Command(self)
	cmd.Dir, cmd.Env, cmd.Stderr, cmd.SysProcAttr = dir, append(os.Environ(), saverVar+"="+save), os.Stderr, &syscall.SysProcAttr{Ptrace: true}
	if err := cmd.Start(); err != nil {
		t.Skip("it needs to trace a child: ", err)
	}
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	for {
		var status unix.WaitStatus
		_, err := unix.Wait4(cmd.Process.Pid, &status, 0, nil)
		if must(t, err); !status.Stopped() || now() {
			return
		}
		signal := status.StopSignal()
		if signal == unix.SIGTRAP {
			signal = 0
		}
		must(t, unix.PtraceSyscall(cmd.Process.Pid, int(signal)))
	}
}

// leftByTheWorstKill returns what two files hold after a save that is killed if ever they differ.
func leftByTheWorstKill(t *testing.T, save string, before tree) (left [2]string) {
	dir := t.TempDir()
	must(t, layOver(dir, "*", before.pack))
	differ := func() bool {
		for i, name := range []string{"a", "b"} {
			content, _ := os.ReadFile(dir + "/out/" + name)
			left[i] = cmp.Or(string(content), "none")
		}
		return left[0] != left[1]
	}
	killWhen(t, dir, save, differ)
	differ()
	return left
}

var olderResult, wholeResult = tree{"out/a": "old", "out/b": "old"}, [2]string{"new", "new"}

func TestAKillLeavesNoPartOfAFolderThatIsNewOrFetched(t *testing.T) {
	for save, before := range map[string]tree{"run out/": {}, "run out/*": {}, "fetch out/*": {}, "fetch out/": olderResult} {
		if left := leftByTheWorstKill(t, save, before); left != wholeResult {
			t.Errorf("%s left %v", save, left)
		}
	}
}

func TestAKillLeavesNoPartOfAnOutputAmongOtherFiles(t *testing.T) {
	for untouched, before := range map[[2]string]tree{{"none", "none"}: {"out/other": "own"}, {"old", "old"}: olderResult} {
		for save, want := range map[string][2]string{"run out/": untouched, "run out/?": untouched, "fetch out/?": wholeResult} {
			if left := leftByTheWorstKill(t, save, before); left != want {
				t.Errorf("%s left %v", save, left)
			}
		}
	}
}
