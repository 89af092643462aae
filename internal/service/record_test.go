package service

import (
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

func TestASurgeThatWasSeenIsCoveredForAMonthHoweverOftenItIsPassedOn(t *testing.T) {
	a := Record{Growth: 1e10, Load: 0.95, Watched: coveredFor}
	b := a
	for range 29 * 24 {
		a, b = a.After(time.Hour), b.After(time.Hour)
		a, b = a.Merge(b), b.Merge(a)
	}
	if cores, growth := a.Worst(1); cores < 0.95 || growth < 1e10 || a.Stale() {
		t.Errorf("after 29 days: %+v", a)
	}
	a = a.After(48 * time.Hour).Merge(b.After(48 * time.Hour))
	if cores, growth := a.Worst(1); cores >= 0.95 || growth >= 1e10 || !a.Stale() {
		t.Errorf("after 31 days: %+v", a)
	}
}

func TestAnAnnotationsSurgeThatCannotBeReadIsAny(t *testing.T) {
	for text, want := range map[string]Surge{
		"":                                    {},
		"learned":                             {Kind: Learned},
		"cpu=90% memory_growth=512Mi":         {Given, grant.Surge{CPUPercent: 90, Growth: 512 * grant.MiB}},
		"cpu=90%, memory_growth=512Mi":        {Given, grant.Surge{CPUPercent: 90, Growth: 512 * grant.MiB}},
		"lerned":                              {Kind: Any},
		"cpu=90%":                             {Kind: Any},
		"cpu=NaN% memory_growth=512Mi":        {Kind: Any},
		"cpu=90% memory_growth=512Mi disk=1G": {Kind: Any},
	} {
		if got, mistake := SurgeDocOf(text).Parse(); got != want || (mistake != nil) != (want.Kind == Any) {
			t.Errorf("%q: got %+v and %+v, want %+v", text, got, mistake, want)
		}
	}
}
