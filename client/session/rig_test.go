package session

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

const cluster = 7

var (
	brokers = []api.Broker{{Address: "a"}, {Address: "b"}, {Address: "c"}}
	oneCore = &container.Spec{Request: cores(1)}
)

func cores(n int) grant.Resources {
	return grant.Resources{CPU: grant.MilliCPU(n) * grant.Core, Memory: grant.Bytes(n) * grant.GiB}
}

func cursor(seq uint64) grant.Cursor { return grant.Cursor{Cluster: cluster, Seq: seq} }

func grantOf(node string, epoch grant.Epoch, counter uint64, n int) grant.Grant {
	return grant.Grant{
		Node: node, Version: grant.Version{Cluster: cluster, Epoch: epoch, Counter: counter}, Target: cores(n), Amount: cores(n),
	}
}

type stream struct {
	address string
	from    grant.Cursor
}

type sent struct {
	address string
	api.Request
}

// rig is a Core with three scripted brokers. It is the Core's Net and Handler, and notes what it is told.
type rig struct {
	*Core
	t   *testing.T
	now mono.Time

	quiet map[string]bool // These brokers' streams say nothing.
	stuck map[string]bool // These speak, but their stamps stand still.
	from  grant.Cursor    // What Opened returns.
	place func()          // What Ready does, if anything.

	openTag    Tag
	openCalls  []api.Open
	feeds      map[Tag]string
	follows    map[Tag]stream
	stopTag    Tag
	stopCalls  [][]container.ID
	sent       []sent
	heartbeats []api.Heartbeat
	told       []string
	readies    int
	changes    int
}

type rigNet struct{ *rig }

func (r rigNet) Open(tag Tag, _ string, o api.Open) {
	r.openTag, r.openCalls = tag, append(r.openCalls, o)
}
func (r rigNet) Connect(tag Tag, address string, _ api.Session) { r.feeds[tag] = address }
func (r rigNet) Follow(tag Tag, address string, from grant.Cursor) {
	r.follows[tag] = stream{address, from}
}
func (r rigNet) Heartbeat(_ string, h api.Heartbeat) { r.heartbeats = append(r.heartbeats, h) }
func (r rigNet) Stop(tag Tag, _ string, _ api.Session, ids []container.ID, _ container.StopReason) {
	r.stopTag, r.stopCalls = tag, append(r.stopCalls, ids)
}

func (r rigNet) Allocate(conn Tag, requests []api.Request) {
	for _, request := range requests {
		r.sent = append(r.sent, sent{r.feeds[conn], request})
	}
}

func (r rigNet) Cancel(tag Tag) {
	delete(r.feeds, tag)
	delete(r.follows, tag)
}

type rigHandler struct{ *rig }

func (r rigHandler) Opened(mono.Time, *api.Opened) grant.Cursor { return r.from }
func (r rigHandler) Changed(mono.Time, *Node)                   { r.changes++ }
func (r rigHandler) Lost(mono.Time)                             { r.told = append(r.told, "lost") }
func (r rigHandler) Ready(mono.Time, *Core) {
	if r.readies++; r.place != nil {
		r.place()
	}
}
func (r rigHandler) Ended(_ mono.Time, record *container.Record) {
	r.told = append(r.told, fmt.Sprint(record.ID, " ", record.State))
}

func (r rigHandler) Answered(_ mono.Time, a *api.Answer) {
	word := map[api.Outcome]string{api.Acknowledged: "yes", api.Refused: "no", api.Conflict: "conflict"}[a.Outcome]
	r.told = append(r.told, fmt.Sprint(a.ID, " ", word))
}

func newRig(t *testing.T) *rig {
	r := &rig{
		t: t, now: mono.Time(time.Hour), quiet: map[string]bool{}, stuck: map[string]bool{},
		feeds: map[Tag]string{}, follows: map[Tag]stream{},
	}
	r.Core = New(Config{Pool: "p", Seeds: []string{"a"}}, rigNet{r}, rigHandler{r})
	r.Step(r.now)
	return r
}

// openRig has a session, and a node n of 8 cores on broker a.
func openRig(t *testing.T) *rig {
	r := newRig(t)
	r.accept(api.Opened{})
	r.feed("a", api.Feed{Grants: []grant.Grant{grantOf("n", 1, 1, 8)}})
	return r
}

func (r *rig) ledgerStamp() api.Stamp { return api.Stamp{Era: 1, At: time.Duration(r.now)} }

func (r *rig) accept(opened api.Opened) {
	opened.Session = api.Session{Cluster: cluster, Pool: "p", Number: uint64(len(r.openCalls))}
	opened.Stamp, opened.Brokers = r.ledgerStamp(), brokers
	r.Opened(r.now, r.openTag, &opened)
	r.pass(2 * Tick)
}

func (r *rig) tagOf(address string) Tag {
	for tag, a := range r.feeds {
		if a == address {
			return tag
		}
	}
	return 0
}

func (r *rig) feed(address string, feed api.Feed) {
	if feed.Stamp == (api.Stamp{}) {
		feed.Stamp = r.ledgerStamp()
	}
	r.Feed(r.now, r.tagOf(address), &feed)
}

// pass lets time go by, while the brokers' streams beat.
func (r *rig) pass(d time.Duration) {
	for until := r.now.Add(d); r.now < until; {
		r.now = r.now.Add(Tick)
		r.Step(r.now)
		for _, b := range brokers {
			switch {
			case r.stuck[b.Address]:
				r.feed(b.Address, api.Feed{Stamp: api.Stamp{Era: 1, At: time.Hour}})
			case !r.quiet[b.Address]:
				r.feed(b.Address, api.Feed{})
			}
		}
		for tag, s := range r.follows {
			if !r.quiet[s.address] {
				r.Ends(r.now, tag, &api.Ends{})
			}
		}
	}
}

func (r *rig) allocate(id container.ID) {
	r.t.Helper()
	if err := r.Allocate(r.now, id, r.Node("n"), oneCore); err != nil {
		r.t.Fatal(err)
	}
	r.Step(r.now)
}

func (r *rig) answer(id container.ID, outcome api.Outcome, refusal container.Refusal) {
	r.Answers(r.now, r.tagOf(r.last().address), []api.Answer{{ID: id, Outcome: outcome, Refusal: refusal}})
}

func (r *rig) last() sent { return r.sent[len(r.sent)-1] }

func (r *rig) endsStream() (Tag, stream) {
	r.t.Helper()
	if len(r.follows) != 1 {
		r.t.Fatalf("%d streams of ends", len(r.follows))
	}
	for tag, s := range r.follows {
		return tag, s
	}
	panic("unreachable")
}

func (r *rig) ended(seq uint64, ids ...container.ID) {
	r.t.Helper()
	ends := api.Ends{Cursor: cursor(seq)}
	for _, id := range ids {
		ends.Records = append(ends.Records, container.Record{ID: id, Node: "n", State: container.Ended})
	}
	tag, _ := r.endsStream()
	r.Ends(r.now, tag, &ends)
}

func (r *rig) wantTold(want ...string) {
	r.t.Helper()
	if !slices.Equal(r.told, want) {
		r.t.Fatalf("the handler was told %q, want %q", r.told, want)
	}
}

func (r *rig) wantFree(n int) {
	r.t.Helper()
	if got := r.Node("n").Free(); got != cores(n) {
		r.t.Fatalf("free: %v, want %d cores", got, n)
	}
}

func (r *rig) wantAmount(n int) {
	r.t.Helper()
	if got := r.Node("n").Grant.Amount; got != cores(n) {
		r.t.Fatalf("amount: %v, want %d cores", got, n)
	}
}
