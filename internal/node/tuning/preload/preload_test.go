package preload

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
)

// preloaded returns what a command prints under the library.
func preloaded(t *testing.T, advise bool, command ...string) string {
	t.Helper()
	library, path := Library(advise), t.TempDir()+Path
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); library == nil || err != nil {
		t.Skip("this machine has no library, or no transparent huge pages")
	}
	if _, err := exec.LookPath(command[0]); err != nil {
		t.Skip(err)
	}
	folder, _ := filepath.Split(path)
	if err := errors.Join(os.MkdirAll(folder, 0o755), os.WriteFile(path, library, 0o444)); err != nil {
		t.Fatal(err)
	}
	cmd := exec.CommandContext(t.Context(), command[0], command[1:]...)
	cmd.Env = append(os.Environ(), "LD_PRELOAD="+path, "PYTHON_CPU_COUNT=777")
	said, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return string(said)
}

// compile skips the test if the compiler can't even build an empty program with those flags.
func compile(t *testing.T, source string, compiler ...string) string {
	t.Helper()
	program := filepath.Join(t.TempDir(), "program")
	build := func(source string) ([]byte, error) {
		cmd := exec.CommandContext(t.Context(), compiler[0], append(compiler[1:], "-x", "c", "-o", program, "-")...)
		cmd.Stdin = strings.NewReader(source)
		return cmd.CombinedOutput()
	}
	if said, err := build("int main() {}"); err != nil {
		t.Skipf("%v: %v: %s", compiler, err, said)
	}
	if said, err := build(source); err != nil {
		t.Fatalf("%v: %s", err, said)
	}
	return program
}

func TestTheReplacedFunctionsKeepTheirPromises(t *testing.T) {
	for _, compiler := range []string{"gcc", "musl-gcc"} {
		t.Run(compiler, func(t *testing.T) {
			program := compile(t, `#include "testdata/calls.c"`, compiler, "-pthread", "-rdynamic", "-Wl,--export-dynamic")
			for _, advise := range []bool{false, true} {
				if said := preloaded(t, advise, program, strconv.FormatBool(advise)); said != "" {
					t.Errorf("with advise %v:\n%s", advise, said)
				}
			}
		})
	}
}

func TestCallsWorkBeforeTheLibrarysConstructor(t *testing.T) {
	program := compile(t, `#include <errno.h>
		#include <stdio.h>
		#include <sys/mman.h>
		#include <unistd.h>
		static int right;
		static void early(void) {
			right += *(char *)mmap(0, 16 << 20, PROT_READ, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0) == 0;
			right += mmap(0, 1, PROT_READ, MAP_PRIVATE, -1, 0) == MAP_FAILED && errno == EBADF;
			right += sysconf(_SC_PAGESIZE) == getpagesize();
		}
		__attribute__((section(".preinit_array"))) void (*first)(void) = early;
		int main() { printf("%d", right); }`, "gcc")
	if right := preloaded(t, true, program); right != "3" {
		t.Errorf("%s of 3 calls went right", right)
	}
}

func TestAddressSanitizerAcceptsTheLibrary(t *testing.T) {
	if said := preloaded(t, true, compile(t, "#include <unistd.h>\nint main() { _exit(0); }", "gcc", "-fsanitize=address", "-no-pie")); said != "" {
		t.Error(said)
	}
}

// heapIn returns the share of a process's anonymous memory that is in mappings of at least two huge pages which have a flag. It does not
// count huge pages themselves, since a busy machine may have none.
func heapIn(smaps, flag string) float64 {
	var size, anonymous, all, found float64
	for line := range strings.Lines(smaps) {
		_, _ = fmt.Sscanf(line, "Size: %g", &size) // Most lines are neither.
		_, _ = fmt.Sscanf(line, "Anonymous: %g", &anonymous)
		if !strings.HasPrefix(line, "VmFlags:") {
			continue
		}
		all += anonymous
		if size*1024 >= 2*hugeSize && strings.Contains(line, " "+flag) {
			found += anonymous
		}
	}
	return found / all
}

func TestPythonsHeapAsksForHugePages(t *testing.T) {
	smaps := preloaded(t, true, "python3", "-c", "rows = [str(i) * 40 for i in range(500000)]; print(open('/proc/self/smaps').read())")
	if share := heapIn(smaps, "hg"); !(share > 0.8) {
		t.Errorf("only %.2f of it does", share)
	}
}

func TestPythonCountsTheCPUsThatItIsToldOf(t *testing.T) {
	if said := preloaded(t, false, "python3", "-c", "import ctypes, os; print(os.cpu_count(), ctypes.CDLL(None).sysconf(84) == 777)"); said != "777 False\n" {
		t.Errorf("the interpreter's count, and whether an extension has the same: %s", said)
	}
}

func TestNodesHeapHasRoomForHugePages(t *testing.T) {
	smaps := preloaded(t, false, "node", "--single-threaded-gc", "-e", `const rows = [];
		for (let i = 0; i < 200000; i++) rows.push(new Array(100).fill(i));
		console.log(require("fs").readFileSync("/proc/self/smaps", "utf8"))`)
	if share := heapIn(smaps, "wr"); !(share > 0.6) {
		t.Errorf("only %.2f of it has", share)
	}
}
