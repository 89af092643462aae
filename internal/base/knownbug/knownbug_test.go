package knownbug

import (
	"errors"
	"testing"
)

type verdict struct {
	testing.TB
	failed bool
}

func (v *verdict) Errorf(string, ...any) { v.failed = true }

func TestOnlyTheKnownFailurePasses(t *testing.T) {
	for broken, fails := range map[error]bool{nil: true, errors.New("it hung"): true, errors.New("lost 3 tasks"): false} {
		v := &verdict{TB: t}
		Shows(v, "example", `lost \d+ tasks`, broken)
		if v.failed != fails {
			t.Errorf("with the outcome %v, failed is %t", broken, v.failed)
		}
	}
}
