package retry

import (
	"slices"
	"testing"

	"sublet.example/sublet/container"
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
		"born huge":     {huge(12), 1, 1},
		"they differ":   {slices.Concat(huge(12), []grant.Bytes{small}), 0, 0},
		"mostly costly": {[]grant.Bytes{small, small, small, small, small, small, small, 0}, 9856*grant.MiB + 1, 9856*grant.MiB + 1},
	} {
		var m MeanPages
		for _, end := range c.ends {
			m.Add(&container.End{Reason: container.Exited, SmallPages: end}, request, nil)
		}
		if ofJob, loose := m.small(request, true), m.small(request, false); ofJob != c.ofJob || loose != c.loose {
			t.Errorf("%s: got %v for a job, and otherwise %v", name, ofJob, loose)
		}
	}
}

func TestEndsThatShowedNoSmallPagesBarNoNodeThatHasRoomForHugeOnes(t *testing.T) {
	const request = 3200 * grant.MiB
	var m MeanPages
	for range 12 {
		m.Add(&container.End{Reason: container.Exited}, request, nil)
	}
	packed := grant.Outlook{SmallPages: 256 * grant.MiB, SweptPages: 1280 * grant.MiB, HugePages: 3328 * grant.MiB}
	if pages, _ := m.Expected(request, true); pages == 0 || !packed.FitsAlone(request, pages) {
		t.Errorf("it is expected to keep %v in small pages", pages)
	}
}

func TestAJobIsSizedByItsHighestPeakUntilANodeKillsOneForItsRequest(t *testing.T) {
	const request = 8 * grant.GiB
	var m MeanPages
	for i, c := range []struct {
		end  container.End
		want grant.Bytes
	}{
		{container.End{Reason: container.Exited, Usage: container.Usage{PeakMemory: 3*grant.GiB - grant.MiB}}, 3 * grant.GiB},
		{container.End{Reason: container.Exited, Usage: container.Usage{PeakMemory: 2 * grant.GiB}}, 3 * grant.GiB},
		{container.End{Reason: container.ReclaimedMemory, Cause: container.CauseMightFitAlone}, 3 * grant.GiB},
		{container.End{Reason: container.ReclaimedMemory, Cause: container.CauseSlowToFree}, 0},
		{container.End{Reason: container.Exited, Usage: container.Usage{PeakMemory: 2 * grant.GiB}}, 0},
	} {
		c.end.SmallPages = 2 * grant.GiB
		m.Add(&c.end, request, nil)
		if _, peak := m.Expected(request, true); peak != c.want {
			t.Errorf("after end %d its peak is %v, want %v", i, peak, c.want)
		}
	}
}
