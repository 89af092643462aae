package explain

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/link"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// Node is what is known of a node, by its broker or by its own agent.
type Node struct {
	Name     string
	Standing string // Its link and its lease, as a sentence.

	Capacity  grant.Resources
	Uses      []Step // What is not batch's to take.
	Reserve   grant.Resources
	Offer     grant.Resources
	Target    grant.Resources
	Allocated grant.Resources
	Limit     grant.Resources
	Batch     grant.Resources

	Containers int
	Waiting    int    // Those that wait for CPU.
	OfferBound string // The name of a link.Bound.
	// TargetBound is the name of a policy.Bound, or one of those below.
	TargetBound string
	Rule        string // The operator's reason for a cordon, and a drain's deadline.
	Ushers      string // What they do, as a sentence.
}

// An agent is told its target, but not what bound it.
const (
	BoundFleet = "fleet_policy"
	BoundLease = "lease"
)

// Step is one line of a node's arithmetic.
type Step struct {
	Sign   string // "-", "+", "=", or empty.
	Name   string
	Amount grant.Resources
	Note   string
	Binds  bool
}

var offerBounds = map[string]string{
	link.BoundIdle.String():        "the node offers all that is idle, but for its reserve",
	link.BoundHistory.String():     "the services peaked lately, or lending here cost work",
	link.BoundForecast.String():    "the services' load is expected to rise",
	link.BoundLatency.String():     "a service waits for a CPU, or its probe is slow",
	link.BoundNewService.String():  "a new service counts at its request until it has a history",
	link.BoundBlind.String():       "a reading is missing or stale; run 'sublet doctor' on the node",
	link.BoundUnenforced.String():  "a limit could not be written; run 'sublet doctor' on the node",
	link.BoundCantStart.String():   "the node can start no container; 'sublet agent status' there says why",
	link.BoundReclaimCost.String(): "more batch memory could not be freed in time for a surge; small pages cost the most",
	link.BoundService.String():     "a service allows no batch beside it, or is paused; see 'sublet services'",
	link.BoundSwitchedOff.String(): "lending is switched off on the node; run 'sublet agent on' there",
}

var targetBounds = map[string]string{
	policy.BoundCap.String():          "the pool's cap; see 'sublet policy get'",
	policy.BoundTotal.String():        "the total that the whole pool may hold; see 'sublet policy get'",
	policy.BoundReserve.String():      "the pool's reserve; see 'sublet policy get'",
	policy.BoundCalendar.String():     "a window in the pool's calendar; see 'sublet policy get'",
	policy.BoundOverride.String():     "an override of the pool's policy; see 'sublet policy get'",
	policy.BoundCordon.String():       "the node or its pool is cordoned; 'sublet uncordon' lifts that",
	policy.BoundDrain.String():        "the node is being drained; 'sublet uncordon' lifts that",
	policy.BoundStop.String():         "the stop switch is thrown; 'sublet resume', with --all or --pool, resets it",
	policy.BoundCertificate.String():  "the node's certificate does not name its pool; run 'sublet pki allow', and restart the agent once it has renewed",
	policy.BoundRegrowth.String():     "the pool's policy lets a grant grow only in steps",
	policy.BoundEarlyWarning.String(): "many of the pool's nodes shrank together, so none grows for now",
	policy.BoundNoScheduler.String():  "the pool's scheduler, or the ledger, is out of reach; see 'sublet status'",
	policy.BoundRestored.String():     "the ledger was just restored, and containers that it has forgotten may still be running",
	BoundFleet:                        "the broker grants less than the offer; only the brokers know why",
	BoundLease:                        "no broker has renewed the grant, so it takes no new work",
}

// Bounds lists the limits that a broker can name.
func Bounds() []string {
	names := slices.AppendSeq(slices.Collect(maps.Keys(offerBounds)), maps.Keys(targetBounds))
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return name == BoundFleet || name == BoundLease })
}

// NodeOf takes a broker's account of a node.
func NodeOf(m *pb.Node) Node {
	from := apipb.ResourcesFrom
	services := fmt.Sprintf("they request %s, and wait for a CPU %s of the time", Both(from(m.GetRequested())), Percent(m.GetPressure(), 1))
	n := Node{
		Name: m.GetName(), Capacity: from(m.GetCapacity()), Uses: []Step{{Name: "services", Amount: from(m.GetServices()), Note: services}},
		Reserve: from(m.GetReserve()), Offer: from(m.GetOffer()), Limit: from(m.GetLimit()), Batch: from(m.GetBatch()),
		Target: from(m.GetGrant().GetTarget()), Allocated: from(m.GetGrant().GetAllocated()), Containers: int(m.GetContainers()),
		Waiting: int(m.GetWaiting()), OfferBound: m.GetOfferBound(), TargetBound: m.GetPolicyBound(),
	}
	if whose := m.GetUshers(); whose == "all" { // An older broker does not say.
		n.Ushers = "Ushers: " + UshersMove(whose) + "."
	} else if whose != "" {
		n.Ushers = "Ushers: " + UshersMove(whose) + ". On the node, 'sublet explain node' says why."
	}
	renewal := "this link has not renewed its grant"
	if m.GetLastRenewal() != nil {
		age := m.GetLastRenewal().AsDuration()
		renewal = "its grant was renewed " + Span(age) + " ago"
		if age.Milliseconds() > int64(m.GetGrant().GetHoldMs()) {
			renewal += ", and takes no new work"
		}
	}
	n.Standing = fmt.Sprintf("In pool %s, linked to %s. It reported %s ago, and %s.",
		m.GetPool(), m.GetBroker(), Span(m.GetLastReport().AsDuration()), renewal)
	if m.GetCordoned() {
		n.Rule = "Cordoned"
		if m.GetDrainBy() != nil {
			n.Rule = "To be empty by " + m.GetDrainBy().AsTime().Format(time.RFC3339)
		}
		n.Rule += ": " + cmp.Or(m.GetCordonReason(), "no reason was given")
	}
	return n
}

func (n Node) byPolicy() bool {
	return n.TargetBound != "" && n.TargetBound != policy.BoundNone.String()
}

// Bound returns the name of the limit that binds: the last one on the way from capacity to target. A node that
// offers nothing is bound by its own limit, unless an operator has closed it too.
func (n Node) Bound() string {
	guessed := n.TargetBound == BoundFleet || n.TargetBound == BoundLease
	if n.byPolicy() && (!guessed || !n.Offer.IsZero()) {
		return n.TargetBound
	}
	return n.OfferBound
}

// Why returns what the limit that binds means, and what to do about it.
func (n Node) Why() string {
	return cmp.Or(targetBounds[n.Bound()], offerBounds[n.Bound()], "this version of sublet does not know that limit")
}

// Headline says what the node lends.
func (n Node) Headline() string { return n.Name + " lends " + Both(n.Target) }

// Steps returns the arithmetic from capacity to the room for new work. Each "=" is the sum of the lines since the last.
func (n Node) Steps() []Step {
	steps, left := []Step{{Name: "capacity", Amount: n.Capacity}}, n.Capacity
	less := func(s Step) {
		s.Sign, left = "-", left.Sub(s.Amount)
		steps = append(steps, s)
	}
	// reach takes what remains down, or up, to a known result. The amounts of ups must add up to its excess.
	reach := func(result, down Step, ups ...Step) {
		down.Amount = left.Beyond(result.Amount)
		less(down)
		for _, up := range ups {
			if up.Sign = "+"; !up.Amount.IsZero() {
				steps = append(steps, up)
			}
		}
		result.Sign, left = "=", result.Amount
		steps = append(steps, result)
	}
	own, idle := n.Bound() == n.OfferBound, n.OfferBound == link.BoundIdle.String()
	for _, use := range n.Uses {
		use.Binds = own && idle
		less(use)
	}
	less(Step{Name: "reserve", Amount: n.Reserve, Note: "kept free for the services' next move", Binds: own && idle})
	held := Step{Name: "held back", Note: "bound by: " + n.OfferBound, Binds: own && !idle}
	if idle {
		held.Note = "the offer moves in coarse steps"
	}
	excess := n.Offer.Beyond(left)
	reach(Step{Name: "offer", Amount: n.Offer, Note: "what the node offers to batch's requests"}, held,
		Step{Name: "overcommit", Amount: grant.Resources{CPU: excess.CPU}, Note: "requests may exceed the idle CPU, which their containers then share"},
		Step{Name: "passing peak", Amount: grant.Resources{Memory: excess.Memory}, Note: "the services use more this instant than the offer allows for"})
	cut := Step{Name: "fleet policy", Binds: !own}
	if n.byPolicy() {
		cut.Note = "bound by: " + n.TargetBound
	}
	reach(Step{Name: "grant", Amount: n.Target, Note: "its target: new work must fit this"},
		cut, Step{Name: "on its way", Amount: n.Target.Beyond(n.Offer), Note: "the offer has just fallen, and the grant will follow"})
	less(Step{Name: "allocated", Amount: n.Allocated, Note: "the requests of " + Plural(n.Containers, "container")})
	if over := n.Allocated.Beyond(n.Target); !over.IsZero() {
		steps = append(steps, Step{Sign: "+", Name: "above target", Amount: over, Note: "work that was there before the grant fell"})
	}
	return append(steps, Step{Sign: "=", Name: "room", Amount: n.Target.Beyond(n.Allocated), Note: "for new containers"})
}

// Now says what batch does this instant.
func (n Node) Now() string {
	now := fmt.Sprintf("This instant batch may use %s, and uses %s.", Both(n.Limit), Both(n.Batch))
	if n.Waiting > 0 {
		now += fmt.Sprintf(" Waiting for CPU: %d of %s. Each stays until the services need less, or its patience is over.", n.Waiting, Plural(n.Containers, "container"))
	}
	return now
}
