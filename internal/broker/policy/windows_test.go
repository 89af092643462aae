package policy

import (
	"fmt"
	"slices"
	"testing"
)

func TestWindowsAreTheTimesOfALowerCap(t *testing.T) {
	const weekdays = `calendar: [{name: rush, days: [mon, tue, wed, thu, fri], from: "08:00", until: "10:00", zone: UTC, cap: {cpu: 50%, memory: 8Gi}}]`
	for name, test := range map[string]struct {
		pool  string
		count int
		first []string
	}{
		"a reserve evicts nothing": {pool: `calendar: [{from: "08:00", until: "10:00", zone: UTC, reserve: {cpu: 1}}]`},
		"weekdays": {weekdays, 6, []string{
			`each node lends at most 50% of its CPU and 8.0Gi until 2027-01-08 10:00:00 UTC ("rush") 70h0m0s`,
			`each node lends at most 50% of its CPU and 8.0Gi from 2027-01-11 08:00:00 until 2027-01-11 10:00:00 UTC ("rush") 70h0m0s`,
		}},
		"an override cuts in, and outlasts the list": {
			weekdays + `, overrides: [{name: sale, from: 2027-01-08T09:30:00Z, until: 2027-03-01T00:00:00Z, cap: {cpu: 0}}]`, 2, []string{
				`each node lends at most 50% of its CPU and 8.0Gi until 2027-01-08 09:30:00 UTC ("rush") 70h0m0s`,
				`each node lends nothing from 2027-01-08 09:30:00 until 2027-03-01 00:00:00 UTC ("sale") 0s`,
			},
		},
		"a higher cap ends": {`cap: {cpu: 2}, overrides: [{until: 2027-01-09T00:00:00Z, cap: {cpu: 9}}]`, 1, []string{
			`each node lends at most 2 cores from 2027-01-09 00:00:00 UTC 0s`,
		}},
		"a long cap is no gap": {
			`calendar: [{from: "06:00", until: "20:00", zone: UTC, cap: {cpu: 1}}, {from: "20:00", until: "22:00", zone: UTC, cap: {cpu: 0}}]`, 17, []string{
				`each node lends at most 1 cores until 2027-01-08 20:00:00 UTC 8h0m0s`,
			},
		},
		"unless it is the highest": {
			`calendar: [{from: "00:00", until: "24:00", zone: UTC, cap: {cpu: 2}}, {from: "20:00", until: "22:00", zone: UTC, cap: {cpu: 0}}]`, 17, []string{
				`each node lends at most 2 cores until 2027-01-08 20:00:00 UTC 22h0m0s`,
			},
		},
		"all week": {`calendar: [{from: "00:00", until: "24:00", zone: UTC, cap: {cpu: 2}}]`, 1, []string{`each node lends at most 2 cores 1s`}},
		"far off":  {pool: `overrides: [{from: 2027-02-01T00:00:00Z, until: 2027-03-01T00:00:00Z, cap: {cpu: 0}}]`},
	} {
		var got []string
		for _, w := range parse(t, "pools: [{name: default, "+test.pool+"}]").Pool(DefaultPool).Windows(instant("2027-01-08T09:00:00Z")) {
			got = append(got, fmt.Sprint(w, " ", w.Gap))
		}
		if len(got) != test.count || !slices.Equal(got[:len(test.first)], test.first) {
			t.Errorf("%s: %q", name, got)
		}
	}
}
