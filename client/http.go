package client

import (
	"crypto/tls"
	"net"
	"net/http"
	"time"
)

const (
	// handshake allows for a few round trips that are each 3 s late.
	handshake = 15 * time.Second
	// A window holds what a stream sends during a slow round trip: 100,000 grants, or seconds of ends.
	streamWindow = 32 << 20
)

// HTTPClient returns an HTTP/2 client that suits the generated clients of Sublet's APIs. dial may be nil.
// It pings a quiet connection, so that one to a vanished peer is replaced and not reused for ever.
func HTTPClient(config *tls.Config, dial DialFunc) *http.Client {
	if dial == nil {
		dial = (&net.Dialer{Timeout: handshake}).DialContext
	}
	protocols := new(http.Protocols)
	protocols.SetHTTP2(true)
	return &http.Client{Transport: &http.Transport{
		DialContext:         dial,
		TLSClientConfig:     config.Clone(),
		TLSHandshakeTimeout: handshake,
		Protocols:           protocols,
		HTTP2: &http.HTTP2Config{
			SendPingTimeout:               2 * time.Second,
			PingTimeout:                   8 * time.Second,
			MaxReceiveBufferPerStream:     streamWindow,
			MaxReceiveBufferPerConnection: 4 * streamWindow,
		},
	}}
}
