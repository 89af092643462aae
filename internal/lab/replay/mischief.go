package replay

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/lab/simnode"
	"sublet.example/sublet/internal/ledger"
)

// Mischief is trouble that a scenario file can't ask for. The zero Mischief makes none.
type Mischief struct {
	Window     time.Duration // In place of [Window]. It must divide 100 ms.
	Drift      float64       // The most by which a machine's clock runs fast or slow.
	Limits     ledger.Limits // Small ones make the ledger forget ids, and turn work away.
	Policies   []PolicyChange
	Rivals     []time.Duration // When another scheduler takes the pool, and then says nothing.
	Twins      []time.Duration // When another machine claims a node's name.
	HostFaults []HostFault
	Partials   []Partial
	TwoPools   bool // The pool [otherPool] has a scheduler too. Policies give it nodes.

	// The rest stop at Until.
	Until       time.Duration
	Log         float64       // The chance that a proposal or its reply is lost, late or repeated.
	CancelEvery time.Duration // How often a recent task is cancelled.
}

// PolicyChange is an operator's new fleet policy.
type PolicyChange struct {
	At     time.Duration
	Source string
}

// limits are those of a ledger that was founded for the longest lease of these policies.
func (m *Mischief) limits() ledger.Limits {
	limits := cmp.Or(m.Limits, ledger.DefaultLimits)
	limits.Lease = ledger.DefaultMaxLease
	for _, change := range m.Policies {
		if p, err := policy.Parse(change.Source); err == nil { // makeMischief reports the error.
			limits.Lease = max(limits.Lease, p.LongestLease())
		}
	}
	return limits
}

func (c *control) makeMischief() error {
	m := &c.world.Mischief
	var last ledger.Policy
	for _, change := range slices.SortedStableFunc(slices.Values(m.Policies), func(a, b PolicyChange) int { return cmp.Compare(a.At, b.At) }) {
		next, err := broker.NextPolicy(last, change.Source, simnode.Wall(change.At))
		if err != nil {
			return err
		}
		c.agenda.at(change.At, func() { c.setPolicy(next) })
		last = next
	}
	for _, at := range m.Rivals {
		c.agenda.at(at, c.openRivalSession)
	}
	for _, at := range m.Twins {
		c.agenda.at(at, c.dialAsTwin)
	}
	for _, p := range m.Partials {
		c.schedulePartial(p)
	}
	if m.CancelEvery > 0 {
		for _, p := range c.schedulers {
			c.agenda.every(m.CancelEvery, m.CancelEvery, p.cancelTask)
		}
	}
	return nil
}

// setPolicy tries until the ledger has the policy.
func (c *control) setPolicy(p ledger.Policy) {
	if c.log.ledger.Policy().Version < p.Version {
		c.log.submit(&proposal{batch: &ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: p}}})
		c.agenda.after(giveUpAfter, func() { c.setPolicy(p) })
	}
}

func (c *control) openRivalSession() {
	b := c.brokers[c.random.IntN(len(c.brokers))]
	b.gate.receive(func() {
		if b.core != nil {
			b.core.Open(b.now(), api.Open{Pool: policy.DefaultPool}, func(api.Session, error) {})
			b.flushNow()
		}
	})
}

func (p *schedulerProcess) cancelTask() {
	const recent = 30
	c := p.control
	if p.core != nil && p.gate.pauses == 0 && c.agenda.now < c.world.Mischief.Until {
		task := p.mark.Next - queue.TaskID(c.random.Uint64N(min(recent, uint64(p.mark.Next))))
		p.core.Cancel(p.now(), task) // The task may be over already.
		p.work.after(0)
	}
}
