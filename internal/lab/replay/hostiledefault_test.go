package replay

import "testing"

func TestTheEnvelopeAloneKeepsThePromisesOnTheDefaultMachineToo(t *testing.T) {
	t.Parallel()
	for _, seed := range []uint64{12200043, 12200887} {
		if _, err := DrawSurge(seed).Hostile().Run(t.Context(), Options{}); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
