package broker

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// monday is the time of day at which every story starts.
var monday = time.Date(2030, time.January, 7, 7, 0, 0, 0, time.UTC)

const storyStart = mono.Time(time.Hour)

func cores(n float64) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(n * 1000), Memory: grant.Bytes(n * float64(grant.GiB))}
}

// world is a real ledger and real brokers, with the log, the agents and the scheduler played by the test.
type world struct {
	t       testing.TB
	now     mono.Time
	ledger  *ledger.Ledger
	term    uint64
	stamped mono.Time
	hosts   []*host
	nodes   []*node

	session api.Session
	other   api.Session // Of a second pool, if it is set. It beats even while the first is dead.
	echo    api.Stamp   // The newest stamp that the scheduler has heard.
	dead    bool        // The scheduler sends nothing.
	deaf    bool        // The scheduler hears nothing.
}

// host is a broker and its way to the log.
type host struct {
	*Core
	outbox   []*ledger.Batch
	cut      bool // Its batches stay in the outbox.
	paused   bool
	warnings []warned // About other brokers.
}

type warned struct {
	at   mono.Time
	last bool
}

var anyLease = ledger.Limits{History: ledger.DefaultLimits.History, Unread: ledger.DefaultLimits.Unread, Lease: ledger.MaxLease}

func newWorld(t testing.TB, brokers int) *world {
	w := &world{t: t, now: storyStart, term: 1, ledger: ledger.New(7, anyLease)}
	return w.start(brokers)
}

// newBoundedWorld has one broker. Its ledger allows no more than the default lease, and so waits no longer after a restore.
func newBoundedWorld(t testing.TB) *world {
	w := &world{t: t, now: storyStart, term: 1, ledger: ledger.New(7, ledger.DefaultLimits)}
	return w.start(1)
}

func (w *world) start(brokers int) *world {
	for i := range brokers {
		h := &host{}
		self := api.Broker{Name: fmt.Sprint("b", i), Address: fmt.Sprint("b", i, ":7400")}
		warn := func(_ ledger.BrokerID, warning link.Warning) {
			h.warnings = append(h.warnings, warned{w.now, warning.Last})
		}
		h.Core = New(Config{Self: self, Warn: warn}, func(b *ledger.Batch) { h.outbox = append(h.outbox, b) })
		w.hosts = append(w.hosts, h)
	}
	w.run(StepEvery)
	w.session = w.open(policy.DefaultPool)
	w.run(time.Second)
	return w
}

func (w *world) wall() time.Time { return monday.Add(w.now.Sub(storyStart)) }

func (w *world) apply(b *ledger.Batch) *ledger.Result {
	e := ledger.Entry{Term: w.term, Seed: w.term, Wall: w.wall().Unix(), Elapsed: w.now.Sub(w.stamped), Batches: []ledger.Batch{*b}}
	w.stamped = w.now
	return &w.ledger.Apply(&e)[0]
}

// settle commits whatever the connected brokers propose, until they have nothing more.
func (w *world) settle() {
	for again := true; again; {
		again = false
		for _, h := range w.hosts {
			if h.paused {
				continue
			}
			if h.Flush(w.now); h.cut {
				continue
			}
			for _, b := range h.take() {
				h.Committed(w.now, b, w.apply(b))
				again = true
			}
		}
	}
}

func (h *host) take() []*ledger.Batch {
	out := h.outbox
	h.outbox = nil
	return out
}

// run lets time pass. Nodes beat and the scheduler sends heartbeats, unless the story has silenced them.
func (w *world) run(d time.Duration) {
	for end := w.now.Add(d); w.now < end; {
		w.now = w.now.Add(StepEvery)
		for _, h := range w.hosts {
			if !h.paused {
				h.Step(w.now, w.wall())
			}
		}
		if w.now%mono.Time(500*time.Millisecond) == 0 {
			w.heartbeat()
		}
		for _, n := range w.nodes {
			if !n.silent && !n.hungUp && n.epoch != 0 && !n.host.paused && w.now.Sub(n.beat) >= link.ReportEvery {
				n.send(link.Report{Beat: true})
			}
		}
		w.settle()
	}
}

func (w *world) heartbeat() {
	if !w.deaf {
		w.echo = w.ledger.Now()
	}
	for _, h := range w.hosts {
		if !w.dead && !h.paused {
			_ = h.Heartbeat(w.now, api.Heartbeat{Session: w.session, Echo: w.echo})
		}
		if w.other.Number != 0 && !h.paused {
			_ = h.Heartbeat(w.now, api.Heartbeat{Session: w.other, Echo: w.ledger.Now()})
		}
	}
}

func (w *world) open(pool string) (session api.Session) {
	w.t.Helper()
	err := ErrUnavailable
	w.hosts[0].Open(w.now, api.Open{Pool: pool}, func(s api.Session, e error) { session, err = s, e })
	if w.settle(); err != nil {
		w.t.Fatalf("open %s: %v", pool, err)
	}
	return session
}

func (w *world) setPolicy(source string) {
	w.t.Helper()
	p, err := NextPolicy(w.ledger.Policy(), source, w.wall())
	if err != nil {
		w.t.Fatal(err)
	}
	w.apply(&ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: p}})
	w.run(2 * StepEvery)
}

func (w *world) record(id container.ID) container.Record {
	r, _ := w.ledger.Get(id)
	return r
}

// node is one connection of an agent. It remembers what it is told, and says only what the story makes it say.
type node struct {
	least grant.Resources // Of the last order's target, and the offers since.

	w      *world
	host   *host
	link   *Link
	hello  link.Hello
	silent bool
	offer  grant.Resources
	falls  uint64
	beat   mono.Time

	epoch          grant.Epoch
	welcomedAt     int64
	pool, rejected string
	hungUp, adrift bool
	terms          link.Terms
	orders         []link.Order
	renewed, grew  mono.Time // When an Order last moved the lease's start, and raised the target.
	starts         []container.ID
	stops, settled []container.ID
}

func (n *node) Welcome(w link.Welcome) {
	n.epoch, n.pool, n.rejected, n.welcomedAt = w.Epoch, w.Pool, w.Rejected, w.UnixTime
}

func (n *node) Hangup() { n.hungUp = true }
func (n *node) Order(o *link.Order) {
	if o.Terms.Renews != n.terms.Renews {
		n.renewed = n.w.now
	}
	if !o.Terms.Target.Fits(n.least) {
		n.grew = n.w.now
	}
	n.orders = append(n.orders, *o)
	n.least, n.adrift = o.Terms.Target, o.Adrift
	n.terms, n.stops, n.settled = o.Terms, append(n.stops, o.Stops...), append(n.settled, o.Settled...)
	for _, s := range o.Starts {
		n.starts = append(n.starts, s.ID)
	}
}

func hello(name string) link.Hello {
	return link.Hello{Node: name, Machine: "machine of " + name, Incarnation: 1, Attempt: 1, Capacity: cores(32), Level: grant.CurrentLevel}
}

// dial says Hello and no more.
func (w *world) dial(broker int, h link.Hello) *node {
	n := &node{w: w, host: w.hosts[broker], hello: h, offer: cores(16), beat: w.now}
	n.link, w.nodes = n.host.Hello(w.now, n, h), append(w.nodes, n)
	w.settle()
	return n
}

// connect links a node that offers 16 cores and holds the given containers of one core each.
func (w *world) connect(broker int, h link.Hello, held ...container.ID) *node {
	n, whole := w.dial(broker, h), link.Report{Whole: true, Beat: true}
	for _, id := range held {
		whole.Held = append(whole.Held, link.Held{ID: id, Request: cores(1)})
	}
	n.report(whole)
	return n
}

// relink moves the same agent to a new link, without a word to the old one.
func (n *node) relink(broker int, held ...container.ID) *node {
	h := n.hello
	h.Attempt++
	n.silent = true
	return n.w.connect(broker, h, held...)
}

func (n *node) send(r link.Report) {
	if r.Beat {
		n.beat = n.w.now
	}
	r.Epoch, r.Sent, r.Offer, r.Falls = n.epoch, n.w.now, n.offer, n.falls
	r.Outlook = grant.Outlook{Minute: n.offer, TenMinutes: n.offer, Hour: n.offer}
	n.host.Report(n.w.now, n.link, &r)
}

func (n *node) report(r link.Report) {
	n.send(r)
	n.w.settle()
}

func (n *node) offers(offer grant.Resources) {
	if !n.offer.Fits(offer) {
		n.falls++
	}
	n.offer, n.least = offer, n.least.Min(offer)
	n.report(link.Report{})
}

func (n *node) answers(id container.ID, r container.Refusal) {
	n.report(link.Report{Answers: []link.Answer{{ID: id, Refusal: r}}})
}

func (n *node) exits(id container.ID) {
	n.report(link.Report{Ends: []link.Ended{{ID: id, End: container.End{Reason: container.Exited}}}})
}

func (n *node) grant() grant.Grant {
	g, _ := n.host.Grant(n.hello.Node)
	return g
}

// version is the one that a scheduler has from the node's link, which the node may not have been told yet.
func (n *node) version() grant.Version {
	if n.link.phase == serving {
		return n.link.terms.Version
	}
	return n.terms.Version
}

func (n *node) request(id container.ID) api.Request {
	spec := &container.Spec{Command: []string{"work"}, Request: cores(1)}
	return api.Request{ID: id, Node: n.hello.Node, Version: n.version(), Spec: spec}
}

// requestAnew is request with a cursor of the session's cluster, without which a restored ledger takes none.
func (n *node) requestAnew(id container.ID) api.Request {
	r := n.request(id)
	r.Cursor.Cluster = n.w.session.Cluster
	return r
}

// ask sends one request. The answer is zero until it comes.
func (w *world) ask(h *host, r api.Request) *api.Answer {
	answer := new(api.Answer)
	h.Allocate(w.now, w.session, []api.Request{r}, func(_ int, a api.Answer) {
		if answer.Outcome != 0 {
			w.t.Errorf("%s was answered twice", r.ID)
		}
		*answer = a
	})
	return answer
}

func (w *world) allocate(h *host, r api.Request) *api.Answer {
	answer := w.ask(h, r)
	w.settle()
	return answer
}

// runs takes a container of one core all the way to its acknowledgement.
func (n *node) runs(id container.ID) {
	n.w.t.Helper()
	answer := n.w.allocate(n.host, n.request(id))
	n.answers(id, 0)
	equal(n.w.t, "the answer for "+string(id), answer.Outcome, api.Acknowledged)
}

func (w *world) stop(h *host, id container.ID) (out Stopped) {
	h.Stop(w.now, w.session, grant.Cursor{}, []container.ID{id}, 0, func(_ int, s Stopped) { out = s })
	w.settle()
	return out
}

// commitUnseen applies a cut-off broker's batches, but tells it that they failed.
func (w *world) commitUnseen(h *host) {
	h.Flush(w.now)
	for _, b := range h.take() {
		w.apply(b)
		h.Failed(w.now, b)
	}
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func ids(t testing.TB, what string, got []container.ID, want ...container.ID) {
	t.Helper()
	if !slices.Equal(got, want) {
		t.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func refused(t testing.TB, a *api.Answer, want container.Refusal) {
	t.Helper()
	if a.Outcome != api.Refused || a.Refusal != want {
		t.Fatalf("%s: got outcome %d (%v), want a refusal for %v", a.ID, a.Outcome, a.Refusal, want)
	}
}

func within(t testing.TB, what string, got, most time.Duration) {
	t.Helper()
	if got > most {
		t.Fatalf("%s: %v, want at most %v", what, got, most)
	}
}
