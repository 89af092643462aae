package raftlog

import (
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
// JSON [Standing]; the library's messages follow if the greeting asks for them.
const ALPN = "sublet-raft/1"

const (
	maxGreeting  = 64 << 10 // Bytes, either way.
	greetTimeout = time.Second
)

type greeting struct {
	From      string
	Cluster   grant.ClusterID
	Replicate bool
	Starting  bool   // It has yet to pass its gate.
	Address   string `json:",omitzero"` // Its own, as its settings have it.
}

// admits reports whether a member may exchange Raft's messages with the named one. Both ends check it.
func (s Standing) admits(name string, cluster grant.ClusterID) bool {
	return s.Phase != Starting && s.Phase != Stopped && s.Cluster == cluster && !slices.Contains(s.Removed, name)
}

func send(to io.Writer, message any) error {
	text, err := json.Marshal(message) // With no newline, which the reader would leave in the stream.
	if err == nil {
		_, err = to.Write(text)
	}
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
	if s.SetDeadline(time.Now().Add(greetTimeout)) != nil || receive(s, &hello) != nil {
		return
	}
	l.pacts.heardFrom(hello.From)
	own := l.Standing()
	if hello.Starting {
		l.gate.sawStart(hello.From, own)
		l.noteStart(Peer{hello.From, hello.Address}, own)
	}
	if send(s, own) != nil || !hello.Replicate || !own.admits(hello.From, hello.Cluster) || s.SetDeadline(time.Time{}) != nil {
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

// greet opens a connection to a peer, and returns the peer's standing.
func (l *Log) greet(ctx context.Context, p Peer, replicate bool) (s *stream, answer Standing, err error) {
	err = l.options.Moves.try(l.address(p), func(address string) error {
		s, answer, err = l.greetAt(ctx, Peer{p.Name, address}, replicate)
		return err
	})
	return s, answer, err
}

func (l *Log) greetAt(ctx context.Context, p Peer, replicate bool) (*stream, Standing, error) {
	ctx, cancel := context.WithTimeout(ctx, greetTimeout)
	defer cancel()
	conn, err := l.options.Credentials.DialRole(ctx, l.options.Dial, l.options.Role, p.Address, ALPN)
	if err != nil {
		return nil, Standing{}, err
	}
	s := l.newStream(conn)
	stop := context.AfterFunc(ctx, s.close)
	var answer Standing
	if err = send(s, greeting{l.options.Name, l.disk.standing().Cluster, replicate, l.engine.Load() == nil, l.address(Peer{Name: l.options.Name})}); err == nil {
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
		return nil, Standing{}, err
	}
	return s, answer, nil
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
func (l *Log) ask(peers []Peer, timeout time.Duration) (map[string]Standing, map[string]error) {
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
			s, answer, err := l.greet(ctx, p, false)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				errs[p.Name] = err
				return
			}
			s.close()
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
	conn, answer, err := s.greet(s.ctx, p, true)
	if err != nil {
		return nil, err
	}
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
