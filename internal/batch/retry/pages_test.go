package retry

import (
	"slices"
	"testing"

	"sublet.example/sublet/grant"
)

func TestOneEndShowsAJobDearAndManyShowItCheap(t *testing.T) {
	const request, swept, small = 12 * grant.GiB, 3 * grant.GiB, 11 * grant.GiB
	huge := func(n int) []grant.Bytes { return make([]grant.Bytes, n) }
	for name, c := range map[string]struct {
		ends         []grant.Bytes
		ofJob, loose grant.Bytes
	}{
		"stays small":   {[]grant.Bytes{small}, small, 0},
		"turns huge":    {[]grant.Bytes{swept}, swept, 0},
		"four agree":    {[]grant.Bytes{0, small, small, small, small}, small, small},
		"too few":       {huge(11), 0, 0},
		"born huge":     {huge(12), fewPages, fewPages},
		"they differ":   {slices.Concat(huge(12), []grant.Bytes{small}), 0, 0},
		"mostly costly": {[]grant.Bytes{small, small, small, small, small, small, small, 0}, 9984 * grant.MiB, 9984 * grant.MiB},
	} {
		var m MeanPages
		for _, end := range c.ends {
			m.Add(end, request)
		}
		if ofJob, loose := m.Expected(request, true), m.Expected(request, false); ofJob != c.ofJob || loose != c.loose {
			t.Errorf("%s: got %v for a job, and otherwise %v", name, ofJob, loose)
		}
	}
}

func TestEndsThatShowedNoSmallPagesBarNoNodeThatHasRoomForHugeOnes(t *testing.T) {
	const request = 3200 * grant.MiB
	var m MeanPages
	for range 12 {
		m.Add(0, request)
	}
	packed := grant.Outlook{SmallPages: 256 * grant.MiB, SweptPages: 1280 * grant.MiB, HugePages: 3328 * grant.MiB}
	if pages := Coarse(request, m.Expected(request, true)); pages == 0 || !packed.FitsAlone(request, pages) {
		t.Errorf("it is expected to keep %v in small pages", pages)
	}
}
