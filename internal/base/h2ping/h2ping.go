// Package h2ping lets an HTTP/2 server ping one client and wait for the answer, which net/http has no call for.
//
// Frames are read in order, so once the answer has come, the server knows of every call that the client gave up before the ping.
package h2ping

import (
	"bytes"
	"context"
	"encoding/binary"
	"net"
	"sync"

	"golang.org/x/net/http2"
)

const (
	headerLen = 9 // Of every frame: RFC 9113, section 4.1.
	pingLen   = 8
)

// Conn is the server's end of a connection that carries HTTP/2, above any TLS. Serve it as unencrypted HTTP/2.
type Conn struct {
	net.Conn
	in, out scanner
	// writing is held from the first byte of a frame to its last, so that a ping goes between two frames.
	writing chan struct{}
	closed  chan struct{}
	close   sync.Once

	mu      sync.Mutex
	last    uint64 // The payload of the last ping.
	waiting map[uint64]chan struct{}
}

// Wrap takes a connection from which nothing has been read yet.
func Wrap(conn net.Conn) *Conn {
	c := &Conn{
		Conn: conn, in: scanner{skip: len(http2.ClientPreface)}, out: scanner{unfinished: true},
		writing: make(chan struct{}, 1), closed: make(chan struct{}), waiting: map[uint64]chan struct{}{},
	}
	c.writing <- struct{}{} // The server's settings must come first.
	return c
}

func (c *Conn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.in.scan(p[:n], c.answered)
	return n, err
}

func (c *Conn) answered(payload uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if answer, ours := c.waiting[payload]; ours {
		close(answer)
		delete(c.waiting, payload)
	}
}

// Write is for one goroutine at a time, as the server's writes are.
func (c *Conn) Write(p []byte) (int, error) {
	if c.out.betweenFrames() {
		select {
		case c.writing <- struct{}{}:
		case <-c.closed:
			return 0, net.ErrClosed
		}
	}
	n, err := c.Conn.Write(p)
	if c.out.scan(p[:n], func(uint64) {}); c.out.betweenFrames() {
		<-c.writing
	}
	return n, err
}

// Close implements [net.Conn].
func (c *Conn) Close() error {
	c.close.Do(func() { close(c.closed) })
	return c.Conn.Close()
}

// Ping returns nil once the client has answered a ping that was sent after the call.
func (c *Conn) Ping(ctx context.Context) error {
	answer := make(chan struct{})
	c.mu.Lock()
	c.last++
	payload := c.last
	c.waiting[payload] = answer
	c.mu.Unlock()
	defer c.answered(payload) // So that it is forgotten.
	go c.send(ctx, payload)
	select {
	case <-answer:
		return nil
	case <-c.closed:
		return net.ErrClosed
	case <-ctx.Done():
		return ctx.Err()
	}
}

// send blocks for as long as the client reads nothing.
func (c *Conn) send(ctx context.Context, payload uint64) {
	select {
	case c.writing <- struct{}{}:
		defer func() { <-c.writing }()
	case <-ctx.Done():
		return
	}
	if http2.NewFramer(c.Conn, nil).WritePing(false, [pingLen]byte(binary.BigEndian.AppendUint64(nil, payload))) != nil {
		_ = c.Close() // A part of the frame may have gone.
	}
}

// scanner follows the frames of one direction.
type scanner struct {
	kept       []byte // What has come of a frame's header, and then of its payload if it answers a ping.
	skip       int    // Bytes that are left of any other payload.
	unfinished bool   // No ping may come yet: a block of headers is open, or the server's first frame is due.
}

func (s *scanner) betweenFrames() bool { return len(s.kept) == 0 && s.skip == 0 && !s.unfinished }

func (s *scanner) scan(p []byte, answered func(payload uint64)) {
	for len(p) > 0 {
		if n := min(s.skip, len(p)); n > 0 {
			s.skip, p = s.skip-n, p[n:]
			continue
		}
		s.kept, p = append(s.kept, p[0]), p[1:]
		switch len(s.kept) {
		case headerLen:
			s.beginFrame()
		case headerLen + pingLen:
			answered(binary.BigEndian.Uint64(s.kept[headerLen:]))
			s.kept = s.kept[:0]
		}
	}
}

func (s *scanner) beginFrame() {
	h, _ := http2.ReadFrameHeader(bytes.NewReader(s.kept)) // It fails only for want of bytes.
	if h.Type == http2.FramePing && h.Flags.Has(http2.FlagPingAck) && h.Length == pingLen {
		return
	}
	s.unfinished = (h.Type == http2.FrameHeaders || h.Type == http2.FrameContinuation) && !h.Flags.Has(http2.FlagHeadersEndHeaders)
	s.kept, s.skip = s.kept[:0], int(h.Length)
}
