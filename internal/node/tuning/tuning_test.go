package tuning

import (
	"bytes"
	"maps"
	"strings"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/tuning/preload"
)

var usual = grant.Resources{CPU: 1500, Memory: grant.GiB}

func tune(t *testing.T, c Container, m Machine) *Tuning {
	t.Helper()
	tuned, err := For(&c, m)
	if err != nil {
		t.Fatal(err)
	}
	return tuned
}

func TestAHeapStartsHugeOnlyWhereThatCannotFailItsTask(t *testing.T) {
	onRequest, reversible := Machine{HugeOnRequest: true}, Machine{HugeOnRequest: true, Reversible: true}
	for name, c := range map[string]struct {
		Container
		Machine
		huge, mayOutgrow bool
	}{
		"nobody would rerun it":      {Container{Request: usual}, onRequest, false, false},
		"its scheduler reruns it":    {Container{Request: usual, Reruns: true}, onRequest, true, true},
		"the kernel takes the holes": {Container{Request: usual}, reversible, true, false},
		"another mode":               {Container{Request: usual, Reruns: true}, Machine{}, false, false},
		"it is small":                {Container{Request: grant.Resources{Memory: 64 * grant.MiB}, Reruns: true}, onRequest, false, false},
		"it opts in":                 {Container{Request: usual, Reruns: true, Env: map[string]string{HugePagesVar: "on"}}, onRequest, true, false},
		"it opts out":                {Container{Request: usual, Reruns: true, Env: map[string]string{HugePagesVar: "off"}}, reversible, false, false},
		"it has its own":             {Container{Request: usual, Reruns: true, Env: map[string]string{"LD_PRELOAD": "", "GLIBC_TUNABLES": ""}}, onRequest, false, false},
	} {
		got := tune(t, c.Container, c.Machine)
		if _, huge := got.Env["GLIBC_TUNABLES"]; huge != c.huge || got.MayOutgrow != c.mayOutgrow {
			t.Errorf("%s: it has %v, and may outgrow: %v", name, got.Env, got.MayOutgrow)
		}
		if path, preloaded := got.Env["LD_PRELOAD"]; preloaded && !bytes.Equal(got.Files[path], preload.Library(c.huge)) {
			t.Errorf("%s: it has the wrong library", name)
		}
	}
}

func TestNoVariableThatIsSetIsReplaced(t *testing.T) {
	c, m := Container{Request: usual, Reruns: true}, Machine{HugeOnRequest: true}
	for name := range maps.Keys(tune(t, c, m).Env) {
		c.Env = map[string]string{name: "7"}
		if got, replaced := tune(t, c, m).Env[name]; replaced {
			t.Errorf("%s became %q", name, got)
		}
	}
}

func TestRuntimesAreToldTheirCPUs(t *testing.T) {
	for _, c := range []struct {
		Container
		count, quota string
	}{
		{Container{Request: usual}, "2", "200000 100000\n"},
		{Container{Request: grant.Resources{CPU: 10}}, "1", "100000 100000\n"},
		{Container{Request: usual, CPULimit: 4 * grant.Core}, "4", "400000 100000\n"},
		{Container{Request: usual, Env: map[string]string{ThreadsVar: "9"}}, "9", "900000 100000\n"},
		{Container{Request: usual, Env: map[string]string{ThreadsVar: "off"}}, "", ""},
	} {
		got := tune(t, c.Container, Machine{CgroupV2: true})
		if quota := string(got.Files["/sys/fs/cgroup/cpu.max"]); got.Env["OMP_NUM_THREADS"] != c.count || got.Env["GOMAXPROCS"] != c.count || quota != c.quota {
			t.Errorf("%+v got %v, and the quota %q", c.Container, got.Env, quota)
		}
	}
	if got := tune(t, Container{Request: usual}, Machine{}).Env; got["SUBLET_REQUEST_CPU"] != "1.5" || got["SUBLET_REQUEST_MEMORY"] != "1073741824" {
		t.Errorf("the request is %v", got)
	}
}

func TestABadValueNamesItsVariable(t *testing.T) {
	for _, pair := range [][2]string{{HugePagesVar, "no"}, {ThreadsVar, "0"}, {ThreadsVar, "1.5"}, {ThreadsVar, "99999999999"}} {
		if _, err := For(&Container{Request: usual, Env: map[string]string{pair[0]: pair[1]}}, Machine{}); err == nil || !strings.Contains(err.Error(), pair[0]) {
			t.Errorf("%v: %v", pair, err)
		}
	}
}
