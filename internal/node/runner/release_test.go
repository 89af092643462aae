//go:build linux

package runner

import (
	"cmp"
	"encoding/json"
	"os"
	"reflect"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
)

// Between an upgrade and its restart, the old agent hands its plans to the new launcher.
func TestAReleasedPlanAndRecordOpenWhole(t *testing.T) {
	want := plan{
		Version: 1, Scratch: "/scratch", Layers: []string{"/layer"}, Hidden: []string{"/hidden"}, Shared: []string{"/shared"},
		Files: []container.File{{Path: "/f", Content: []byte("x"), Mode: 0o400, Folder: true}}, UID: 5, GID: 6,
		Syscalls: []unix.SockFilter{{Code: 1, Jt: 2, Jf: 3, K: 4}}, Argv: []string{"work"}, Env: []string{"A=b"}, Dir: "/dir",
	}
	var got plan
	if err := readJSON("testdata/v1/plan", &got, &got.Version); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	wantRecord := record{
		Version: 1, ID: "q-7", Request: grant.Resources{CPU: 500, Memory: 768 * grant.MiB}, Priority: 3, Notice: 2 * time.Second,
		Started: 81234000000, PID: 4711, Birth: "8123", End: &container.End{Reason: container.ReclaimedMemory, ExitCode: 137, Detail: "services grew"},
	}
	if r, err := readRecord("testdata/v1/record"); err != nil || !reflect.DeepEqual(r, wantRecord) {
		t.Errorf("got %+v, %v", r, err)
	}
}

func TestThePlanAndRecordOfTheSecondReleaseOpenWhole(t *testing.T) {
	want := plan{
		Version: 3, Scratch: "/scratch", NameFiles: map[string]string{"resolv.conf": "nameserver 192.0.2.1"}, Cgroups: map[string]string{"/sys/fs/cgroup": "/sublet/c-q-7"},
		UID: 5, GID: 6, Argv: []string{"work"}, Stdin: []byte("in"), Stderr: "/stderr", Checkpoint: "/tmp/saved",
	}
	var got plan
	text, err := os.ReadFile("testdata/0.2.0/plan")
	if err := cmp.Or(err, json.Unmarshal(text, &got)); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v", got, err)
	}
	wantRecord := record{
		Version: 1, ID: "q-7", Request: grant.Resources{CPU: 500, Memory: 768 * grant.MiB}, Started: 81234000000, PID: 4711, Birth: "8123",
		Scratch: proc.Inode{Device: 2049, Number: 77},
		Began:   81250000000, Outputs: map[string]string{"/tmp/out": "tmp/out"}, Bounded: true, OwnNetwork: true, CheckpointKey: "q-1", Checkpoint: "/tmp/saved",
		End: &container.End{Reason: container.Exited, Usage: container.Usage{Started: 1799240000000, Ended: 1799240002000, CPU: time.Second, Memory: 1 << 30}},
	}
	if r, err := readRecord("testdata/0.2.0/record"); err != nil || !reflect.DeepEqual(r, wantRecord) {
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
