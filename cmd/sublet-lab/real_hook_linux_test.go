package main

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/internal/lab/judge/report"
	"sublet.example/sublet/internal/lab/kit/child"
)

func TestARealReplicaLacksItsMemoryWhileItsHookHoldsIt(t *testing.T) {
	if os.Geteuid() != 0 || len(child.CPUs()) < 3 {
		t.Skip("a real node needs root, and cores of its own")
	}
	const text = `
name: rollout
duration: 3s
brokers: 1
fleet:
  - name: a
    nodes: 1
    cpu: 2
    memory: 1Gi
    start_hook: %v
    ushers: off
    services:
      - {name: old, until: 2s, cpu_request: 0.1, memory_request: 32Mi, p99_target: 10s, cpu: {points: [[0s, 0.3]]}, memory: {points: [[0s, 0.5]]}}
      - {name: new, from: 1s, cpu_request: 0.1, memory_request: 32Mi, p99_target: 10s, cpu: {points: [[0s, 0.3]]}, memory: {points: [[0s, 0.5]]}}
batch: {per_hour: backlog, tasks: [{share: 1, cpu: 0.25, memory: 48Mi, median: 200ms, sigma: 0, max: 1s}]}
`
	for hooked, holds := range map[bool]int64{true: 1, false: 0} {
		file, out := filepath.Join(t.TempDir(), "real.yaml"), filepath.Join(t.TempDir(), "out.json")
		if err := os.WriteFile(file, fmt.Appendf(nil, text, hooked), 0o600); err != nil {
			t.Fatal(err)
		}
		// A busy machine may break a guard, which is not what this is about.
		output, _ := exec.CommandContext(t.Context(), "sublet-lab", "bench", "--real", file, "--report", out).CombinedOutput()
		if strings.Contains(string(output), "read-only file system") {
			t.Skip("cgroups are not writable")
		}
		var r struct{ Restore report.Restore }
		saved, _ := os.ReadFile(out)
		if err := json.Unmarshal(saved, &r); err != nil || r.Restore.Memory.Count != holds {
			t.Errorf("with start_hook: %v, want %d holds: %v\n%s", hooked, holds, err, output)
		}
	}
}
