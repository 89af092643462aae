// Package netpoll serves many quiet connections without a goroutine or a wake-up for each.
//
// Go's own poller wakes a thread for every message, which costs several times what a small message does. This one
// looks at its sockets a few hundred times a second, and serves all that are ready in a row (journal/designs/cost.md).
package netpoll

import "net"

// Notifier is a connection that can say when it has input. A wrapper passes the call on with [Notify].
type Notifier interface {
	// Notify has f called once, when a Read is unlikely to wait. It reports false, and does nothing, if it can't.
	Notify(f func()) bool
}

// WhenReadable has f called once, on another goroutine. F is to read conn, and may block. It is called at once unless
// conn is a [Notifier] that can do better. Nothing else may read conn meanwhile.
func WhenReadable(conn net.Conn, f func()) {
	if !Notify(conn, f) {
		go f()
	}
}

// Notify is [Notifier.Notify] for any connection.
func Notify(conn net.Conn, f func()) bool {
	n, ok := conn.(Notifier)
	return ok && n.Notify(f)
}

// Prober is a connection that can tell, without a read, that its peer has closed it. A wrapper passes the call on with [HungUp].
type Prober interface{ HungUp() bool }

// HungUp is false for a connection that is no [Prober].
func HungUp(conn net.Conn) bool {
	p, ok := conn.(Prober)
	return ok && p.HungUp()
}
