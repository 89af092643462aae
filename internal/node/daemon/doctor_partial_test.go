//go:build linux

package daemon

import (
	"os"
	"strings"
	"testing"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func TestDoctorNamesACgroupThatIsInOneHierarchy(t *testing.T) {
	t.Parallel()
	for _, only := range []cgroup.Controller{cgroup.Memory, cgroup.CPU} {
		c := newCluster(t, 1, "--keeper", linuxtest.Program("sublet-keeper"), "--services", "cgroup=web cpu=1 memory=64Mi")
		if c.Scope.Parent.V2 {
			t.Skip("cgroup v2 has only one hierarchy")
		}
		web := c.Scope.Parent.Child("web").Dirs[only]
		if err := c.Scope.Parent.Remove(); err != nil {
			t.Fatal(err)
		}
		if err := os.MkdirAll(web, 0o755); err != nil {
			t.Fatal(err)
		}
		s, _, err := parse(c.command[1:]...)
		if err != nil {
			t.Fatal(err)
		}
		var report strings.Builder
		Doctor(t.Context(), s).Print(&report)
		if text := report.String(); !strings.Contains(text, "only some v1 hierarchies: there is "+web+",") || !strings.Contains(text, "ok       containers") {
			t.Errorf("in the %v hierarchy alone:\n%s", only, text)
		}
		if c.Scope.Parent.CheckWhole() == nil || c.Scope.Parent.Child("../"+c.Path+trialSuffix()).Exists() {
			t.Error("the check has made or removed cgroups")
		}
	}
}
