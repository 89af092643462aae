//go:build linux

package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func (c *cluster) doctor() string {
	s, _, err := parse(c.command[1:]...)
	if err != nil {
		c.t.Fatal(err)
	}
	var report strings.Builder
	Doctor(c.t.Context(), s).Print(&report)
	return report.String()
}

func TestAUnitIsFoundByAnAliasAndByANameThatSystemdEscapes(t *testing.T) {
	tools := t.TempDir()
	systemctl := "#!/bin/sh\nshift 3; for unit do printf 'Id=%s\\n\\n' \"$unit\"; done | sed s/=redis.service/=redis-server.service/\n"
	sure(0, os.WriteFile(filepath.Join(tools, "systemctl"), []byte(systemctl), 0o700))
	t.Setenv("PATH", tools+":"+os.Getenv("PATH"))
	c := newCluster(t, 1, "--keeper", linuxtest.Program("sublet-keeper"),
		"--services", "unit=redis.service cpu=0.1 memory=64Mi", "--services", `unit=web@a\x2d*.service cpu=0.1 memory=64Mi`)
	for _, name := range []string{"redis-server.service", `web@a\x2db.service`} {
		c.Service(name, "say").Heard()
	}
	if report := c.doctor(); !strings.Contains(report, "found 2,") {
		t.Error(report)
	}
}

func TestDoctorFailsANodeWhoseCPUsAllBelongToServices(t *testing.T) {
	c := newCluster(t, 2, "--keeper", linuxtest.Program("sublet-keeper"), "--services", "cgroup=pod-* cpu=1 memory=64Mi")
	cpus := sure(cgroup.ParseCPUs(c.Scope.CPUs))
	if len(cpus) < 2 {
		t.Skip("this test needs two CPUs")
	}
	sure(0, c.Scope.Parent.Delegate(cgroup.CPUSet))
	for i, name := range []string{"pod-a", "pod-b"} {
		s := c.Service(name, "say")
		s.Heard()
		sure(0, s.Group.Confine(cgroup.CPUs, cpus[i:i+1], nil))
	}
	if report := c.doctor(); !strings.Contains(report, "has to itself") || strings.Contains(report, "This machine can lend") {
		t.Error(report)
	}
}
