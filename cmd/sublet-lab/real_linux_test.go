package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/internal/lab/kit/child"
)

func TestARealBenchRunsRealWorkAcrossARestartOfTheAgent(t *testing.T) {
	if os.Geteuid() != 0 || len(child.CPUs()) < 3 {
		t.Skip("a real node needs root, and cores of its own")
	}
	dir := t.TempDir()
	file, out := filepath.Join(dir, "real.yaml"), filepath.Join(dir, "out.json")
	const text = `
name: real
duration: 6s
brokers: 1
fleet:
  - {name: a, nodes: 1, cpu: 2, memory: 1Gi, ushers: off, services: [{name: s, cpu_request: 0.5, memory_request: 64Mi,
     p99_target: 10s, cpu: {points: [[0s, 0.3]]}, memory: {points: [[0s, 0.5]]}}]}
batch: {per_hour: backlog, tasks: [{share: 1, cpu: 0.25, memory: 48Mi, median: 500ms, sigma: 0, max: 1s}]}
faults: [{at: 3s, do: kill, target: agents, for: 1s}]
`
	if err := os.WriteFile(file, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	output, err := exec.CommandContext(t.Context(), "sublet-lab", "bench", "--real", file, "--report", out).CombinedOutput()
	if strings.Contains(string(output), "read-only file system") {
		t.Skip("cgroups are not writable")
	}
	if err != nil || readBenchReport(t, out).Containers.Finished == 0 {
		t.Fatalf("%v:\n%s", err, output)
	}
}
