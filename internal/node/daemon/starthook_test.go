//go:build linux

package daemon

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"sublet.example/sublet/internal/node/linux"
)

func TestOnlyAHookThatReachesThisAgentCounts(t *testing.T) {
	line := func(arguments, flags string) string {
		return "ExecStartPreEx={ path=/usr/bin/sublet-keeper ; argv[]=/usr/bin/sublet-keeper " + arguments + " ; flags=" + flags +
			" ; start_time=[n/a] ; stop_time=[n/a] ; pid=0 ; code=(null) ; status=0/0 }\n"
	}
	const shipped, other = "ignore-failure privileged", "ExecStartPreEx={ path=/bin/true ; argv[]=/bin/true ; flags=privileged ; pid=0 }\n"
	condition := strings.NewReplacer("ExecStartPreEx", "ExecConditionEx").Replace
	for _, c := range []struct {
		shown, runDir string
		want          bool
	}{
		{line("hold", shipped) + other, linux.DefaultRunDir, true},
		{other + line("hold", shipped), linux.DefaultRunDir, false},
		{other + condition(line("hold", shipped)), linux.DefaultRunDir, true},
		{line("hold", shipped) + condition(other), linux.DefaultRunDir, false},
		{condition(other + line("hold", shipped)), linux.DefaultRunDir, false},
		{line("hold --run-dir /run/my sublet/", shipped), "/run/my sublet", true},
		{line("hold --run-dir=/run/b", shipped), "/run/b", true},
		{line("hold", shipped), "/run/b", false},
		{line("hold", "ignore-failure") + other, linux.DefaultRunDir, false},
		{line("hold --cgroup /elsewhere", shipped), linux.DefaultRunDir, false},
		{other, linux.DefaultRunDir, false},
	} {
		if got := showsHook(c.shown+"Id=web.service", c.runDir); got != c.want {
			t.Errorf("%q with %s: got %v", c.shown, c.runDir, got)
		}
	}
}

func TestEachKindOfRuleIsToldHowToGetAHook(t *testing.T) {
	for text, want := range map[string]struct{ asked, fix string }{
		"unit=web.service":                {"web.service", "/etc/systemd/system/web.service.d "},
		"cgroup=system.slice/web.service": {"web.service", "/etc/systemd/system/web.service.d "},
		"unit=web@*.service":              {"web@sublet-any.service", "/etc/systemd/system/web@.service.d "},
		"unit=web@1.service":              {"web@1.service", "/etc/systemd/system/web@1.service.d "},
		"unit=web-*.service":              {"", "hook=yes"},
		"cgroup=machine.slice/* hook=no":  {"", "hook=yes"},
		"cgroup=machine.slice/* hook=yes": {},
		"cgroup=kubepods.slice/*/*":       {},
	} {
		var r Rule
		if err := r.UnmarshalText([]byte(text)); err != nil {
			t.Fatal(err)
		}
		units := newUnitHooks(linux.DefaultRunDir)
		hooked, fix := r.startHook(units)
		asked := strings.Join(slices.Collect(maps.Keys(units.units)), " ")
		if asked != want.asked || !strings.Contains(fix, want.fix) || (hooked != nil && hooked()) != (want.fix == "") {
			t.Errorf("%s: systemd is asked about %q, and the fix is %q", text, asked, fix)
		}
	}
}
