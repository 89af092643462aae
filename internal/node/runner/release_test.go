//go:build linux

package runner

import (
	"cmp"
	"os"
	"reflect"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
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

func TestALogOfTheSecondReleaseOpensWhole(t *testing.T) {
	saved := folder(t.TempDir())
	if err := os.CopyFS(string(saved), os.DirFS("testdata/0.2.0")); err != nil {
		t.Fatal(err)
	}
	logs := &logStore{dir: saved.path("logs")}
	if chunk, err := logs.read("q-7", container.Output{Stderr: true}, 0); string(chunk.Data) != "e\n" || !chunk.Done || err != nil {
		t.Errorf("got %+v, %v", chunk, err)
	}
	transit, reached, err := openTransit(saved.path(outputFile + transitExt))
	pending, unread := transit.pending()
	if err := cmp.Or(err, unread, transit.Close()); err != nil || reached != 4 || string(pending) != "more" {
		t.Errorf("got %q at %d, %v", pending, reached, err)
	}
}

func TestTheRecordAndDiskFaultOfTheThirdReleaseOpenWhole(t *testing.T) {
	want := record{
		Version: 1, ID: "q-7", Request: grant.Resources{CPU: 500, Memory: 768 * grant.MiB}, Started: 81234000000, PID: 4711, Birth: "8123",
		PIDsRefused: 3, Log: wholeLog, DiskFault: "81000000000          the disk was full",
	}
	if r, err := readRecord("testdata/0.3.0/record"); err != nil || !reflect.DeepEqual(r, want) {
		t.Errorf("got %+v, %v", r, err)
	}
	if fault := (Layout{RunDir: "testdata/0.3.0"}).diskFaultSince(want.DiskFault); fault == nil || fault.Error() != "the disk was put back" {
		t.Errorf("got %v", fault)
	}
}
