package wire

import (
	"context"
	"fmt"
	"io"
	"net"
	"time"
)

// Deferrable is offered beside [ALPN] by an agent that can read a [Deferral]. No broker chooses it.
const Deferrable = "sublet-defer/1"

// Protocols returns what an agent offers in its handshake. Its connection must come from [HeedDeferrals].
func Protocols() []string { return []string{ALPN, Deferrable} }

// Deferral is what a broker says in place of a handshake, or ahead of a late one. It is three bytes in the clear.
// Whoever could forge one could as well hold up or drop the connection.
type Deferral struct { //nolint:errname // It is a message, which a dial returns as its error.
	Cause    Cause
	ReturnIn time.Duration // At most 25 s.
}

// Cause is why a broker takes no link now.
type Cause byte

// The causes. Their numbers are sent.
const (
	Overloaded Cause = iota
	NoLedger
	Full
	Leaving
	// InLine alone keeps the connection. The handshake will follow, so the agent should dial no other broker before ReturnIn.
	InLine
)

var causes = [...]string{"is overloaded", "can't reach the ledger", "is full", "is shutting down"}

const (
	deferralMark = 'D' // No TLS record begins with it.
	deferralUnit = 100 * time.Millisecond
)

func (d Deferral) Error() string {
	cause := "takes no links"
	if int(d.Cause) < len(causes) {
		cause = causes[d.Cause]
	}
	return fmt.Sprintf("the broker %s; try it again in %v", cause, d.ReturnIn)
}

// Bytes returns d as it is sent.
func (d Deferral) Bytes() []byte {
	return []byte{deferralMark, byte(d.Cause), byte(min(d.ReturnIn/deferralUnit, 250))}
}

type inLineKey struct{}

// WhenInLine returns a context for a dial, which calls f with the ReturnIn of an [InLine]. F must not block.
func WhenInLine(ctx context.Context, f func(time.Duration)) context.Context {
	return context.WithValue(ctx, inLineKey{}, f)
}

// HeedDeferrals goes beneath an agent's TLS, whose handshake then fails with any [Deferral] but [InLine]. ctx is the dial's.
func HeedDeferrals(ctx context.Context, raw net.Conn) net.Conn {
	inLine, _ := ctx.Value(inLineKey{}).(func(time.Duration))
	return &heeding{Conn: raw, inLine: inLine}
}

type heeding struct {
	net.Conn
	inLine func(time.Duration) // May be nil.
	begun  bool                // The first bytes of TLS have come.
}

func (c *heeding) Read(p []byte) (int, error) {
	for !c.begun {
		var head [3]byte
		if _, err := io.ReadFull(c.Conn, head[:]); err != nil {
			return 0, err
		}
		switch d := (Deferral{Cause(head[1]), time.Duration(head[2]) * deferralUnit}); {
		case head[0] != deferralMark:
			c.begun, c.inLine = true, nil
			return copy(p, head[:]), nil // TLS has room for hundreds of bytes.
		case d.Cause != InLine:
			return 0, d
		case c.inLine != nil:
			c.inLine(d.ReturnIn)
		}
	}
	return c.Conn.Read(p)
}
