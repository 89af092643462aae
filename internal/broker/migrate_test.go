package broker

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
)

func TestABackupOfTheFirstReleaseHasItsClosuresMovedOutOfThePolicy(t *testing.T) {
	const source = `# Ours.
stop: true
pools:
  - {name: default, cordon: true, cap: {cpu: 2}}
nodes:
  - {name: a, reason: disk}
  - {name: b, drain_by: "2030-01-07T12:00:00Z"}
`
	stoppedAt := time.Unix(1000, 0)
	released, err := NextPolicy(ledger.Policy{}, source, stoppedAt)
	equal(t, "the policy", err, nil)
	loader, err := ledger.Load(ledger.Head{Policies: []ledger.Policy{released}})
	equal(t, "the head", err, nil)
	backup, err := loader.Ledger()
	equal(t, "the backup", err, nil)
	for range 2 {
		equal(t, "the migration", Migrate(backup, time.Unix(2000, 0)), nil)
		equal(t, "the version", backup.Policy().Version, 2)
	}
	equal(t, "the source", backup.Policy().Source, "# Ours.\nstop: false\npools:\n  - {name: default, cap: {cpu: 2}}\n")
	moved, _ := backup.Closures(ledger.ClosureKey{}, 9)
	equal(t, "the records", fmt.Sprintf("%q", apipb.Each(moved, policy.Describe)),
		`["the fleet's stop switch" "the cordon of pool default" "the cordon of a" "the drain of b"]`)
	equal(t, "the stop's time", moved[0].UnixTime, stoppedAt.Unix())
	equal(t, "the drain's deadline", moved[3].DrainBy, time.Date(2030, 1, 7, 12, 0, 0, 0, time.UTC).Unix())
}
