package tlslisten

import (
	"crypto/tls"
	"time"
)

// AcceptedAt returns when a Port accepted a connection. The client can have sent no request before then, as it needs the server's
// part of the handshake first.
func AcceptedAt(conn *tls.Conn) time.Time { return InputOf(conn).Conn.(*socket).began }
