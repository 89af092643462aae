package broker

import (
	"slices"
	"time"

	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
)

// Migrate converts a backup from a time when commands wrote their stops, cordons and drains into the policy's source, as in
// release 0.1.0. It moves them out, so that they are listed and no other source drops them.
func Migrate(backup *ledger.Ledger, now time.Time) error {
	inForce := backup.Policy()
	if inForce.Migrated {
		return nil
	}
	var written []ledger.Closure
	next, err := Rewrite(inForce, now, func(d *policy.Document) {
		written = d.Closures()
		d.Lift(written)
	})
	if err != nil {
		return err
	}
	next.Migrated, next.Note = true, "move the stops, cordons and drains of 0.1.0 out of the policy"
	written = slices.DeleteFunc(written, func(c ledger.Closure) bool { // A later command's closure stands.
		page, _ := backup.Closures(c.ClosureKey, 1)
		return len(page) > 0 && page[0].ClosureKey == c.ClosureKey && (c.DrainBy == 0 || page[0].DrainBy != 0)
	})
	for i := range written {
		written[i].UnixTime = setAt(inForce, written[i].ClosureKey)
	}
	backup.Apply(&ledger.Entry{Format: ledger.Format2, Wall: now.Unix(), Batches: []ledger.Batch{{SetPolicy: &ledger.SetPolicy{Policy: next, Close: written}}}})
	return nil
}
