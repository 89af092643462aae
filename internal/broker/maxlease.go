package broker

import (
	"cmp"
	"fmt"
	"time"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

// inheritedLease is the longest lease over [ledger.DefaultMaxLease] that the policy has asked for lately. A broker with no
// [Config.MaxLease] gives such a lease in full: release 0.3.0 allowed it by default, and to cut it would kill work in the next
// outage. Only this broker remembers that through a restore, so the operator is asked to set the bound.
type inheritedLease struct {
	length time.Duration
	until  mono.Time // When the last such lease is over.
}

func (c *Core) followLongestLease(now mono.Time) {
	if now >= c.inherited.until {
		c.inherited = inheritedLease{}
	}
	if lease := c.source.LongestLease; lease > ledger.DefaultMaxLease {
		c.inherited.length = max(c.inherited.length, lease)
		c.inherited.until = max(c.inherited.until, now.Add(ledger.ForerunnerGoneAfter(lease)))
	}
}

// maxLease returns the longest lease that this broker may have given, which a restore or a cold start must wait out.
func (c *Core) maxLease() time.Duration {
	return cmp.Or(c.cfg.MaxLease, max(ledger.DefaultMaxLease, c.inherited.length))
}

// leaseProblem returns what the operator must be told if the policy in force has a longer lease than the broker's setting, or "".
func (c *Core) leaseProblem() string {
	lease := c.source.LongestLease
	switch {
	case lease <= cmp.Or(c.cfg.MaxLease, ledger.DefaultMaxLease):
		return ""
	case c.cfg.MaxLease != 0:
		return fmt.Sprintf("its policy has a lease of %v, which broker %s cuts to its --max-lease of %v; raise that, or shorten the lease",
			lease, c.cfg.Self.Name, c.cfg.MaxLease)
	}
	return fmt.Sprintf("its policy has a lease of %v, which is over the default --max-lease of %v. It is still given in full, "+
		"but a restore from an older backup would not wait it out: give every broker --max-lease %[1]v", lease, ledger.DefaultMaxLease)
}
