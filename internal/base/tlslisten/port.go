// Package tlslisten is a server's TLS port: a listener that yields connections whose handshake is done. It bounds its
// sockets, keeps strangers from filling that bound, and closes a connection whose certificate stops being good.
package tlslisten

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"time"

	"sublet.example/sublet/internal/base/netpoll"
	"sublet.example/sublet/internal/base/timeslice"
	"sublet.example/sublet/internal/pki"
)

// acceptPause is the wait after a failed accept, which most often means that the process is out of files.
const acceptPause = 50 * time.Millisecond

// acceptSlice is about as many connections as are accepted and sorted in a millisecond.
const acceptSlice = 8

// ErrCrowded means that a connection was closed for want of room or time.
var ErrCrowded = errors.New("too many handshakes are waiting")

// ErrDeferred means that a [Line] did not want a handshake, or that its client gave up waiting. None was computed.
var ErrDeferred = errors.New("the handshake was put off")

// Options say whom a Port lets in.
type Options struct {
	Credentials *pki.Credentials
	TLS         *tls.Config // From Credentials.ServerTLS, with NextProtos set.
	Limit       int         // The most sockets, with their handshakes done or not.

	// Line, if set, holds some clients apart from the others until their handshakes are wanted.
	Line *Line

	// Divert may take a connection that Accept would yield. It must not block. Optional.
	Divert func(*tls.Conn) (taken bool)
	// Observe hears how each connection began: err is nil if it was let in. Optional.
	Observe func(from net.Addr, err error)
}

// Port is a net.Listener of *tls.Conn. Closing it closes them all, as a crash would.
type Port struct {
	net.Listener
	options Options
	gate    *gate
	sockets *sockets
	secured chan net.Conn
	ctx     context.Context //nolint:containedctx // net.Listener's methods take none.
	cancel  context.CancelFunc
}

// Open takes over a plain listener.
func Open(listener net.Listener, o Options) *Port {
	if o.Observe == nil {
		o.Observe = func(net.Addr, error) {}
	}
	p := &Port{Listener: listener, options: o, gate: newGate(o.TLS, o.Line), sockets: newSockets(o.Limit), secured: make(chan net.Conn)}
	p.ctx, p.cancel = context.WithCancel(context.Background())
	go p.accept()
	return p
}

func (p *Port) accept() {
	defer p.cancel()
	for n := 1; p.ctx.Err() == nil; n++ {
		raw, err := p.Listener.Accept()
		switch {
		case errors.Is(err, net.ErrClosed):
			return
		case err != nil:
			p.options.Observe(p.Addr(), err)
			time.Sleep(acceptPause)
		default:
			if s := p.sockets.add(netpoll.Wrap(raw)); s != nil {
				go p.admit(s)
			} else {
				p.options.Observe(raw.RemoteAddr(), ErrCrowded)
			}
			if n%acceptSlice == 0 && p.gate.yields() { // It never rests: the one caller that matters may be behind thousands.
				timeslice.Yield()
			}
		}
	}
}

func (p *Port) admit(s *socket) {
	conn, err := p.gate.handshake(p.ctx, s)
	if err == nil {
		err = p.identify(s, conn)
	}
	p.options.Observe(s.RemoteAddr(), err)
	if err != nil {
		refuse(s, err)
		return
	}
	if p.options.Divert != nil && p.options.Divert(conn) {
		return
	}
	select {
	case p.secured <- conn:
	case <-p.ctx.Done():
		_ = s.Close()
	}
}

// refuse lets the client read the alert that says why. In TLS 1.3 it is already sending its request, and a socket
// that is closed with bytes unread is reset.
func refuse(s *socket, why error) {
	const linger, most = 250 * time.Millisecond, 64 << 10
	if !errors.Is(why, ErrCrowded) && !errors.Is(why, ErrDeferred) {
		defer time.AfterFunc(linger, func() { _ = s.Close() }).Stop()
		_, _ = io.CopyN(io.Discard, s, most)
	}
	_ = s.Close()
}

// identify leaves a client with no certificate, if the config allows one, among the strangers.
func (p *Port) identify(s *socket, conn *tls.Conn) error {
	chain := conn.ConnectionState().PeerCertificates
	if len(chain) == 0 {
		return nil
	}
	unwatch, err := p.options.Credentials.Watch(chain, func() { _ = s.Close() })
	if err == nil && !p.sockets.identify(s, unwatch) {
		unwatch()
		err = ErrCrowded
	}
	return err
}

// Accept implements [net.Listener].
func (p *Port) Accept() (net.Conn, error) {
	select {
	case conn := <-p.secured:
		return conn, nil
	case <-p.ctx.Done():
		return nil, net.ErrClosed
	}
}

// Close implements [net.Listener].
func (p *Port) Close() error {
	p.cancel()
	_ = p.Listener.Close() // It fails only if it is closed already.
	p.sockets.close()
	return nil
}
