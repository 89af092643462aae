//go:build linux

package daemon

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/config"
)

func configFile(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "agent.yaml")
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
	return "--config=" + path
}

func TestOneSettingLeavesTheOthersAtTheirDefaults(t *testing.T) {
	want, _, _ := parse()
	want.DiskReserve, want.Scratch, want.Services = 0, Size(1536*grant.MiB), make([]Rule, 2)
	rules := []string{"unit=web.service cpu=1.5 memory=2Gi probe=http://127.0.0.1:1/a,b target=40ms", "cgroup=pods/*"}
	for i := range rules {
		_ = want.Services[i].UnmarshalText([]byte(rules[i]))
	}
	got, call, err := parse(configFile(t, "disk-reserve: 0\nscratch: 1.5Gi\nservices:\n- "+strings.Join(rules, "\n- ")))
	if err != nil || !reflect.DeepEqual(got, want) || got.LogSize == 0 || got.Services[0].Request.CPU != 1500 {
		t.Fatalf("got %+v, %v; want %+v", got, err, want)
	}
	var printed strings.Builder
	if err := config.Print(&printed, call); err != nil {
		t.Fatal(err)
	}
	again, _, err := parse(configFile(t, printed.String()))
	if err != nil || !reflect.DeepEqual(again.Services, want.Services) || again.Scratch != want.Scratch || !strings.Contains(printed.String(), "log-size: 16Mi # default") {
		t.Errorf("the settings in force do not read back (%v):\n%s", err, printed.String())
	}
}

func TestASettingThatWouldHaveNoEffectIsRefusedByName(t *testing.T) {
	for file, want := range map[string]string{
		"memory-margin: 5%":                      "memory-margin",
		"scratch: 150%":                          "--scratch",
		"scratch: -1":                            "--scratch",
		"pids: 0":                                "--pids",
		"cpus: 0-3":                              "--memory",
		"cpus: 0-3\nmemory: 4Gi":                 "--cgroup-parent",
		"images: [registry.example/]":            "--containerd",
		"containerd: /s\nimages: [alpine]":       "--images",
		"cgroup-name: a/b":                       "--cgroup-name",
		"services: [unit=web]":                   "whole name",
		"services: [cgroup=../x]":                "beneath",
		"services: ['cgroup=[']":                 "pattern",
		"services: [cgroup=a unit=b.service]":    "either",
		"services: [cgroup=a cores=2]":           `"cores"`,
		"services: [cgroup=a cpu=NaN]":           `"cpu"`,
		"services: [cgroup=a cpu=1 cpu=2]":       `"cpu"`,
		"services: ['cgroup=a probe=http://x/']": "target",
	} {
		if _, _, err := parse(configFile(t, file)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v; want it to name %s", file, err, want)
		}
	}
}

func TestAnAgentWithABadSettingChangesNothing(t *testing.T) {
	c := newCluster(t, 1, "--keeper=/bin/sh")
	c.Service("kubepods.slice")
	for flag, want := range map[string]string{
		"--services=cgroup=kubepods": `it does have "kubepods.slice"`,
		"--memory-floor=2Gi":         "--memory-floor",
		"--user=root":                "--user",
		"--keeper=/no/such":          "--keeper",
		"--metrics=127.0.0.1:no":     "--metrics",
		"--cpus=0-8000":              "cpus",
	} {
		s, _, err := parse(append(c.command[1:], flag)...)
		if err == nil {
			err = Run(t.Context(), s, Options{Log: slog.Default()})
		}
		if !errors.As(err, new(SettingError)) || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: %v", flag, err)
		}
		if _, err := os.Stat(c.StateDir); err == nil || c.Batch().Exists() {
			t.Fatalf("%s: the agent made its folder or its cgroup", flag)
		}
	}
}

func FuzzRule(f *testing.F) {
	f.Add("unit=web@*.service cpu=0.5 memory=1Gi name=web probe=http://localhost:1 target=1s")
	f.Add("cgroup=/a/*/")
	f.Fuzz(func(t *testing.T, text string) {
		var r Rule
		if r.UnmarshalText([]byte(text)) != nil {
			return
		}
		if (r.Cgroup == "") == (r.Unit == "") || r.Request.CPU < 0 || r.Request.Memory < 0 || r.Cgroup != "" && !filepath.IsLocal(r.Cgroup) {
			t.Errorf("accepted as %+v", r)
		}
	})
}
