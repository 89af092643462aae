// Package wire carries a link's messages over a connection, as length-prefixed Protobuf.
package wire

import (
	"bufio"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"

	"google.golang.org/protobuf/proto"

	"sublet.example/sublet/internal/base/entries"
	"sublet.example/sublet/internal/base/gctune"
	"sublet.example/sublet/internal/link"
	linkv1 "sublet.example/sublet/proto/sublet/link/v1"
)

// ALPN names the link protocol in the TLS handshake, so that one port serves links and the API.
const ALPN = "sublet-link/1"

const (
	// MaxFrame bounds one message.
	MaxFrame = 16 << 20
	// maxGreeting bounds what a broker reads before a Hello, since one certificate can hold many such connections.
	maxGreeting = 64 << 10
	// maxUnsent bounds what waits for a peer that does not read. Past it the connection is closed.
	maxUnsent = 2 * MaxFrame
	// readBuffer is small because a broker has one for each node, and TLS buffers beneath it.
	readBuffer = 256
)

var (
	errBacklog = errors.New("the peer has stopped reading")
	frameType  = new(linkv1.Frame).ProtoReflect().Descriptor()
)

// Conn is one end of a link. Send and Close never block, and any goroutine may call them. One goroutine calls Receive.
type Conn struct {
	conn   net.Conn
	reader *bufio.Reader
	limit  uint64 // On the next message.
	write  func() // The body of a writer's goroutine.

	mu      sync.Mutex
	unsent  *batch // Nil while nothing waits.
	writing bool   // A goroutine is draining unsent. An idle link has none.
	closing bool   // Close once unsent is drained.
	failure error
}

// NewConn takes over conn.
func NewConn(conn net.Conn) *Conn {
	c := &Conn{conn: conn, reader: bufio.NewReaderSize(conn, readBuffer), limit: MaxFrame}
	c.write = c.drain
	return c
}

// NewBrokerConn is NewConn for a process that has thousands. Its writers borrow a goroutine to encode.
func NewBrokerConn(conn net.Conn) *Conn {
	c := NewConn(conn)
	drain := c.write
	c.limit = maxGreeting
	c.write = func() { gctune.Borrow(drain) }
	return c
}

// Peek returns once the next message has begun, and leaves it for Receive.
func (c *Conn) Peek() error {
	_, err := c.reader.Peek(1)
	return err
}

// Whole reports whether all of the next message is at hand, after a Peek.
func (c *Conn) Whole() bool {
	data, _ := c.reader.Peek(c.reader.Buffered())
	size, n := binary.Uvarint(data)
	return n > 0 && size <= uint64(len(data)-n)
}

// Receive returns the next message, checked against the link's limits. After an error the link is finished.
func (c *Conn) Receive() (Message, error) {
	var frame linkv1.Frame
	if err := c.read(&frame); err != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.failure != nil {
			err = c.failure
		}
		return Message{}, fmt.Errorf("read link: %w", err)
	}
	if frame.GetHello() != nil {
		c.limit = MaxFrame
	}
	return decode(&frame)
}

func (c *Conn) read(frame *linkv1.Frame) error {
	size, err := binary.ReadUvarint(c.reader)
	if err != nil {
		return err
	}
	if size > c.limit {
		return fmt.Errorf("a message has %d bytes, and the limit is %d", size, c.limit)
	}
	var data []byte
	if size <= readBuffer {
		data, err = c.reader.Peek(int(size))
		_, _ = c.reader.Discard(len(data)) // The bytes stay in place until the next read.
	} else {
		data = link.NewBuffer(int(size))
		defer link.FreeBuffer(data) // Unmarshal copies what it keeps.
		_, err = io.ReadFull(c.reader, data)
	}
	if err == nil {
		err = entries.CheckProto(data, frameType)
	}
	if err != nil {
		return err
	}
	if err := frame.UnmarshalVT(data); err != nil || frame.GetReport() != nil || frame.GetOrder() != nil || frame.GetLogChunk() != nil {
		return err
	}
	return proto.Unmarshal(data, frame) // Only this checks that text is UTF-8. For the frequent kinds, decode does.
}

// Send queues m, to be encoded and written in the background: its callers hold locks that others wait for. It copies
// a Report or an Order, but keeps their slices, and any other message. If the write fails the connection closes, and
// Receive says why. The data of a LogChunk goes to [link.FreeBuffer].
func (c *Conn) Send(m Message) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.failure != nil || c.closing {
		return
	}
	if c.unsent == nil {
		c.unsent = batches.Get().(*batch)
	}
	if c.unsent.add(m); c.unsent.size > maxUnsent {
		c.failLocked(errBacklog)
	} else if !c.writing {
		c.writing = true
		go c.write()
	}
}

// Reply runs f, and then writes what was sent meanwhile from the caller's goroutine, which saves waking another.
// Unlike Send it blocks while the peer does not read, until Close.
func (c *Conn) Reply(f func()) {
	c.mu.Lock()
	mine := !c.writing
	c.writing = true
	c.mu.Unlock()
	if f(); mine {
		c.drain()
	}
}

func (c *Conn) drain() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.unsent != nil {
		next := c.unsent
		c.unsent = nil
		c.mu.Unlock()
		err := next.writeTo(c.conn)
		next.recycle()
		c.mu.Lock()
		if err != nil {
			c.failLocked(err)
		}
	}
	c.writing = false
	if c.closing {
		c.failLocked(net.ErrClosed)
	}
}

// Close drops the connection with whatever is unsent.
func (c *Conn) Close() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.failLocked(net.ErrClosed)
}

// CloseAfterSend closes the connection once what was sent so far is written.
func (c *Conn) CloseAfterSend() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.closing = true; !c.writing {
		c.failLocked(net.ErrClosed)
	}
}

func (c *Conn) failLocked(err error) {
	c.unsent = nil
	if c.failure != nil {
		return
	}
	c.failure = err
	raw := c.conn
	if secured, ok := raw.(*tls.Conn); ok {
		raw = secured.NetConn() // TLS would first wait to say goodbye. Frames need none: a cut one does not parse.
	}
	go raw.Close() // Closing waits for reads and writes under way.
}
