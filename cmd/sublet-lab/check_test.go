package main

import (
	"bytes"
	"os"
	"path/filepath"
	"testing"
)

// surge is a small fleet whose services jump from 45% to 90%.
const surge = `
name: surge
duration: 50s
warmup: 10s
fleet:
  - name: web
    nodes: 4
    cpu: 16
    memory: 64Gi
    services:
      - {name: web, replicas: 1, cpu_request: 16, memory_request: 48Gi, p99_target: 40ms,
         cpu: {points: [[0s, 0.45], [30s, 0.45], [31s, 0.9]]}, memory: {points: [[0s, 0.4]]}}
batch:
  threads_per_core: 0
  sweep_cost: 0.6
  per_hour: backlog
  tasks: [{share: 1, cpu: 1, memory: 1Gi, median: 10s, sigma: 0.5, max: 20s}]
`

func surgeFile(t *testing.T) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "surge.yaml")
	if err := os.WriteFile(path, []byte(surge), 0o600); err != nil {
		t.Fatal(err)
	}
	return path
}

func wantExit(t *testing.T, want int, args ...string) {
	t.Helper()
	if got := exitCode(execute(t.Context(), args)); got != want {
		t.Fatalf("sublet %q exits %d, want %d", args, got, want)
	}
}

func TestCheckAgreesWithTheRunThatSavedTheHistory(t *testing.T) {
	// Katalyst's floor of four cores is more than the surge leaves.
	for policy, want := range map[string]int{"sublet": exitOK, "katalyst": exitFailed} {
		dir := t.TempDir()
		history, first, second := filepath.Join(dir, "h"), filepath.Join(dir, "1.json"), filepath.Join(dir, "2.json")
		wantExit(t, want, "replay", surgeFile(t), "--cpus=1", "--policy", policy, "--history", history, "--report", first)
		wantExit(t, want, "check", history, "--report", second, "--html", filepath.Join(dir, "out.html"))
		a, _ := os.ReadFile(first)
		b, _ := os.ReadFile(second)
		if len(a) == 0 || !bytes.Equal(a, b) {
			t.Errorf("%s: the reports differ:\n%s\n%s", policy, a, b)
		}
		wantExit(t, exitBadInput, "check", dir)
	}
}

func TestCompareFailsOnlyForSubletOrABadCall(t *testing.T) {
	wantExit(t, exitOK, "compare", surgeFile(t), "--cpus=1")
	wantExit(t, exitBadInput, "compare", surgeFile(t), "--policy", "borg")
	wantExit(t, exitBadInput, "compare", surgeFile(t), "missing.yaml")
}
