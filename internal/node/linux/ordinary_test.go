//go:build linux

package linux_test

import (
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/tuning/preload"
)

// runsAsOnTheNode builds a C program that says "ran", and fails if it says anything else in a task.
func runsAsOnTheNode(t *testing.T, source string, flags ...string) error {
	notEmulated(t)
	n := newNode(t, 1)
	program := n.File("program")
	build := exec.CommandContext(t.Context(), "gcc", append([]string{"-x", "c", "-", "-o", program}, flags...)...)
	build.Stdin = strings.NewReader(source)
	if said, err := build.CombinedOutput(); err != nil {
		t.Skipf("it needs a gcc that builds with %q: %v %s", flags, err, said)
	}
	if err := os.Chmod(program, 0o755); err != nil {
		t.Fatal(err)
	}
	if said, err := exec.CommandContext(t.Context(), program).CombinedOutput(); string(said) != "ran\n" {
		t.Skipf("the program does not run on this machine: %v %s", err, said)
	}
	r := open(t, n)
	r.start("task", spec(256*grant.MiB, "sh", "-c", program+" 2>&1"))
	if _, said := r.output("task"); said != "ran\n" {
		return fmt.Errorf("in a task it said %q", said)
	}
	return nil
}

func needsPreload(t *testing.T) {
	if preload.Library(false) == nil {
		t.Skip("no library is preloaded on this architecture")
	}
}

func TestAProgramWithAddressSanitizerLinkedInRuns(t *testing.T) {
	needsPreload(t)
	const source = `#include <unistd.h>
		int main(void) { _exit(write(1, "ran\n", 4) != 4); }`
	// At a random address, the program may lie where the sanitizer wants its own memory.
	if err := runsAsOnTheNode(t, source, "-fsanitize=address", "-static-libasan", "-no-pie"); err != nil {
		t.Error(err)
	}
}

func TestSpaceCanBeSetAsideInAFileThatIsOpenForAppending(t *testing.T) {
	const source = `#include <fcntl.h>
		#include <stdio.h>
		#include <string.h>
		int main(void) {
			int file = fileno(tmpfile());
			fcntl(file, F_SETFL, O_APPEND);
			int failed = posix_fallocate(file, 0, 4096);
			puts(failed ? strerror(failed) : "ran");
		}`
	knownbug.Shows(t, "fallocate-fails-when-appending", "Bad file descriptor", runsAsOnTheNode(t, source))
}

func TestAnEmulatedProgramSaysWhatItSaysOnTheNode(t *testing.T) {
	needsPreload(t)
	notEmulated(t)
	const script = "qemu-aarch64 -L /usr/aarch64-linux-gnu /usr/aarch64-linux-gnu/lib/libc.so.6 2>&1"
	n := newNode(t, 1)
	want, err := exec.CommandContext(t.Context(), "sh", "-c", script).Output()
	if err != nil {
		t.Skipf("it needs qemu-user and libc6-arm64-cross: %v %s", err, want)
	}
	var broken error
	if said := open(t, n).run("task", spec(256*grant.MiB, "sh", "-c", script)); said != string(want) {
		broken = fmt.Errorf("in a task it also said %q", strings.TrimSuffix(said, string(want)))
	}
	knownbug.Shows(t, "preload-error-when-emulated", "cannot be preloaded", broken)
}
