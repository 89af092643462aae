//go:build linux

package kubelet

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
)

func TestAPodIsHeldToEachOfItsLimitsOnDisk(t *testing.T) {
	i, dir := onePod{}.admit(t), t.TempDir()
	if _, err := os.Stat(filepath.Join(proc.HostRoot, dir)); err != nil {
		t.Skip("this test needs to see its files through the first process, as root does:", err)
	}
	for _, name := range []string{"logs/main/0.log", "logs/other/0.log", "volumes/kubernetes.io~empty-dir/data/deep/file", "volumes/kubernetes.io~csi/data/file"} {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(strings.Repeat("x", 2<<20)), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	if err := replaceJSON(i.Folder.Path(sandboxFile), Sandbox{Version: i.record.Version, Dir: dir, LogDir: dir + "/logs"}); err != nil {
		t.Fatal(err)
	}
	for mib, want := range map[struct{ pod, main, data grant.Bytes }]string{
		{7, 3, 3}: "<nil>", {}: "<nil>", {7, 1, 3}: "container main has 2", {0, 0, 1}: "volume data has 2", {5, 0, 0}: "the pod has at least 6",
	} {
		err := i.checkDisk(DiskLimits{
			Pod: mib.pod * grant.MiB, Containers: map[string]grant.Bytes{"main": mib.main * grant.MiB, "other": 0}, Volumes: map[string]grant.Bytes{"data": mib.data * grant.MiB},
		})
		if !strings.HasPrefix(fmt.Sprint(err), want) {
			t.Errorf("with the limits %+v: %v", mib, err)
		}
	}
}
