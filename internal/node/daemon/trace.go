//go:build linux

package daemon

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/google/renameio/v2"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

const (
	scenarioFile = "scenario.yaml"
	// mostRows keeps a trace within what a scenario may read: a month.
	mostRows = 30 * 24 * 3600
)

// traceWriter saves the use of everything but batch, a row each second, with a scenario that plays it back.
// A nil traceWriter saves nothing.
type traceWriter struct {
	dir         string
	cpu, memory *os.File
	capacity    grant.Resources
	last        host.Sample // As of the last row.
	peak        grant.Bytes // Since then.
	elapsed     time.Duration
	rows        int
}

// createTraces refuses to write over an earlier recording.
func createTraces(dir string) (*traceWriter, error) {
	if err := os.MkdirAll(dir, 0o755); err != nil {
		return nil, err
	}
	t := &traceWriter{dir: dir}
	if _, err := os.Lstat(filepath.Join(dir, scenarioFile)); err == nil {
		return nil, fmt.Errorf("%s has a %s already", dir, scenarioFile)
	}
	for name, file := range map[string]**os.File{"cpu.csv": &t.cpu, "memory.csv": &t.memory} {
		f, err := os.OpenFile(filepath.Join(dir, name), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o644)
		if err == nil {
			_, err = f.WriteString("seconds,node\n")
		}
		if *file = f; err != nil {
			return nil, err
		}
	}
	return t, nil
}

func (t *traceWriter) add(s *host.Sample) error {
	if t == nil || t.rows >= mostRows {
		return nil
	}
	if t.last.At == 0 {
		copySample(&t.last, s)
	}
	services, used := serviceUse(&t.last, s)
	for _, v := range services {
		used = used.Add(v.Use)
	}
	t.peak, t.capacity = max(t.peak, used.Memory), s.Capacity
	span := s.At.Sub(t.last.At)
	if span < time.Second-host.Step/2 {
		return nil
	}
	_, cpuErr := fmt.Fprintf(t.cpu, "%.1f,%.4f\n", t.elapsed.Seconds(), used.CPU.Cores()/s.Capacity.CPU.Cores())
	_, memoryErr := fmt.Fprintf(t.memory, "%.1f,%.4f\n", t.elapsed.Seconds(), t.peak.GiB()/s.Capacity.Memory.GiB())
	copySample(&t.last, s)
	t.peak, t.elapsed, t.rows = 0, t.elapsed+span, t.rows+1
	if err := errors.Join(cpuErr, memoryErr); err != nil || t.rows%60 != 1 {
		return err
	}
	return t.writeScenario() // So that there is one even if this process is killed.
}

const scenarioText = `# One node's load, recorded by "sublet agent --observe". Everything but batch is one service, whose request is the
# whole node. The latency target and the tasks were not measured: put in your own.
name: observed
duration: %v
fleet:
  - name: observed
    nodes: 1
    cpu: %v
    memory: %dMi
    services:
      - name: node
        cpu_request: %[2]v
        memory_request: %[3]dMi
        p99_target: 40ms
        interference: 0.1
        cpu: {trace: {file: cpu.csv}}
        memory: {trace: {file: memory.csv}}
batch:
  per_hour: backlog
  tasks:
    - {share: 1, cpu: %v, memory: %v, median: %v, sigma: 0.5, max: 1h}
`

func (t *traceWriter) writeScenario() error {
	text := fmt.Sprintf(scenarioText, max(time.Second, t.elapsed.Round(time.Second)), t.capacity.CPU, t.capacity.Memory/grant.MiB,
		imaginedTask.CPU, imaginedTask.Memory, imaginedRun)
	return renameio.WriteFile(filepath.Join(t.dir, scenarioFile), []byte(text), 0o644)
}

func (t *traceWriter) close(out io.Writer) error {
	if t == nil {
		return nil
	}
	if err := errors.Join(t.cpu.Close(), t.memory.Close()); err != nil {
		return err
	}
	if t.rows == 0 {
		fmt.Fprintln(out, "That was too short for a trace.")
		return errors.Join(os.Remove(t.cpu.Name()), os.Remove(t.memory.Name()))
	}
	fmt.Fprintln(out, "Play it back with: sublet replay", filepath.Join(t.dir, scenarioFile))
	return t.writeScenario()
}
