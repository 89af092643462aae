// Package session is the logic of a batch scheduler's hold on a pool: heartbeats, one view of every broker's grants,
// routing, retries of unknown outcomes, and the stream of ends. It has no clock, I/O or goroutine, so the same code
// runs under package client and under a simulator.
//
// A Core has two sides. Its driver calls Step, Opening, Opened, Feed, Answers, Ends, Stopped, Failed and Fenced. Its
// scheduler calls Allocate, Stop, Confirm, Resign, Wake and the methods that only read. It is not safe for concurrent use.
package session

import (
	"cmp"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/mono"
)

const (
	// Tick is the resolution of the Core's timers. Step should come about this often when nothing else happens.
	Tick = 50 * time.Millisecond
	// MaxBatch bounds the requests of one Allocate and the ids of one Stop.
	MaxBatch = 512

	// heartbeatEvery keeps growth going, which needs a new heartbeat in every second, through two losses in a row.
	heartbeatEvery = 300 * time.Millisecond
	// silence is how long a stream may say nothing. Streams beat each second, so this rides out a sudden delay of 3 s.
	silence = 5 * time.Second
	// patience is how long a call, or a stream's first message, may take: a handshake and a reply, each 3 s late.
	patience = 15 * time.Second
	// firstOpen is shorter, since nothing is placed while a broker that is frozen, or whose reply is lost, is waited for.
	firstOpen = silence
	// Retries start after firstRetry and double up to lastRetry. A pool has one scheduler, so no jitter is needed.
	firstRetry = 100 * time.Millisecond
	lastRetry  = 800 * time.Millisecond
)

// Config sets up a Core.
type Config struct {
	Pool     string
	Seeds    []string        // Addresses of brokers, at least one. The rest are learned.
	Learned  func() []string // Optional: more addresses, which were learned outside this Core.
	Standby  bool            // Wait until the pool's scheduler is dead, in place of fencing it.
	Observer Observer        // Optional.
	// MaxRound, if set, bounds the requests that Window allows in one Step, and so how long that keeps answers and ends
	// waiting. The driver must then step again at once while the Core is Pressed.
	MaxRound int
	// Check, if set, vets each request.
	Check func(container.ID, *container.Spec) error
}

// Core holds one session at a time, and opens the next when that is lost.
type Core struct {
	config   Config
	net      Net
	handler  Handler
	observer Observer

	lastTag  Tag
	nextTick mono.Time
	placing  bool // The Handler's Ready is running.

	session      api.Session // Zero between sessions.
	openedAt     int64       // As in [api.Opened].
	opening      call
	openTimedOut bool // The last attempt did, so this one gets longer.
	opens        int  // Attempts so far, to take the seeds in turn.

	stamp    api.Stamp // The newest that any broker has sent.
	stampAt  mono.Time // When it came.
	nextBeat mono.Time

	conns    []*conn
	former   []string  // The brokers of the last session.
	listedAt api.Stamp // Of the newest list of brokers.

	// Buffers for prefetch.go.
	coming    [groupLen]*Node
	asRecords [groupLen]container.Record

	view
	requests
	ends
}

// New returns a Core that opens a session at its first Step.
func New(config Config, net Net, handler Handler) *Core {
	c := &Core{config: config, net: net, handler: handler, observer: config.Observer}
	if c.observer == nil {
		c.observer = Unobserved{}
	}
	if config.Check == nil {
		c.config.Check = func(container.ID, *container.Spec) error { return nil }
	}
	c.byName = map[string]*Node{}
	c.held = map[container.ID]*entry{}
	return c
}

// Session returns the open session, and whether there is one.
func (c *Core) Session() (api.Session, bool) { return c.session, c.session != api.Session{} }

// Step lets the scheduler place work, and sends what is due. Call it after each batch of events, and every Tick.
func (c *Core) Step(now mono.Time) {
	if _, ok := c.Session(); !ok {
		c.open(now)
		return
	}
	if now >= c.nextTick {
		c.nextTick = now.Add(Tick / 2) // Half, so that a driver's ticks that come slightly early still count.
		c.tendConns(now)
		c.tendEnds(now)
		c.tendRequests(now)
		c.tendNodes(now)
	}
	if c.show(now); c.shown {
		c.placing = true
		c.handler.Ready(now, c)
		c.placing = false
	}
	c.observer.Flush()
	c.sendRequests(now)
	c.sendStops(now)
	c.beat(now)
}

func (c *Core) open(now mono.Time) {
	if c.opening.overdue(now) {
		c.abandon(now, &c.opening)
		c.openTimedOut = true
	}
	if c.opening.due(now) {
		seeds := c.seeds()
		seed := seeds[c.opens%len(seeds)]
		c.opens++
		c.net.Open(c.begin(now, &c.opening), seed, api.Open{Pool: c.config.Pool, Standby: c.config.Standby})
		if !c.openTimedOut {
			c.opening.deadline = now.Add(firstOpen)
		}
	}
}

// Opening takes the news that a part of the reply to an Open has come. That of a large pool takes many seconds.
func (c *Core) Opening(now mono.Time, tag Tag) {
	if c.opening.is(tag) {
		c.opening.deadline = max(c.opening.deadline, now.Add(silence))
	}
}

// Opened takes the reply to an Open.
func (c *Core) Opened(now mono.Time, tag Tag, opened *api.Opened) {
	if !c.opening.is(tag) {
		return
	}
	c.observer.Opened(now, opened)
	c.opening, c.openTimedOut = call{}, false
	c.session, c.openedAt, c.stamp, c.listedAt = opened.Session, opened.OpenedAt, opened.Stamp, api.Stamp{}
	c.nextTick, c.nextBeat, c.stampAt = now, now, now
	c.list(now, opened.Stamp, opened.Brokers)
	c.adopt(opened.Unfinished)
	c.resume(opened, c.handler.Opened(now, opened))
}

// Fenced takes a broker's word that a session is over.
func (c *Core) Fenced(now mono.Time, session api.Session) {
	if _, ok := c.Session(); !ok || session != c.session {
		return
	}
	// A standby's Open can't fence the scheduler that took over, so two schedulers never fight for a pool. If what
	// fenced the session was this Core's own late Open, nobody keeps that alive, and the standby's turn comes.
	c.config.Standby = true
	c.session = api.Session{}
	for _, l := range c.conns {
		c.abandon(now, &l.call)
		if l.detour != nil {
			c.abandon(now, &l.detour.call)
		}
	}
	c.abandon(now, &c.following)
	c.abandon(now, &c.stopping)
	c.former, c.conns = c.Brokers(), nil
	c.requests, c.ends = requests{held: map[container.ID]*entry{}}, ends{read: c.read}
	c.forgetGrants(now)
	c.handler.Lost(now)
}

// Resign ends a session as if it were fenced, and opens no other for a pause. Its heartbeats stop, so a standby can have
// the pool after about 5 s. If none has come by the end of the pause, this Core takes it back. No handler may call it.
func (c *Core) Resign(now mono.Time, session api.Session, pause time.Duration) {
	if open, ok := c.Session(); ok && open == session {
		c.Fenced(now, session)
		c.opening.deadline = now.Add(pause)
	}
}

// Failed takes the news that a call or a stream broke, or was turned down.
func (c *Core) Failed(now mono.Time, tag Tag) {
	switch {
	case c.opening.is(tag):
		c.abandon(now, &c.opening)
		c.openTimedOut = false
	case c.following.is(tag):
		c.leaveEnds(now)
	case c.stopping.is(tag):
		c.abandon(now, &c.stopping)
	default:
		if l := c.connOf(tag); l != nil {
			c.hangUp(now, l)
		}
	}
}

// beat echoes the newest stamp to a few brokers, so that the loss of one or two costs no heartbeat.
func (c *Core) beat(now mono.Time) {
	const copies = 3
	if now < c.nextBeat {
		return
	}
	c.nextBeat = now.Add(heartbeatEvery)
	heartbeat := api.Heartbeat{Session: c.session, Echo: c.stamp, Confirm: cmp.Or(c.forgotten, c.confirmed), Mark: c.mark, OpenedAt: c.openedAt}
	sent := 0
	for _, sound := range [...]bool{true, false} {
		for _, l := range c.conns {
			if sent < copies && c.sound(l) == sound {
				c.net.Heartbeat(l.address, heartbeat)
				sent++
			}
		}
	}
}

// call is a call or a stream that is made again, after a pause, whenever it fails.
type call struct {
	tag      Tag       // Zero while none is under way.
	deadline mono.Time // While one is under way, when to give it up. Otherwise when to make the next.
	failures int       // In a row.
}

func (k *call) is(tag Tag) bool            { return k.tag != 0 && k.tag == tag }
func (k *call) due(now mono.Time) bool     { return k.tag == 0 && now >= k.deadline }
func (k *call) overdue(now mono.Time) bool { return k.tag != 0 && now >= k.deadline }
func (k *call) heard(now mono.Time)        { k.deadline, k.failures = now.Add(silence), 0 }

func (c *Core) begin(now mono.Time, k *call) Tag {
	c.lastTag++
	k.tag, k.deadline = c.lastTag, now.Add(patience)
	return k.tag
}

func (c *Core) abandon(now mono.Time, k *call) {
	if k.tag != 0 {
		c.net.Cancel(k.tag)
	}
	*k = call{deadline: now.Add(backoff(k.failures)), failures: k.failures + 1}
}

func backoff(failures int) time.Duration { return min(firstRetry<<min(failures, 8), lastRetry) }
