package raftlog

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/raft"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/pki"
)

// ALPN names the members' own protocol in a TLS handshake. A connection starts with a JSON greeting, answered by a
// JSON [Standing]; the library's messages follow if the greeting asks for them, and otherwise more greetings may.
const ALPN = "sublet-raft/1"

const (
	maxGreeting  = 64 << 10 // Bytes, either way.
	greetTimeout = time.Second
	idleTimeout  = time.Minute // Between the greetings of one connection.
	jumboFrame   = 9216        // Bytes. A message of this size fills a packet on any Ethernet.
)

type greeting struct {
	From      string
	Cluster   grant.ClusterID
	Replicate bool
	Starting  bool   // It has yet to pass its gate.
	Seated    bool   `json:",omitzero"` // Its own log gives it a seat.
	Address   string `json:",omitzero"` // Its own, as its settings have it.
	Skips     string `json:",omitzero"` // It means to pass its gate without this member: see fence.go.
	Large     bool   `json:",omitzero"` // It is padded to fill a packet, and so is its answer.
}

// reply is the answer to a greeting, with the connection that it came on.
type reply struct {
	Standing
	conn      *stream
	roundTrip time.Duration
}

// admits reports whether a member may exchange Raft's messages with the named one. Both ends check it.
func (s Standing) admits(name string, cluster grant.ClusterID) bool {
	return s.Started() && s.Cluster == cluster && !slices.Contains(s.Removed, name)
}

func send(to io.Writer, message any, large bool) error {
	text, err := json.Marshal(message) // With no newline, which the reader would leave in the stream.
	if err != nil {
		return err
	}
	if large {
		text = append(bytes.Repeat([]byte{' '}, jumboFrame), text...)
	}
	_, err = to.Write(text)
	return err
}

func receive(from io.Reader, message any) error {
	return json.NewDecoder(io.LimitReader(from, maxGreeting)).Decode(message)
}

// stream is a connection that ends with its member, without a goodbye that a stalled peer could block.
type stream struct {
	*tls.Conn
	done  <-chan struct{}
	close context.CancelFunc
}

func (l *Log) newStream(conn *tls.Conn) *stream {
	ctx, cancel := context.WithCancel(l.ctx)
	context.AfterFunc(ctx, func() { _ = conn.NetConn().Close() })
	return &stream{conn, ctx.Done(), cancel}
}

// Write refuses as soon as the member has stopped; the socket closes a moment later.
func (s *stream) Write(p []byte) (int, error) {
	if s.closed() {
		return 0, net.ErrClosed
	}
	return s.Conn.Write(p)
}

func (s *stream) closed() bool {
	select {
	case <-s.done:
		return true
	default:
		return false
	}
}

func (s *stream) Close() error {
	s.close()
	return nil
}

// Serve answers a connection on which [ALPN] was agreed, until it ends.
func (l *Log) Serve(conn *tls.Conn) {
	s := l.newStream(conn)
	defer s.close()
	state := conn.ConnectionState()
	if peer, err := pki.Peer(&state); err != nil || peer.Role != l.options.Role {
		return
	}
	var hello greeting
	var own Standing
	for wait := greetTimeout; !hello.Replicate; wait = idleTimeout {
		hello = greeting{}
		if s.SetDeadline(time.Now().Add(wait)) != nil || receive(s, &hello) != nil {
			return
		}
		own = l.answer(hello)
		if send(s, own, hello.Large) != nil {
			return
		}
	}
	if !own.admits(hello.From, hello.Cluster) || s.SetDeadline(time.Time{}) != nil {
		return
	}
	if !l.pacts.admit(s, hello.From) {
		return
	}
	select {
	case l.accepted <- s:
		<-s.done
	case <-s.done:
	}
}

func (l *Log) answer(hello greeting) Standing {
	l.pacts.heardFrom(hello.From)
	if validName.MatchString(hello.Skips) {
		l.pacts.fence(hello.Skips, termUnknown)
	}
	l.noteCaller(hello)
	own := l.Standing()
	if hello.Starting {
		own.History = l.history()
		l.gate.sawStart(hello.From, own)
		l.noteStart(Peer{hello.From, hello.Address}, own)
	}
	return own
}

// greet opens a connection to a peer, and returns the peer's standing.
func (l *Log) greet(ctx context.Context, p Peer, hello greeting) (r reply, err error) {
	err = l.options.Moves.try(l.address(p), func(address string) error {
		conn, err := l.options.Credentials.DialRole(ctx, l.options.Dial, l.options.Role, address, ALPN)
		if err == nil {
			r, err = l.exchange(ctx, l.newStream(conn), Peer{p.Name, address}, hello)
		}
		return err
	})
	return r, err
}

// exchange signs a greeting, sends it and reads the answer. It closes the connection if that fails.
func (l *Log) exchange(ctx context.Context, s *stream, p Peer, hello greeting) (reply, error) {
	hello.From, hello.Address = l.options.Name, l.address(Peer{Name: l.options.Name})
	own := l.Standing()
	hello.Cluster, hello.Starting = own.Cluster, l.engine.Load() == nil
	_, hello.Seated = own.Seat(own.Name)
	stop, began := context.AfterFunc(ctx, s.close), time.Now()
	var answer Standing
	err := send(s, hello, hello.Large)
	if err == nil {
		err = receive(s, &answer)
	}
	if !stop() {
		err = ctx.Err()
	}
	if err == nil && answer.Name != p.Name {
		err = fmt.Errorf("%v answers as %q", p, answer.Name)
	}
	if err != nil {
		s.close()
		return reply{}, err
	}
	return reply{answer, s, time.Since(began)}, nil
}

// question asks one peer for its standing, on an idle connection if that still works, and records how it went.
func (l *Log) question(ctx context.Context, p Peer, kind probe, hello greeting) (Standing, error) {
	askedAt, r, err := time.Now(), reply{}, net.ErrClosed
	if idle := l.links.take(p.Name, kind); idle != nil {
		r, err = l.exchange(ctx, idle, p, hello)
	}
	if err != nil {
		r, err = l.greet(ctx, p, hello)
	}
	if err != nil {
		err = cmp.Or(ctx.Err(), err)
		l.links.failed(p.Name, kind, askedAt, err)
		return Standing{}, err
	}
	l.links.answered(kind, askedAt, r)
	return r.Standing, nil
}

// address lets the settings override the log, so that a member can move without a quorum.
func (l *Log) address(p Peer) string {
	for _, set := range l.options.Members {
		if set.Name == p.Name {
			return set.Address
		}
	}
	return p.Address
}

// ask asks peers for their standings, all at once.
func (l *Log) ask(peers []Peer) (map[string]Standing, map[string]error) {
	return l.askWith(plain, greeting{}, peers, greetTimeout)
}

func (l *Log) askWith(kind probe, hello greeting, peers []Peer, timeout time.Duration) (map[string]Standing, map[string]error) {
	ctx, cancel := context.WithTimeout(l.ctx, timeout)
	defer cancel()
	answers, errs := map[string]Standing{}, map[string]error{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for _, p := range peers {
		if p.Name == l.options.Name {
			continue
		}
		asking.Go(func() {
			answer, err := l.question(ctx, p, kind, hello)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				errs[p.Name] = err
				return
			}
			answers[p.Name] = answer
		})
	}
	asking.Wait()
	return answers, errs
}

// streams is the library's view of the connections. The addresses that it dials are NAME=HOST:PORT.
type streams struct {
	*Log
	incoming <-chan net.Conn // Nil for a transport that only dials.
}

func (s streams) Dial(target raft.ServerAddress, _ time.Duration) (net.Conn, error) {
	var p Peer
	if err := p.UnmarshalText([]byte(target)); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.ctx, greetTimeout)
	defer cancel()
	answer, err := s.greet(ctx, p, greeting{Replicate: true})
	if err != nil {
		return nil, err
	}
	conn := answer.conn
	if !answer.admits(s.options.Name, s.disk.standing().Cluster) {
		conn.close()
		return nil, fmt.Errorf("%v is %s, in cluster %016x", p, answer.Phase, uint64(answer.Cluster))
	}
	if !s.pacts.admit(conn, p.Name) {
		conn.close()
		return nil, fmt.Errorf("a pact shuts %v out", p)
	}
	return conn, nil
}

func (s streams) Accept() (net.Conn, error) {
	select {
	case conn := <-s.incoming:
		return conn, nil
	case <-s.ctx.Done():
		return nil, net.ErrClosed
	}
}

func (streams) Close() error   { return nil }
func (streams) Addr() net.Addr { return &net.TCPAddr{} }
