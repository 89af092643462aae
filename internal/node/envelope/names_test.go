package envelope

import (
	"testing"

	"sublet.example/sublet/grant"
)

func TestBatchKeepsManyNamesOnlyWhereNoServiceCanClaimTheirRoom(t *testing.T) {
	if names := packed(0).step().Limits.Names; names == 0 || names > 128*grant.MiB {
		t.Errorf("a packed node may keep %v", names)
	}
	roomy := newMachine(size(32, 128), size(8, 32))
	if names := roomy.step().Limits.Names; names < 8*grant.GiB || names > roomy.Node.Tolerance.Unrequested {
		t.Errorf("a node with %v unrequested may keep %v", roomy.Node.Tolerance.Unrequested, names)
	}
}

func TestBatchsDirtyPagesFitWhatNoServiceCanClaim(t *testing.T) {
	full := packed(0)
	if dirty := full.step().Limits.Dirty; dirty == 0 || dirty > full.Node.Memory.Reserve {
		t.Errorf("a packed node with a reserve of %v may keep %v", full.Node.Memory.Reserve, dirty)
	}
	roomy := newMachine(size(32, 128), size(8, 32))
	if dirty := roomy.step().Limits.Dirty; dirty < 8*grant.GiB || dirty > roomy.Node.Tolerance.Unrequested+roomy.Node.Memory.Reserve {
		t.Errorf("a node with %v unrequested may keep %v", roomy.Node.Tolerance.Unrequested, dirty)
	}
	roomy.sample.Hooked = roomy.sample.Capacity.Memory
	if dirty := roomy.step().Limits.Dirty; dirty == 0 || dirty > roomy.Node.Memory.Reserve {
		t.Errorf("where a held service could claim all of that, it may keep %v", dirty)
	}
}
