// Package examples runs the examples against a real cluster.
package examples

import (
	"context"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/pki"
)

// run gives a program a broker, certificates and a pool between two lists of arguments, and returns its output.
func run(t *testing.T, program []string, args ...string) string {
	c := benchtest.Start(t, benchtest.Options{Brokers: 3, Nodes: 3})
	program = append(program, c.Brokers[1], c.CA.Folder(pki.Scheduler, "example", "default"), "default")
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	out, err := exec.CommandContext(ctx, program[0], append(program[1:], args...)...).CombinedOutput()
	if err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out)
}

func TestPython(t *testing.T) {
	if _, err := exec.LookPath("python3"); err != nil {
		t.Skip("python3 is not installed")
	}
	out := run(t, []string{"python3", "python/schedule.py"}, "work", "--run-ms=100")
	want := `(?s)^node-\d OUTCOME_REFUSED REFUSAL_STALE_VERSION\n.*OUTCOME_ACKNOWLEDGED \w+\nnode-\d REASON_EXITED 0\n$`
	if !regexp.MustCompile(want).MatchString(out) {
		t.Fatal(out)
	}
}

func TestGo(t *testing.T) {
	if out := run(t, []string{"go", "run", "./go"}, "100", "work", "--run-ms=100"); strings.Count(out, " exited 0\n") != 100 {
		t.Fatal(out)
	}
}
