//go:build linux

package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/lab/audit/judge"
	"sublet.example/sublet/internal/lab/audit/record"
)

// twoOwnCores returns the first of two cores in a row that this process may use. Others may be busy with another step of the same run.
func twoOwnCores(t *testing.T) int {
	var own unix.CPUSet
	if err := unix.SchedGetaffinity(0, &own); err != nil {
		t.Fatal(err)
	}
	for cpu := range 1024 {
		if own.IsSet(cpu) && own.IsSet(cpu+1) {
			return cpu
		}
	}
	return 0
}

// TestShortRun runs real brokers and agents through kills, a wiped disk, a power loss and a partition.
func TestShortRun(t *testing.T) {
	if os.Geteuid() != 0 || runtime.NumCPU() < 2 || testing.Short() {
		t.Skip("real agents need root and two cores, and the run takes most of a minute")
	}
	dir, err := os.MkdirTemp("", "audit") //nolint:usetesting // The records must outlive a failure.
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log("the records are in", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	if err := os.Chmod(dir, 0o755); err != nil { // Containers run as nobody.
		t.Fatal(err)
	}
	if out, err := exec.Command("go", "build", "-o", dir, ".", "../../../cmd/...").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	run := exec.Command(filepath.Join(dir, "audit"), "run", filepath.Join(dir, "run"), "--sublet", filepath.Join(dir, "sublet"), "--short", "--nodes", "2",
		"--first-cpu", strconv.Itoa(twoOwnCores(t)))
	out, err := run.CombinedOutput()
	if run.ProcessState.ExitCode() != 3 { // No lease runs out, so some checks are unproven.
		t.Fatalf("%v:\n%s", err, out)
	}
	events, err := record.Read(filepath.Join(dir, "run", "records"))
	if err != nil {
		t.Fatal(err)
	}
	always := strings.Fields("within-target stale-version-refused no-start-without-quorum started-once refused-never-runs " +
		"one-answer one-end none-lost true-reasons faults-happened")
	for _, r := range judge.Judge(record.Faults, events, 0) {
		if slices.Contains(always, r.Name) && (r.Cases == 0 || r.Doubts != nil) {
			t.Errorf("%s had nothing to go on:\n%s", r.Name, out)
		}
	}
}
