//go:build linux

package linux

import (
	"encoding/json"
	"os"
	"reflect"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// Release 0.2.0 wrote these samples. During an upgrade, a hook, an agent and a keeper may each be of another release.
func TestAReleasedListOfServicesAndHoldOpen(t *testing.T) {
	const dir = runDir("testdata/0.2.0")
	tree := t.TempDir()
	for _, unit := range []string{"web@1.service", "web@2.service"} {
		if err := os.MkdirAll(tree+"/system.slice/"+unit, 0o755); err != nil {
			t.Fatal(err)
		}
	}
	parent := cgroup.Group{V2: true, Dirs: map[cgroup.Controller]string{cgroup.Memory: tree}}
	kept := newKeptServices(site{Scope: Scope{Parent: parent, Name: "sublet"}, dir: runDir(t.TempDir())})
	kept.sources = []Source{inherited{site{Scope: kept.scope, dir: dir}}}
	if err := kept.search(); err != nil {
		t.Fatal(err)
	}
	found, _ := kept.findings()
	web, pod := grant.Resources{CPU: 4000, Memory: 8 * grant.GiB}, grant.Resources{CPU: 500, Memory: grant.GiB}
	want := []Found{
		{Cgroup: "system.slice/web@1.service", Name: "web@1.service", Workload: "web", Request: web},
		{Name: "shop/api-0", Workload: "shop/StatefulSet/api", Request: pod},
		{Cgroup: "system.slice/web@2.service", Name: "web@2.service", Workload: "web", Request: web, Host: "127.0.0.1"}, // It came later.
	}
	if !reflect.DeepEqual(found.Services, want) || found.unannounced(web) != pod {
		t.Errorf("got %+v", found)
	}

	var h hold
	text, _ := os.ReadFile(dir.path("hold.json"))
	if err := json.Unmarshal(text, &h); err != nil || h != (hold{Version: holdVersion, Cgroup: "kubepods/pod1", Name: "shop/api-0", Since: 9e9}) {
		t.Errorf("got %+v, %v", h, err)
	}
}
