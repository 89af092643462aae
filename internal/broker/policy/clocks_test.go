package policy

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/grant"
)

func parsed(t *testing.T, source string) *Policy {
	t.Helper()
	p, err := Parse(source)
	if err != nil {
		t.Fatal(err)
	}
	return p
}

// A window is open from when the clocks first reach its start until they first reach its end.
func TestAWindowFollowsTheClocksThroughAChangeOfSummerTime(t *testing.T) {
	for _, c := range []struct{ zone, from, until, opens, closes string }{
		{"America/New_York", "22:00", "02:00", "2027-03-13T22:00:00-05:00", "2027-03-14T03:00:00-04:00"},
		{"America/New_York", "02:00", "04:00", "2027-03-14T03:00:00-04:00", "2027-03-14T04:00:00-04:00"},
		{"America/New_York", "01:45", "02:30", "2027-03-14T01:45:00-05:00", "2027-03-14T03:00:00-04:00"},
		{"Europe/Berlin", "02:30", "03:15", "2027-03-28T03:00:00+02:00", "2027-03-28T03:15:00+02:00"},
		{"America/New_York", "01:30", "02:30", "2027-11-07T01:30:00-04:00", "2027-11-07T02:30:00-05:00"},
		{"Europe/Berlin", "02:30", "03:30", "2027-10-31T02:30:00+02:00", "2027-10-31T03:30:00+01:00"},
		{"Pacific/Auckland", "00:00", "12:00", "2041-01-01T00:00:00+13:00", "2041-01-01T12:00:00+13:00"},
		{"America/New_York", "18:00", "20:00", "2040-12-31T18:00:00-05:00", "2040-12-31T20:00:00-05:00"},
	} {
		source := fmt.Sprintf("pools: [{name: default, calendar: [{zone: %s, from: %q, until: %q, cap: {cpu: 1}}]}]", c.zone, c.from, c.until)
		pool, opens, closes := parsed(t, source).Pool(DefaultPool), instant(c.opens), instant(c.closes)
		for at := opens.Add(-2 * time.Hour); at.Before(closes.Add(2 * time.Hour)); at = at.Add(time.Minute) {
			r := pool.Rules(Onset{}, at)
			if capped := r.now != noLimit; capped != (!at.Before(opens) && at.Before(closes)) {
				t.Errorf("%s to %s in %s: at %v, capped is %v", c.from, c.until, c.zone, at, capped)
				break
			}
		}
	}
}

func TestAWindowsReserveDoesNotRestartTheGraceOfACap(t *testing.T) {
	pool := parsed(t, `pools: [{name: default, cap: {cpu: 1}, grace: 1h, calendar: [{zone: UTC, from: "08:30", until: "12:00", reserve: {cpu: 1}}]}]`).Pool(DefaultPool)
	r, all := pool.Rules(Onset{Cap: instant("2030-01-07T08:00:00Z")}, instant("2030-01-07T08:45:00Z")), grant.Resources{CPU: 8 * grant.Core}
	if _, by, _ := r.Fit(NodeRule{}, all, all); !by.Equal(instant("2030-01-07T09:00:00Z")) {
		t.Errorf("the cap falls due at %v", by.UTC())
	}
}

func TestADrainsDeadlineIsReadAlikeEverywhereAndFitsATimestamp(t *testing.T) {
	for text, want := range map[string]string{"9999-12-31T23:59:59-05:00": "9999-12-31T23:59:59Z", "2030-01-07 08:00:00+00:00": "2030-01-07T08:00:00Z"} {
		source := fmt.Sprintf("nodes: [{name: n, drain_by: %q}]", text)
		d, err := Decode(source)
		if err != nil {
			t.Fatal(err)
		}
		if rule, closure := parsed(t, source).Node("n").DrainBy, d.Closures()[0].DrainBy; !rule.Equal(instant(want)) || closure != rule.Unix() {
			t.Errorf("%s: the rule has %v, and the closure %v", text, rule.UTC(), time.Unix(closure, 0).UTC())
		}
	}
}
