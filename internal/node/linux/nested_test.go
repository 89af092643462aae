//go:build linux

package linux_test

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
)

func makeParent(t *testing.T, n *linuxtest.Node, name string) {
	t.Helper()
	group := n.Scope.Parent.Child(name)
	if err := cmp.Or(n.Scope.Parent.Delegate(cgroup.CPUSet), group.Make(), group.Delegate(cgroup.CPUSet)); err != nil {
		t.Fatal(err)
	}
}

func named(s *host.Sample, name string) (v host.Service) {
	if i := slices.IndexFunc(s.Services, func(v host.Service) bool { return v.Name == name }); i >= 0 {
		v = s.Services[i]
	}
	return v
}

func TestNestedRulesBothCountAndShareNoUse(t *testing.T) {
	inner := linux.Rule{Cgroup: "apps/db", Request: grant.Resources{CPU: 200, Memory: 256 * grant.MiB}}
	outer := linux.Rule{Cgroup: "apps", Request: grant.Resources{CPU: 600, Memory: 512 * grant.MiB}}
	for name, rules := range map[string][]linux.Rule{"inner first": {inner, outer}, "outer first": {outer, inner}} {
		t.Run(name, func(t *testing.T) {
			n := newNode(t, 1)
			makeParent(t, n, "apps")
			n.Service("apps/api", "hold=32Mi", "say").Heard()
			db := n.Service("apps/db", "hold=160Mi", "spin", "say")
			db.Heard()
			r := open(t, n, rules...)
			before := r.read()
			if len(before.Services) != 2 || named(&before, "apps").Request != outer.Request || named(&before, "apps/db").Request != inner.Request {
				t.Fatalf("the services are %+v", before.Services)
			}
			ran := func(name string) time.Duration { return named(&r.sample, name).CPU - named(&before, name).CPU }
			r.until("each counts at its own use", func() bool {
				rest, db := named(&r.sample, "apps").Memory, named(&r.sample, "apps/db").Memory
				return rest >= 32*grant.MiB && rest < 128*grant.MiB && db >= 160*grant.MiB && ran("apps/db") > 300*time.Millisecond && ran("apps") < ran("apps/db")/4
			})
			db.Stop()
			r.until("the outer one is left", func() bool { return len(r.sample.Services) == 1 && named(&r.sample, "apps").Memory >= 32*grant.MiB })
		})
	}
}

func TestALaterSourceCountsAroundARuleButNotInsideOne(t *testing.T) {
	n := newNode(t, 1)
	rules := linux.Findings{Services: []linux.Found{{Cgroup: "some/pod/container"}, {Cgroup: "others"}}}
	pods := linux.Findings{Services: []linux.Found{{Cgroup: "some/pod"}, {Cgroup: "others/pod"}, {Cgroup: "others"}, {Cgroup: n.Scope.Name + "/pod"}}}
	found, err := linux.Search(n.Scope, []linux.Source{rules, pods})
	if err != nil {
		t.Fatal(err)
	}
	var got []string
	for _, s := range found.Services {
		got = append(got, s.Cgroup)
	}
	if want := []string{"some/pod/container", "others", "some/pod"}; !slices.Equal(got, want) {
		t.Errorf("found %v; want %v", got, want)
	}
}

func TestAnInnerServiceKeepsItsOwnCore(t *testing.T) {
	n, all, core := twoCores(t)
	makeParent(t, n, "apps")
	pinned(t, n, "apps/db", cgroup.CPUs, all[:1])
	request := grant.Resources{CPU: grant.Core}
	r := open(t, n, linux.Rule{Cgroup: "apps", Request: request}, linux.Rule{Cgroup: "apps/db", Request: request})
	r.hasCPUs(all.Without(core))
	if s := r.read(); named(&s, "apps").Request.CPU != grant.Core {
		t.Errorf("the core passed for the outer service's: %+v", s.Services)
	}
}
