//go:build linux

package control

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

func TestHugePagesStayHugeUntilTheyAreFree(t *testing.T) {
	type reading struct{ used, anonymous, huge, kernel, wantSmall grant.Bytes } // In MiB.
	for name, readings := range map[string][]reading{
		"a process exits":              {{1704, 1700, 1666, 4, 38}, {1170, 862, 828, 4, 38}, {1170, 862, 828, 4, 38}, {900, 0, 0, 4, 4}, {4, 0, 0, 4, 4}},
		"huge pages are split":         {{1004, 1000, 1000, 4, 4}, {1004, 1000, 200, 4, 804}},
		"small pages take their place": {{1004, 1000, 1000, 4, 4}, {1004, 200, 200, 4, 4}, {1004, 1000, 200, 4, 804}},
		"the kernel's memory does":     {{1004, 1000, 1000, 4, 4}, {1004, 200, 200, 804, 804}},
		"the charge runs ahead":        {{1004, 1000, 1000, 4, 4}, {1504, 1000, 1000, 4, 504}},
	} {
		var m unmapping
		for i, r := range readings {
			u := m.mend(cgroup.Usage{Used: r.used * grant.MiB, Anonymous: r.anonymous * grant.MiB, Huge: r.huge * grant.MiB, Kernel: r.kernel * grant.MiB})
			if small := u.Used - u.Huge; small != r.wantSmall*grant.MiB {
				t.Errorf("%s: at reading %d, %v counts as small, and not %dMi", name, i, small, r.wantSmall)
			}
		}
	}
}
