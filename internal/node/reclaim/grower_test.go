package reclaim

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestAFirstLookNamesAServiceThatHoldsMoreThanAllDidBefore(t *testing.T) {
	for before, named := range map[grant.Bytes]bool{100 * grant.MiB: true, grant.GiB: false} {
		var m Memory
		m.Resume(mono.Time(time.Second), before)
		m.read(&host.Sample{At: mono.Time(2 * time.Second), Services: []host.Service{{Name: "web", Memory: grant.GiB}}}, nil)
		if said := m.DescribeUse(); strings.HasSuffix(said, "web most") != named {
			t.Errorf("after %v it says %q", before, said)
		}
	}
}
