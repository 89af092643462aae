//go:build linux

package kubelet

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/container"

	"sublet.example/sublet/internal/node/proc"
)

func TestTheTailOfALongLogOutlastsItsPodAndHasWholeLines(t *testing.T) {
	const stamp = "2027-01-08T15:46:29.123456789Z "
	dir := t.TempDir()
	log := strings.Repeat(stamp+"stdout F a b  c\n", lastOutput/16) + stamp + "stderr F \n" + stamp + "stderr P cut \n" + stamp + "stderr P short\n"
	if err := errors.Join(os.Mkdir(dir+"/main", 0o700), os.WriteFile(dir+"/main/0.log", []byte(log), 0o600)); err != nil {
		t.Fatal(err)
	}
	if _, err := os.Stat(filepath.Join(proc.HostRoot, dir)); err != nil {
		t.Skip("this test needs to see its files through the first process, as root does:", err)
	}
	var logs heldLogs
	logs.open(dir)
	if err := os.RemoveAll(dir); err != nil {
		t.Fatal(err)
	}
	tail := string(logs.take())
	if rest := strings.ReplaceAll(tail, "a b  c\n", ""); rest != "==> main/0.log <==\n[earlier output is left out]\n\ncut short\n" || len(tail) < lastOutput/8 {
		t.Errorf("of %d bytes, all but the repeated line is %q", len(tail), rest)
	}
}

func TestAReaderOfARunningPodsOutputIsSentToKubectl(t *testing.T) {
	i := onePod{}.admit(t)
	if err := i.d.cfg.OutputElsewhere(i.ID); err == nil || !strings.Contains(err.Error(), "kubectl logs") {
		t.Errorf("it got %v", err)
	}
	i.Kill(container.End{Reason: container.Drained})
	i.Result()
	for _, id := range []container.ID{i.ID, "no-pod"} {
		if err := i.d.cfg.OutputElsewhere(id); err != nil {
			t.Error(err)
		}
	}
}
