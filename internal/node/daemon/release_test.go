//go:build linux

package daemon

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/status"
)

// Release 0.1.0 wrote these samples.
const released = "testdata/0.1.0"

func TestAReleasedStatusLosesNoField(t *testing.T) {
	for _, dir := range []string{released, "testdata/0.2.0"} {
		text, err := os.ReadFile(filepath.Join(dir, linux.StatusFile))
		if err != nil {
			t.Fatal(err)
		}
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.DisallowUnknownFields()
		if err := decoder.Decode(new(status.Status)); err != nil {
			t.Errorf("%s: %v", dir, err)
		}
	}
}

func TestAReleasedRecordingPlaysBack(t *testing.T) {
	s, err := scenario.Read(filepath.Join(released, scenarioFile))
	if err != nil {
		t.Fatal(err)
	}
	group := s.Fleet[0]
	cpu, memory := group.Services[0].CPU.Trace.Series[0], group.Services[0].Memory.Trace.Series[0]
	if s.Duration != 3*time.Second || group.Capacity != (grant.Resources{CPU: 16 * grant.Core, Memory: 32 * grant.GiB}) ||
		cpu[2].At != 2*time.Second || cpu[0].Share != 0.25 || cpu[2].Share != 0.75 || memory[0].Share != 0.25 || memory[2].Share != 0.5 {
		t.Errorf("%v of %v, with CPU at %v and memory at %v", s.Duration, group.Capacity, cpu, memory)
	}
}
