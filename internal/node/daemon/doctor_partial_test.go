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

func TestDoctorPassesANodeThatIsNotYetInAnOptionalHierarchy(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "--keeper", linuxtest.Program("sublet-keeper"))
	if c.Scope.Parent.V2 {
		t.Skip("cgroup v2 has only one hierarchy")
	}
	optional := c.Scope.Parent.Only(cgroup.Systemd, cgroup.Freezer)
	sure(0, optional.Remove())
	if report := c.doctor(); !strings.Contains(report, "ok       containers") {
		t.Error(report)
	}
	for _, dir := range optional.Dirs {
		if _, err := os.Stat(dir); err == nil {
			t.Errorf("the check has made %s", dir)
		}
	}
}

func TestDoctorCountsTheServicesThatTheAgentDoes(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1, "--keeper", linuxtest.Program("sublet-keeper"), "--services", "cgroup=we? cpu=0.1 memory=64Mi", "--services", "cgroup=w?b cpu=0.5 memory=512Mi")
	c.Service("web", "say").Heard()
	if report := c.doctor(); !strings.Contains(report, "found 1, which request 0.1 cores, 64Mi") {
		t.Error(report)
	}
}
