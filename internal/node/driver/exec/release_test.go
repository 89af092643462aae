//go:build linux

package exec

import (
	"reflect"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/output"
	"sublet.example/sublet/internal/node/proc"
)

func TestAReleasedRecordOpensWhole(t *testing.T) {
	want := record{
		Version: 1, ID: "q-7", Request: grant.Resources{CPU: 500, Memory: 768 * grant.MiB}, Priority: 3, Notice: 2 * time.Second,
		Started: 81234000000, PID: 4711, Birth: "8123", End: &container.End{Reason: container.ReclaimedMemory, ExitCode: 137, Detail: "services grew"},
	}
	if r, err := readRecord("testdata/v1/record"); err != nil || !reflect.DeepEqual(r, want) {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestTheRecordOfTheSecondReleaseOpensWhole(t *testing.T) {
	want := record{
		Version: 1, ID: "q-7", Request: grant.Resources{CPU: 500, Memory: 768 * grant.MiB}, Started: 81234000000, PID: 4711, Birth: "8123",
		Scratch: proc.Inode{Device: 2049, Number: 77},
		Began:   81250000000, Outputs: map[string]string{"/tmp/out": "tmp/out"}, Bounded: true, OwnNetwork: true, CheckpointKey: "q-1", Checkpoint: "/tmp/saved",
		End: &container.End{Reason: container.Exited, Usage: container.Usage{Started: 1799240000000, Ended: 1799240002000, CPU: time.Second, Memory: 1 << 30}},
	}
	if r, err := readRecord("testdata/0.2.0/record"); err != nil || !reflect.DeepEqual(r, want) {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestTheRecordOfTheThirdReleaseOpensWhole(t *testing.T) {
	want := record{
		Version: 1, ID: "q-7", Request: grant.Resources{CPU: 500, Memory: 768 * grant.MiB}, Started: 81234000000, PID: 4711, Birth: "8123",
		PIDsRefused: 3, Log: output.Whole, DiskFault: "81000000000          the disk was full",
	}
	if r, err := readRecord("testdata/0.3.0/record"); err != nil || !reflect.DeepEqual(r, want) {
		t.Errorf("got %+v, %v", r, err)
	}
}
