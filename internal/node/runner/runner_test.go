//go:build linux

package runner

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

func TestEvidenceGivesOneEnd(t *testing.T) {
	killed, warned := &container.End{Reason: container.ReclaimedMemory}, &container.End{Reason: container.Stopped}
	for name, c := range map[string]struct {
		evidence
		reason container.Reason
		code   int32
	}{
		"exited":                              {evidence{exit: "3"}, container.Exited, 3},
		"killed":                              {evidence{killed: killed}, container.ReclaimedMemory, 137},
		"exited just before the kill":         {evidence{exit: "0", killed: killed}, container.Exited, 0},
		"exited on notice":                    {evidence{exit: "0", warned: warned}, container.Stopped, 0},
		"killed after notice":                 {evidence{warned: warned, killed: killed}, container.ReclaimedMemory, 137},
		"killed before it was let go":         {evidence{exit: "127", failure: noPlan, killed: killed}, container.ReclaimedMemory, 137},
		"its agent died before that":          {evidence{exit: "127", failure: noPlan}, container.NodeLost, 127},
		"could not be run":                    {evidence{exit: "127", failure: "no such file"}, container.FailedToStart, 127},
		"killed by the kernel, unheard":       {evidence{exit: "137", oom: cgroup.Unexplained}, container.KernelOOM, 137},
		"over its own limit":                  {evidence{exit: "137", oom: cgroup.OwnLimit}, container.OverMemory, 137},
		"batch was full":                      {evidence{exit: "137", oom: cgroup.FromAbove}, container.KernelOOM, 137},
		"the kernel took its waiter":          {evidence{oom: cgroup.FromAbove}, container.KernelOOM, 137},
		"lost a worker, and exited 0":         {evidence{exit: "0", oom: cgroup.OwnLimit}, container.OverMemory, 137},
		"lost a worker to a full batch":       {evidence{exit: "0", oom: cgroup.FromAbove}, container.KernelOOM, 137},
		"its launcher crashed":                {evidence{exit: "2", failure: unlaunched}, container.NodeFault, 2},
		"notice reached its launcher":         {evidence{exit: "143", failure: unlaunched, warned: warned}, container.Stopped, 143},
		"its waiter could not start":          {evidence{failure: "I/O error"}, container.NodeFault, 137},
		"killed from outside":                 {evidence{}, container.NodeFault, 137},
		"its command was killed from outside": {evidence{exit: "137", signalled: true}, container.NodeFault, 137},
		"it crashed":                          {evidence{exit: "139", signalled: true}, container.Exited, 139},
		"it was refused a PID":                {evidence{exit: "0", pids: refusedPID}, container.NodeFault, 0},
		"it failed while PIDs were short":     {evidence{exit: "2", pids: maybeRefusedPID}, container.NodeFault, 2},
		"its node could not start it":         {evidence{exit: "127", failure: NodeFault(os.ErrNotExist).Error()}, container.NodeFault, 127},
	} {
		if got := c.end(); got.Reason != c.reason || got.ExitCode != c.code {
			t.Errorf("%s: got %+v; want %v with %d", name, got, c.reason, c.code)
		}
	}
}

func TestSavedFilesOfVersion1Open(t *testing.T) {
	saved := folder("testdata/v1")
	want := container.End{Reason: container.ReclaimedMemory, ExitCode: 137, Detail: "services grew"}
	r, err := readRecord(saved.path(recordFile))
	if err != nil || r.ID != "q-7" || r.Request.Memory != 768*grant.MiB || r.Birth != "8123" || *r.End != want || saved.evidence().end() != want {
		t.Errorf("got %+v, %v, and the end %+v", r, err, saved.evidence().end())
	}
}

func TestANewerRecordIsNotTakenForADamagedOne(t *testing.T) {
	path := filepath.Join(t.TempDir(), "record")
	for text, newer := range map[string]bool{`{"Version":2,"ID":5}`: true, ``: false, `{"ID":"a"}`: false, `{"Version":1,"ID":"../a"}`: false} {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := readRecord(path); err == nil || errors.Is(err, errNewerFormat) != newer {
			t.Errorf("%s: %v", text, err)
		}
	}
}

func TestTheFirstMarkStands(t *testing.T) {
	f := folder(t.TempDir())
	err := errors.Join(f.setMark(killedFile, container.End{Reason: container.LeaseExpired}), f.setMark(killedFile, container.End{Reason: container.Stopped}))
	if m, _ := f.mark(killedFile); err != nil || m.End.Reason != container.LeaseExpired {
		t.Errorf("got %+v, %v", m, err)
	}
}

type anyImage struct{ Images }

func (anyImage) Allow(string) error { return nil }

func TestWhoMayRun(t *testing.T) {
	batch, etl := User{"batch", 900, 900}, User{"etl", 901, 50}
	open := Access{Default: batch, BareCommands: true, Images: anyImage{}}
	listed := Access{Default: batch, Users: []User{etl}, BareCommands: true, Images: anyImage{}}
	for _, c := range []struct {
		access      Access
		image, user string
		uid, gid    int // Zero means refused.
	}{
		{open, "", "", 900, 900}, {open, "", "batch", 900, 900}, {open, "", "33", 0, 0}, {open, "", "900:6", 0, 0},
		{open, "i", "33", 33, 33}, {open, "i", "33:0", 33, 0}, {open, "i", "0", 0, 0}, {open, "i", "00:5", 0, 0},
		{open, "i", "root", 0, 0}, {open, "i", "4294967296", 0, 0}, {open, "i", "4294967295", 0, 0}, {open, "i", "-1", 0, 0},
		{listed, "", "etl", 901, 50}, {listed, "", "901:50", 901, 50}, {listed, "i", "33", 0, 0},
		{Access{Default: batch, Images: anyImage{}}, "", "", 0, 0},
	} {
		if got, err := c.access.admit(&container.Spec{Image: c.image, User: c.user}); got.UID != c.uid || got.GID != c.gid || (err != nil) != (c.uid == 0) {
			t.Errorf("image %q as %q: got %+v, %v", c.image, c.user, got, err)
		}
	}
	for _, root := range []string{"root", "0", "0:5", "5:0", ""} {
		if u, err := LookUpUser(root); err == nil {
			t.Errorf("%q is allowed, as %+v", root, u)
		}
	}
}

func TestACommandReplacesTheEntryPoint(t *testing.T) {
	image := Image{Entrypoint: []string{"entry"}, Cmd: []string{"cmd"}}
	for _, c := range []struct{ command, args, want []string }{
		{nil, nil, []string{"entry", "cmd"}},
		{nil, []string{"a"}, []string{"entry", "a"}},
		{[]string{"c"}, nil, []string{"c"}},
		{[]string{"c"}, []string{"a"}, []string{"c", "a"}},
	} {
		if got := image.argv(&container.Spec{Command: c.command, Args: c.args}); !slices.Equal(got, c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}
