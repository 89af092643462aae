package member

import (
	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/ledger"
)

// dropNewerFields leaves what a member that reads only up to a format sees of a batch. Brokers send every field to a leader of
// any release, which keeps those that it does not know in the entry.
func dropNewerFields(b *ledger.Batch, format uint32) {
	if format < ledger.Format5 {
		for i := range b.Changes {
			b.Changes[i].Disallowed = 0
		}
		for i := range b.Stops {
			b.Stops[i].Reason = 0
		}
		if b.SetPolicy != nil {
			b.SetPolicy.Policy.Retired = nil
		}
	}
	if format < ledger.Format4 {
		for i := range b.Attaches {
			b.Attaches[i].Part = ""
		}
		b.Registry = nil
	}
	if format < ledger.Format3 {
		b.MaxLease = 0
	}
	if format < ledger.Format2 {
		dropFormat2(b)
	}
}

func dropFormat2(b *ledger.Batch) {
	b.Seen, b.Overheard = api.Stamp{}, api.Stamp{}
	for i := range b.Attaches {
		a := &b.Attaches[i]
		a.Boot, a.EarlierBoot, a.LastEpoch, a.Pool, a.Unproven = "", "", 0, "", false
	}
	if b.Tick != nil {
		for i := range b.Tick.Heartbeats {
			b.Tick.Heartbeats[i].Mark = 0
		}
	}
	if b.SetPolicy != nil {
		p := b.SetPolicy.Policy
		p.CheckPools, p.Migrated, p.Nonce = false, false, 0
		b.SetPolicy = &ledger.SetPolicy{Policy: p}
	}
}
