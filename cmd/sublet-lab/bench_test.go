package main

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"sublet.example/sublet/internal/lab/judge/history"
	"sublet.example/sublet/internal/lab/kit/reserve"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/pki/pkitest"
)

// subletIn prepares a run of this program that keeps its temporary files in tmp.
func subletIn(t *testing.T, tmp string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(t.Context(), "sublet-lab", args...)
	cmd.Env = append(os.Environ(), "TMPDIR="+tmp)
	return cmd
}

type benchReport struct {
	Nodes      int
	Containers struct{ Finished int }
	Broker     struct {
		RSS float64 `json:"rss_mib"`
	}
	PlacingGap float64 `json:"placing_gap_ms"`
}

func readBenchReport(t *testing.T, path string) (r benchReport) {
	t.Helper()
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &r)
	}
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func savedFaults(t *testing.T, dir string) []history.Fault {
	t.Helper()
	saved, err := history.Open(dir)
	if err != nil {
		t.Fatal(err)
	}
	defer saved.Close()
	return saved.Faults
}

func TestBenchKeepsThePromisesUnderEveryFault(t *testing.T) {
	t.Parallel()
	const file = "testdata/every-fault.yaml"
	dir := t.TempDir()
	saved, out := filepath.Join(dir, "history"), filepath.Join(dir, "out.json")
	if output, err := subletIn(t, dir, "bench", file, "--broker-cores=0", "--history", saved, "--report", out).CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	if r := readBenchReport(t, out); r.Containers.Finished == 0 || r.PlacingGap == 0 {
		t.Errorf("no work was done, or no gap was measured: %+v", r)
	}
	struck := savedFaults(t, saved)
	for _, do := range scenario.Actions {
		for _, target := range []scenario.Target{scenario.Brokers, scenario.Scheduler, scenario.Agents, scenario.Nodes} {
			same := func(f history.Fault) bool {
				return f.Do == string(do) && (f.Target == string(target) || target.OnBrokers() && len(f.Brokers) > 0)
			}
			if do.Strikes(target) && !slices.ContainsFunc(struck, same) {
				t.Errorf("no %s struck %s", do, target)
			}
		}
	}
}

func TestBenchInPartsMakesOneReport(t *testing.T) {
	t.Parallel()
	const parts = 7 // The scheduler, three members, a broker, and two for nodes.
	dir := t.TempDir()
	file, out := filepath.Join(dir, "parts.yaml"), filepath.Join(dir, "out.json")
	text := `
name: parts
duration: 6s
brokers: 1
fleet:
  - {name: a, nodes: 21, cpu: 8, memory: 32Gi, services: [{name: s, replicas: 1, cpu_request: 2, memory_request: 8Gi,
     p99_target: 40ms, cpu: {points: [[0s, 0.5]]}, memory: {points: [[0s, 0.5]]}}]}
batch: {threads_per_core: 0, sweep_cost: 0.6, per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 1Gi, median: 500ms, sigma: 0.5, max: 1s}]}
faults: [{at: 3s, do: kill, target: leader, for: 1s}]
`
	port, err := reserve.Ports(9)
	if err := errors.Join(err, os.WriteFile(file, []byte(text), 0o600), pkitest.New(t).Save(dir)); err != nil {
		t.Fatal(err)
	}
	start, failures := time.Now().Add(5*time.Second).Format(time.RFC3339Nano), make(chan string)
	for part := range parts {
		cmd := subletIn(t, dir, "bench", file, "--ledger-apart", "--broker-cores=0", "--ca", dir, "--start", start,
			"--part", strconv.Itoa(part), "--hosts", strings.Repeat(",127.0.0.1", parts)[1:], "--port", strconv.Itoa(port),
			"--report", out, "--history", filepath.Join(dir, strconv.Itoa(part)))
		go func() {
			output, err := cmd.CombinedOutput()
			if err == nil {
				output = nil
			}
			failures <- string(output)
		}()
	}
	for range parts {
		if failure := <-failures; failure != "" {
			t.Error(failure)
		}
	}
	if r := readBenchReport(t, out); r.Nodes != 21 || r.Containers.Finished == 0 {
		t.Errorf("got %+v", r)
	}
	if struck := savedFaults(t, filepath.Join(dir, "0")); len(struck) != 1 || len(struck[0].Brokers) != 1 {
		t.Errorf("the parts struck %+v, want one leader", struck)
	}
	whole := filepath.Join(dir, "whole.json")
	check := subletIn(t, dir, "check", "--report", whole, "0", "5", "6")
	check.Dir = dir
	output, err := check.CombinedOutput()
	merged, _ := os.ReadFile(out)
	if together, _ := os.ReadFile(whole); err != nil || !bytes.Equal(merged, together) {
		t.Errorf("the merged summaries give\n%s\nbut the histories together give %v:\n%s\n%s", merged, err, together, output)
	}
}

// startDemo returns once the demo runs containers, with what it has printed.
func startDemo(t *testing.T, cmd *exec.Cmd) (*exec.Cmd, string) {
	t.Helper()
	cmd.Dir, cmd.Stderr = t.TempDir(), t.Output()
	output, err := cmd.StdoutPipe()
	if err := errors.Join(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	var printed strings.Builder
	for lines := bufio.NewScanner(output); lines.Scan(); {
		printed.WriteString(lines.Text() + "\n")
		if strings.Contains(lines.Text(), "█▒") {
			go func() { _, _ = io.Copy(io.Discard, output) }()
			return cmd, printed.String()
		}
	}
	t.Fatalf("the demo ended (%v):\n%s", cmd.Wait(), &printed)
	return nil, ""
}

// leftBehind lists the demo's files, and those of its printed addresses that still answer.
func leftBehind(tmp, printed string) []string {
	left, _ := filepath.Glob(filepath.Join(tmp, "*"))
	for _, address := range regexp.MustCompile(`127\.0\.0\.1:\d+`).FindAllString(printed, -1) {
		if conn, err := net.Dial("tcp", address); err == nil {
			conn.Close()
			left = append(left, address)
		}
	}
	return left
}

func TestDemoAnswersItsOwnCommandsAndCtrlCLeavesNothing(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("the demo's commands need curl")
	}
	tmp := t.TempDir()
	// Built alone, as "go run" leaves it, sublet has to build this program.
	bin := t.TempDir()
	if output, err := exec.CommandContext(t.Context(), "go", "build", "-o", bin, "../sublet").CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	demo := subletIn(t, tmp, "demo")
	demo.Path = filepath.Join(bin, "sublet")
	demo, printed := startDemo(t, demo)
	commands := "PATH=" + bin + ":$PATH\n" + regexp.MustCompile(`(?s)  export .*?\n\n`).FindString(printed)
	if output, err := exec.CommandContext(t.Context(), "sh", "-ec", commands+"sublet ledger status").CombinedOutput(); err != nil || !strings.Contains(string(output), `"target"`) {
		t.Errorf("%s\ngave %v:\n%s", commands, err, output)
	}
	if err := errors.Join(demo.Process.Signal(os.Interrupt), demo.Wait()); err != nil {
		t.Error(err)
	}
	if left := leftBehind(tmp, printed); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestKilledDemoLeavesNothing(t *testing.T) {
	t.Parallel()
	tmp := t.TempDir()
	demo, printed := startDemo(t, subletIn(t, tmp, "demo"))
	if err := demo.Process.Signal(syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	_ = demo.Wait()
	for began := time.Now(); len(leftBehind(tmp, printed)) > 0; time.Sleep(50 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatalf("left behind: %v", leftBehind(tmp, printed))
		}
	}
}

func TestDemoFailsOverWhenABrokerIsKilled(t *testing.T) {
	t.Parallel()
	demo := subletIn(t, t.TempDir(), "demo", "--for", "2m")
	demo.Stderr = t.Output()
	output, err := demo.StdoutPipe()
	if err := errors.Join(err, demo.Start()); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewScanner(output)
	await := func(pattern string) (number int) {
		t.Helper()
		for lines.Scan() {
			if found := regexp.MustCompile(pattern).FindStringSubmatch(lines.Text()); found != nil {
				number, _ = strconv.Atoi(found[1])
				return number
			}
		}
		t.Fatalf("the demo ended (%v) before it printed %s", demo.Wait(), pattern)
		return 0
	}
	pid := await(`kill a broker: \S+ is process (\d+)`)
	await(`█(▒)`)
	if err := syscall.Kill(pid, syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	await(`(was killed)`)
	const finished = `█.* (\d+) +\d+$`
	before := await(finished)
	await(`(is back)`)
	if after := await(finished); after <= before {
		t.Errorf("%d tasks had finished at the kill, and %d when the broker came back", before, after)
	}
	if err := errors.Join(demo.Process.Signal(os.Interrupt), demo.Wait()); err != nil {
		t.Error(err)
	}
}

func TestDemoEndsByItself(t *testing.T) {
	t.Parallel()
	tmp := t.TempDir()
	output, err := subletIn(t, tmp, "demo", "--for", "1s").CombinedOutput()
	if left := leftBehind(tmp, string(output)); err != nil || len(left) > 0 {
		t.Errorf("%v; left behind: %v\n%s", err, left, output)
	}
}
