package reclaim

import (
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestARacesKillCanNameTheServiceThatGrew(t *testing.T) {
	var m Memory
	s := &host.Sample{Capacity: grant.Resources{Memory: 64 * grant.GiB}, Services: []host.Service{{Name: "db", Memory: 8 * grant.GiB}, {Name: "web", Memory: grant.GiB}}}
	for _, look := range []struct {
		web, other grant.Bytes
		want       string
	}{{1, 0, ""}, {2, 0, "web"}, {2, 0, "web"}, {3, 2, "other processes"}} {
		s.Services[1].Memory, s.OtherMemory = look.web*grant.GiB, look.other*grant.GiB
		s.At = s.At.Add(host.Step)
		if m.read(s, nil); m.grower != look.want {
			t.Errorf("%+v: got %q", look, m.grower)
		}
	}
	s.At = s.At.Add(3 * Restore)
	if m.read(s, nil); m.grower != "" {
		t.Errorf("long after, it is %q", m.grower)
	}
}
