package client

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// handshake allows for a few round trips that are each 3 s late.
	handshake = 15 * time.Second
	// A window holds what a stream sends during a slow round trip: 100,000 grants, or seconds of ends.
	streamWindow = 32 << 20
	verifyEvery  = time.Second
)

// HTTPClient returns an HTTP/2 client that suits the generated clients of Sublet's APIs. dial may be nil.
// It pings a quiet connection, so that one to a vanished peer is replaced and not reused for ever.
// It runs config.VerifyConnection again each second, and closes a connection whose peer has been revoked since.
func HTTPClient(config *tls.Config, dial DialFunc) *http.Client {
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return &http.Client{Transport: watchedTransport{&http.Transport{
		DialTLSContext: func(ctx context.Context, _, address string) (net.Conn, error) {
			return dialTLS(ctx, dial, config, address)
		},
		Protocols: protocols,
		HTTP2: &http.HTTP2Config{
			SendPingTimeout:               2 * time.Second,
			PingTimeout:                   8 * time.Second,
			MaxReadFrameSize:              256 << 10, // A server starts a goroutine for each frame of a large reply.
			MaxReceiveBufferPerStream:     streamWindow,
			MaxReceiveBufferPerConnection: 4 * streamWindow,
		},
	}}}
}

func dialTLS(ctx context.Context, dial DialFunc, config *tls.Config, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, handshake)
	defer cancel()
	raw, err := dial(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(address) // It has just been dialled.
	config = cmp.Or(config.Clone(), new(tls.Config))
	config.ServerName, config.NextProtos = cmp.Or(config.ServerName, host), []string{"h2"}
	watched := &closable{Conn: raw}
	conn := tls.Client(watched, config)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = raw.Close()
		return nil, err
	}
	if config.VerifyConnection != nil {
		state := conn.ConnectionState()
		watched.keepVerifying(func() error { return config.VerifyConnection(state) })
	}
	return conn, nil
}

type closable struct {
	net.Conn
	closed atomic.Bool
}

func (c *closable) Close() error {
	c.closed.Store(true)
	return c.Conn.Close()
}

// keepVerifying overlooks a certificate's dates, so that a jump of the wall clock closes nothing.
func (c *closable) keepVerifying(verify func() error) {
	time.AfterFunc(verifyEvery, func() {
		err := verify()
		switch invalid, isInvalid := errors.AsType[x509.CertificateInvalidError](err); {
		case c.closed.Load():
		case err == nil, isInvalid && invalid.Reason == x509.Expired:
			c.keepVerifying(verify)
		default:
			_ = c.Close()
		}
	})
}
