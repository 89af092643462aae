//go:build linux

package collapse

import (
	"testing"

	"sublet.example/sublet/grant"
)

func TestSmallPagesAreTheProgramsOnlyIfTheMachineKeptNoneSmall(t *testing.T) {
	for tally, want := range map[Tally]bool{
		{Scattered: grant.GiB}:                           true,
		{Refused: grant.GiB, Busy: grant.MiB}:            true,
		{Forked: grant.GiB, Fragmented: 100 * grant.MiB}: false,
		{Sparse: grant.GiB, Failure: "no"}:               false,
		{}:                                               false,
	} {
		if tally.Inherent() != want {
			t.Errorf("%+v: want %v", tally, want)
		}
	}
}
