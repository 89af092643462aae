//go:build linux

package judge_test

import "sublet.example/sublet/internal/lab/audit/record"

var zoneTales = map[string]func(t *tale, bad bool){
	"zone-costs-a-pause/a whole zone": func(t *tale, bad bool) {
		t.fault(12, pick(bad, 14.9, 15.1), record.Kill, record.Zone, "a", "d")
	},
	"zone-costs-a-pause/a partial fault": func(t *tale, bad bool) {
		t.fault(12, 30, record.DropLarge, record.Zone, "a", "d")
		t.run("x", pick(bad, 21.0, 22.1), 60, reclaimed)
	},
	"no-needless-kill/two brokers in one zone": func(t *tale, bad bool) {
		t.fault(12, 14, record.Kill, pick(bad, record.Broker, record.Zone), "a", "d")
		t.run("x", 10, 13, "REASON_LEASE_EXPIRED")
	},
}
