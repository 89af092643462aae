package envelope

import (
	"testing"

	"sublet.example/sublet/grant"
)

func TestALargeContainerTakesNoTinyStrideUntilItsCollapseHasEnded(t *testing.T) {
	tiny := 0
	for small := grant.Bytes(0); small < grant.GiB; small += 16 * grant.MiB {
		var stride [2]grant.Bytes
		for i, collapsed := range []bool{false, true} {
			m := newMachine(size(32, 128), size(32, 128))
			m.run(30)
			m.add(size(4, 16), 8*grant.GiB, 8*grant.GiB-small)
			k := &m.containers[0]
			k.Paused, k.Collapsed = true, collapsed
			if o := m.step(); len(o.Limits.Containers) > 0 {
				stride[i] = o.Limits.Containers[0].High - k.Memory
			}
		}
		if stride[0] > 0 && stride[0] < 160*grant.MiB {
			t.Errorf("with %v in small pages it takes %v", small, stride[0])
		}
		if stride[1] > 0 && stride[1] < 160*grant.MiB {
			tiny++
		}
	}
	if tiny == 0 {
		t.Error("it takes none after its collapse either")
	}
}
