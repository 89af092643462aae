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
	if names := roomy.step().Limits.Names; names < 8*grant.GiB || names > roomy.Unrequested {
		t.Errorf("a node with %v unrequested may keep %v", roomy.Unrequested, names)
	}
}
