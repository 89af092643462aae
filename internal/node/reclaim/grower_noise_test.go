package reclaim

import (
	"strings"
	"testing"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

func TestNoiseAfterASurgeDoesNotTakeItsBlame(t *testing.T) {
	var m Memory
	s := host.Sample{Capacity: grant.Resources{Memory: 2 * grant.GiB}, Services: []host.Service{{Name: "web"}}}
	for _, held := range []struct{ web, others grant.Bytes }{{100, 100}, {900, 100}, {900, 103}} {
		s.At, s.Services[0].Memory, s.OtherMemory = s.At.Add(host.Step), held.web*grant.MiB, held.others*grant.MiB
		m.read(&s, nil)
	}
	if said := m.DescribeUse(); !strings.HasSuffix(said, "web most") {
		t.Error(said)
	}
}
