package scenario

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

const example = `name: example
duration: 10m
warmup: 2m
fleet:
  - name: checkout
    nodes: 100
    cpu: 32
    memory: 128Gi
    services:
      - name: checkout
        replicas: 3
        cpu_request: 10.5
        memory_request: 768Mi
        p99_target: 40ms
        cpu:    {points: [[0s, 0.5], [5m, 0.5], [5m1s, 0.9]]}
        memory: {points: [[0s, 0.5]]}
batch:
  per_hour: 36000
  bursts: [{at: 6m, containers: 500}]
  tasks:
    - {share: 0.8, cpu: 1, memory: 2Gi, median: 45s, sigma: 1.0, max: 2m}
    - {share: 0.2, cpu: 4, memory: 12Gi, median: 3m, sigma: 0.8, max: 30m}
faults:
  - {at: 5m2s, do: kill, target: leader, for: 20s}
  - {at: 1m, do: pause, target: agents, group: checkout, count: 10, for: 5s, every: 4m}
`

// edited parses the example with pairs of old and new text replaced, in a folder that holds the given files.
func edited(t testing.TB, files map[string]string, pairs ...string) (*Scenario, error) {
	t.Helper()
	dir := t.TempDir()
	files["s.yaml"] = strings.NewReplacer(pairs...).Replace(example)
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return Read(filepath.Join(dir, "s.yaml"))
}

func mustEdit(t testing.TB, pairs ...string) *Scenario {
	t.Helper()
	s, err := edited(t, map[string]string{}, pairs...)
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestAFileGetsItsDefaultsAndUnits(t *testing.T) {
	s := mustEdit(t, "name: example", "\uFEFFname: example", "\n", "\r\n")
	svc := s.Fleet[0].Services[0]
	if s.Seed != 1 || s.Brokers != 3 || !s.NoisyCounters || svc.Work != 3*time.Millisecond || svc.Interference != 0.1 || svc.CPU.Max != 1 {
		t.Errorf("defaults: %+v %+v", s, svc)
	}
	if want := (grant.Resources{CPU: 10500, Memory: 768 * grant.MiB}); svc.Request != want {
		t.Errorf("request %v, want %v", svc.Request, want)
	}
}

func TestEveryScenarioInTheRepoReads(t *testing.T) {
	paths, _ := filepath.Glob("../../../scenarios/*.yaml")
	if len(paths) == 0 {
		t.Fatal("no scenarios")
	}
	for _, path := range paths {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

func TestErrorsNameTheLineAndTheField(t *testing.T) {
	for _, c := range []struct{ old, new, want string }{
		{"warmup: 2m", "warmpu: 2m", `:3: unknown key "warmpu"`},
		{"warmup: 2m", "warmup: 10m", ":3: warmup: must be shorter"},
		{"warmup: 2m", "warmup: 120", ":3: warmup: must be a time"},
		{"warmup: 2m", "duration: 2m", `:3: the key "duration" is given twice`},
		{"warmup: 2m", "seed: -1", ":3: seed: must be a whole number"},
		{"duration: 10m\n", "", ":1: duration: is required"},
		{"nodes: 100", "nodes: 100\n    start_hook: maybe", ":7: fleet[0].start_hook: must be true or false"},
		{"replicas: 3", "cache: 60", ":11: fleet[0].services[0].cache: must be a number from 0 to 1"},
		{"sigma: 1.0", "huge: 97", ":21: batch.tasks[0].huge: must be a number from 0 to 1"},
		{"nodes: 100", "nodes: 1.5", ":6: fleet[0].nodes: must be a whole number"},
		{"cpu: 32", "cpu: .nan", ":7: fleet[0].cpu: must be a number"},
		{"cpu: 32", "cpu: NaN", ":7: fleet[0].cpu: must be a number"},
		{"cpu_request: 10.5", "cpu_request: 50", ":10: fleet[0].services: cpu_request times replicas adds up to 150 cores at 0s, and a node has 32"},
		{"768Mi", "64Gi", ":10: fleet[0].services: memory_request times replicas adds up to 192.0Gi"},
		{"cpu: 32", "cpu:", ":7: fleet[0].cpu: must be a number"},
		{"128Gi", "128m", ":8: fleet[0].memory: must be an amount"},
		{"128Gi", "128", ":8: fleet[0].memory: must be an amount"},
		{"name: checkout", `name: "a\x1b[2J"`, `:5: fleet[0].name: must be a name`},
		{"[5m1s, 0.9]", "[4m, 0.9]", ":15: fleet[0].services[0].cpu.points[2]: is earlier"},
		{"[5m1s, 0.9]", "[5m1s]", ":15: fleet[0].services[0].cpu.points[2]: must be a pair"},
		{"{points: [[0s, 0.5]]}", "{skew: 0.1}", ":16: fleet[0].services[0].memory: must have either"},
		{"{points: [[0s, 0.5]]}", "{trace: {file: no.csv}}", ":16: fleet[0].services[0].memory.trace.file: "},
		{"{points: [[0s, 0.5]]}", "{points: [[0s, 0.5]], noise: {sd: 1}}", ":16: fleet[0].services[0].memory.noise.period: is required"},
		{"36000", "lots", ":18: batch.per_hour: must be backlog, backlog-per-job, or a number"},
		{"do: kill", "do: maim", ":24: faults[0].do: must be one of"},
		{"do: kill", "do: delay", ":24: faults[0].by: is required"},
		{"for: 20s", "by: 20s", ":24: faults[0].by: has no meaning"},
		{"kill, target: leader", "partition, target: nodes", ":24: faults[0].target: partition can't be done to nodes"},
		{"group: checkout", "group: search", `:25: faults[1].group: the fleet has no group "search"`},
		{"count: 10", "count: 10, share: 0.5", ":25: faults[1].share: give count or share"},
		{"every: 4m", "every: 1ms", ":25: faults[1].every: must be a time"},
		{"faults:", "---\nfaults:", "one YAML document"},
		{"faults:", "#" + strings.Repeat("x", maxFileBytes) + "\nfaults:", "the file is over 1Mi"},
	} {
		_, err := edited(t, map[string]string{}, c.old, c.new)
		if err == nil || !strings.Contains(err.Error(), c.want) || strings.Contains(err.Error(), "\x1b") {
			t.Errorf("%.40q: got %v, want %s", c.new, err, c.want)
		}
	}
}

func TestAliasesCannotBlowUpAFile(t *testing.T) {
	points := "&p [" + strings.Repeat("[0s, 1],", 5000) + "]"
	service := "{name: a, cpu_request: 1, memory_request: 1Gi, p99_target: 1s, cpu: {points: " + points + "}, memory: {points: *p}}"
	_, err := edited(t, map[string]string{}, "    services:\n", "    services:\n      - &s "+service+"\n"+strings.Repeat("      - *s\n", 90))
	if err == nil || !strings.Contains(err.Error(), "values") {
		t.Errorf("got %v", err)
	}
}

func TestABadCSVIsRefusedWithItsCause(t *testing.T) {
	for text, want := range map[string]string{
		"":                         "found no header",
		"seconds,a\n":              "no rows",
		"seconds,a,a\n0,1,2":       "two columns",
		"seconds;a\n0;1,500":       "decimals or thousands",
		"seconds;a\n0;0,5\n1;0.5":  "line 3",
		"seconds,a\n0,1\nTotal,1":  "line 3",
		"time,a\n0,1\n":            "it must be seconds,NAME",
		"seconds,a\n0,1\n\n5,x\n":  `line 4: column "a" must be a number`,
		"seconds,a\n0,1\n5,1,2\n":  "line 3: has 3 cells",
		"seconds,a\n0,1\n5,1\n5,1": "seconds must rise",
	} {
		_, err := edited(t, map[string]string{"t.csv": text}, "{points: [[0s, 0.5]]}", "{trace: {file: t.csv}}")
		if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "t.csv") {
			t.Errorf("%q: got %v, want %s", text, err, want)
		}
	}
}

func TestScalingMultipliesCountsAndLeavesTheOriginal(t *testing.T) {
	s := mustEdit(t)
	small, err := s.Scale(0.02)
	if err != nil {
		t.Fatal(err)
	}
	if small.Size() != 2 || small.Batch.PerHour != 720 || small.Batch.Bursts[0].Containers != 10 || small.Faults[1].Count != 1 {
		t.Errorf("scaled: %+v", small)
	}
	if s.Size() != 100 || s.Faults[1].Count != 10 || s.Batch.Bursts[0].Containers != 500 {
		t.Error("Scale changed the original")
	}
	if large, _ := s.Scale(5); large.Faults[0].Count != 1 || large.Faults[1].Count != 50 {
		t.Errorf("only counts of agents and nodes scale: %+v", large.Faults)
	}
	for _, f := range []float64{0, -1, 1e9} {
		if _, err := s.Scale(f); err == nil {
			t.Errorf("scale %v was accepted", f)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add(example)
	f.Fuzz(func(t *testing.T, text string) {
		if strings.Contains(text, "file") {
			t.Skip("it could name any file of this machine")
		}
		s, err := Parse("s.yaml", []byte(text))
		if err != nil || s.Size() > 1000 {
			return
		}
		s.Timeline()
		for i, d := range s.Demands(s.Nodes()[0], time.Second/10) {
			svc := s.Fleet[0].Services[i]
			shares := make([]float64, svc.Replicas)
			if d.CPU.Step(time.Second, shares); !(shares[0] >= 0 && shares[0] <= svc.CPU.Max) {
				t.Errorf("a share of %v", shares[0])
			}
		}
	})
}

func FuzzCSV(f *testing.F) {
	f.Add([]byte("seconds,a,b\n0,0.1,0.2\n10,0.3,0.4\n"))
	f.Add([]byte("cpu_cores,memory_mib,seconds\n1,1024,5\n"))
	f.Fuzz(func(t *testing.T, text []byte) {
		if trace, err := parseTrace(text); err == nil && (trace.Length <= 0 || len(trace.Series[0]) < 2) {
			t.Errorf("trace %+v", trace)
		}
		if lines, err := parseTasks(text, time.Hour); err == nil && lines[0].meanSeconds() <= 0 {
			t.Errorf("lines %+v", lines)
		}
	})
}
