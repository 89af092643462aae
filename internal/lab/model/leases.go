package model

// The rules that keep a container from outliving the report that its node is lost.
const (
	ShrinkRenews       Bug = "any order restarts the lease"
	LeaseFromReceipt   Bug = "a lease counts from when its renewal arrives"
	WindowFromReply    Bug = "a broker's window counts from when the tick's reply arrives"
	FencedBrokerTicks  Bug = "the ledger answers a fenced broker's tick"
	WaitOmitsWindow    Bug = "node_lost waits only for the lease"
	StartsWithoutLease Bug = "the agent starts a buffered order without looking at its lease"
)

// Lengths of time, in steps.
const (
	window = 3 // A broker renews for this long after sending a tick that is answered.
	lease  = 5
)

// Leases is one link, in discrete time, whose messages may take any time or be lost. The ledger may fence the link at
// any moment, and its clock may stand still, as it does in an election. Clocks run at one rate, and the keeper ends a
// lease on time even while the agent is paused.
type Leases struct {
	Bug Bug
}

// message is on its way, and is good for left more steps after it arrives.
type message struct {
	sent bool
	left uint8
}

func (m *message) age() { m.left = less(m.left) }

func less(n uint8) uint8 { return max(n, 1) - 1 }

// LeasesState is one state of [Leases].
type LeasesState struct {
	tick, tickReply, beat, renewal message

	windowLeft, leaseLeft, waitLeft uint8
	fenced, reported                bool
	started, running                bool
}

// Start implements [Model]. The order to start is committed, and on its way.
func (Leases) Start() LeasesState { return LeasesState{} }

// Wrong implements [Model].
func (Leases) Wrong(s LeasesState, _ bool) string {
	if s.reported && s.running {
		return "a container runs after its node was reported lost"
	}
	return ""
}

// Next implements [Model].
func (l Leases) Next(s LeasesState, step func(string, int, LeasesState)) {
	when := func(what string, enabled bool, change func(*LeasesState)) {
		if next := s; enabled {
			change(&next)
			step(what, 0, next)
		}
	}
	when("time passes in an election", true, (*LeasesState).pass)
	when("time passes", true, func(s *LeasesState) { s.pass(); s.waitLeft = less(s.waitLeft) })

	when("the broker ticks", true, func(s *LeasesState) { s.tick = message{true, window} })
	when("the ledger answers the tick", s.tick.sent && (!s.fenced || l.Bug == FencedBrokerTicks), func(s *LeasesState) {
		s.tickReply, s.tick = s.tick, message{}
	})
	when("the broker hears the ledger", s.tickReply.sent, func(s *LeasesState) {
		s.windowLeft, s.tickReply = max(s.windowLeft, l.pick(WindowFromReply, window, s.tickReply.left)), message{}
	})

	when("the agent beats", true, func(s *LeasesState) { s.beat = message{true, lease} })
	when("the broker renews", s.beat.sent && s.windowLeft > 0, func(s *LeasesState) { s.renewal, s.beat = s.beat, message{} })
	when("the agent hears the renewal", s.renewal.sent, func(s *LeasesState) {
		s.leaseLeft, s.renewal = max(s.leaseLeft, l.pick(LeaseFromReceipt, lease, s.renewal.left)), message{}
	})
	when("the agent hears a shrink", s.beat.sent, func(s *LeasesState) { s.leaseLeft = l.pick(ShrinkRenews, s.beat.left, s.leaseLeft) })
	when("the agent starts the container", !s.started && (s.leaseLeft > 0 || l.Bug == StartsWithoutLease), func(s *LeasesState) {
		s.started, s.running = true, true
	})

	when("the ledger fences the link", !s.fenced, func(s *LeasesState) {
		s.fenced, s.waitLeft = true, l.pick(WaitOmitsWindow, lease, window+lease)
	})
	when("the ledger reports node_lost", s.fenced && s.waitLeft == 0, func(s *LeasesState) { s.reported = true })
}

func (l Leases) pick(bug Bug, wrong, right uint8) uint8 {
	if l.Bug == bug {
		return wrong
	}
	return right
}

func (s *LeasesState) pass() {
	for _, m := range []*message{&s.tick, &s.tickReply, &s.beat, &s.renewal} {
		m.age()
	}
	s.windowLeft, s.leaseLeft = less(s.windowLeft), less(s.leaseLeft)
	s.running = s.running && s.leaseLeft > 0
}
