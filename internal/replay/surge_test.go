package replay

import (
	"strconv"
	"strings"
	"testing"
)

// outrun is surges in which the services once took their memory back faster than victims freed it.
var outrun = map[string][]uint64{
	"allocations did not fit for over 2 s": {16, 27, 35, 36, 42, 54, 82, 88, 89, 96, 151, 153},
	"the services missed for over 2 s":     {18, 28, 100, 124, 128, 259, 277, 289},
}

func TestSurgesThatOutranTheVictims(t *testing.T) {
	for bug, seeds := range outrun {
		for _, seed := range seeds {
			t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
				t.Parallel()
				if _, err := DrawSurge(seed).Run(t.Context(), Options{}); err != nil {
					t.Errorf("%s: %v", bug, err)
				}
			})
		}
	}
}

func TestSurgesKeepTheirMeaning(t *testing.T) {
	const want = "memory_request: 14582Mi, work: 3ms, p99_target: 39ms, interference: 0.2"
	if got := DrawSurge(28).Scenario; !strings.Contains(got, want) {
		t.Errorf("DrawSurge has changed, so the figures for its seeds no longer hold:\n%s", got)
	}
}
