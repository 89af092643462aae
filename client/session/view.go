package session

import (
	"slices"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// rest is how long a node that refused its current version is left alone, unless news of it comes first.
// Without it, a node whose refusal the view can't explain would be asked again as fast as it answers.
const rest = time.Second

// Node is the scheduler's view of one node. Only the Core changes it.
type Node struct {
	// Grant is the newest from any broker, with three differences. Target is zero while the grant is closed. Amount
	// falls only once the ends that explain the fall are read. Allocated is this session's own count, which includes
	// the requests that have no answer yet.
	Grant grant.Grant
	// Index counts the nodes in order of first sight, so that a scheduler can keep its own data in a slice.
	Index int

	conn      *conn           // Whose feed gave the grant. Nil while it is closed.
	goneEpoch grant.Epoch     // The links up to this one have ended.
	lowerTo   grant.Resources // The broker's amount, which Grant.Amount takes once Grant.Cursor is read.
	lowering  bool            // It is in view.lowering.
	restUntil mono.Time       // Zero unless it is resting.
}

// Free returns the room for new requests.
func (n *Node) Free() grant.Resources {
	if n.restUntil != 0 {
		return grant.Resources{}
	}
	return n.Grant.Target.Beyond(n.Grant.Allocated.Add(n.Grant.Guests))
}

type view struct {
	nodes    []*Node
	byName   map[string]*Node
	lowering []*Node // Their amounts wait for ends.
	resting  []*Node
	total    grant.Total // The pool's.
	calendar *api.Calendar
	shown    bool // The Handler is told of changes.
}

// Nodes returns every node seen so far, by Index. The caller must not change the slice.
func (c *Core) Nodes() []*Node { return c.nodes }

// Windows returns the pool's, as in [api.Calendar]. They come with a broker's first grants, or before. The caller must not change the slice.
func (c *Core) Windows() []grant.Window {
	if c.calendar == nil {
		return nil
	}
	return c.calendar.Windows
}

// Node returns the node of that name, or nil.
func (c *Core) Node(name string) *Node { return c.byName[name] }

func (c *Core) nodeNamed(name string) *Node {
	n := c.byName[name]
	if n == nil {
		n = &Node{Grant: grant.Grant{Node: name}, Index: len(c.nodes)}
		c.nodes = append(c.nodes, n)
		c.byName[name] = n
	}
	return n
}

// merge takes a grant from a connection, unless the view has a newer one.
func (c *Core) merge(now mono.Time, l *conn, g *grant.Grant) {
	if g.Version.Cluster != c.session.Cluster {
		return
	}
	n := c.nodeNamed(g.Node)
	held := &n.Grant
	if held.Version.After(g.Version) || g.Version.Epoch <= n.goneEpoch {
		return
	}
	if held.Version != g.Version {
		n.restUntil = 0
	}
	amount, allocated := held.Amount, held.Allocated
	*held = *g
	held.Allocated = allocated
	n.conn, n.lowerTo = l, g.Amount
	if g.Cursor.Seq > c.read.Seq && !amount.Fits(g.Amount) {
		held.Amount = amount.Max(g.Amount)
		if !n.lowering {
			n.lowering = true
			c.lowering = append(c.lowering, n)
		}
	}
	c.publish(now, n)
}

// lowerAmounts lets the amounts fall whose ends have now been read.
func (c *Core) lowerAmounts(now mono.Time) {
	c.lowering = slices.DeleteFunc(c.lowering, func(n *Node) bool {
		if n.Grant.Cursor.Seq > c.read.Seq {
			return false
		}
		n.lowering = false
		if n.Grant.Amount != n.lowerTo {
			n.Grant.Amount = n.lowerTo
			c.publish(now, n)
		}
		return true
	})
}

func (c *Core) gone(now mono.Time, gone api.Gone) {
	n := c.nodeNamed(gone.Node)
	n.goneEpoch = max(n.goneEpoch, gone.Epoch)
	if n.conn != nil && n.Grant.Version.Epoch <= gone.Epoch {
		c.close(now, n)
	}
}

// close stops new work on a node. Its amount stands, because its containers may well be running.
func (c *Core) close(now mono.Time, n *Node) {
	n.conn, n.Grant.Target = nil, grant.Resources{}
	c.publish(now, n)
}

// forgetGrants empties the view. Each node keeps its name and its Index.
func (c *Core) forgetGrants(now mono.Time) {
	for _, n := range c.nodes {
		if n.conn != nil {
			c.close(now, n)
		}
		*n = Node{Grant: grant.Grant{Node: n.Grant.Node}, Index: n.Index}
	}
	c.lowering, c.resting, c.shown = nil, nil, false
}

func (c *Core) publish(now mono.Time, n *Node) {
	if c.shown {
		c.observer.Held(now, &n.Grant)
		c.handler.Changed(now, n)
	}
}

// show ends the silence of a new session. Before it has caught up, an amount may be below containers that ended
// between two sessions, which the scheduler still takes to be running, and the Core knows nothing of.
func (c *Core) show(now mono.Time) {
	if c.shown || !c.CaughtUp() {
		return
	}
	c.shown = true
	for _, n := range c.nodes {
		if n.Grant.Version != (grant.Version{}) {
			c.publish(now, n)
		}
	}
}

func (c *Core) letRest(now mono.Time, n *Node) {
	if n.restUntil == 0 {
		c.resting = append(c.resting, n)
	}
	n.restUntil = now.Add(rest)
}

// Wake ends the second for which a node has no room after a refusal. It is for a scheduler that knows the cause, and will not
// ask that node for the same again. One that does would ask as fast as the node answers.
func (c *Core) Wake(now mono.Time, n *Node) {
	if n.restUntil != 0 {
		n.restUntil = 0
		c.handler.Changed(now, n)
	}
}

func (c *Core) tendNodes(now mono.Time) {
	var woken []*Node
	c.resting = slices.DeleteFunc(c.resting, func(n *Node) bool {
		if n.restUntil != 0 && now >= n.restUntil {
			n.restUntil = 0
			woken = append(woken, n)
		}
		return n.restUntil == 0
	})
	for _, n := range woken {
		c.handler.Changed(now, n)
	}
}
