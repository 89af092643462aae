package upstream

import (
	"context"
	"crypto/rand"
	"sync"

	"sublet.example/sublet/client"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

// probeBytes fills a jumbo packet, and still fits TCP's first window, so that a probe takes one round trip.
const probeBytes = 9 << 10

// Contact is what a scheduler knows of the brokers with or without a session. It is safe for concurrent use.
type Contact struct {
	mu      sync.Mutex
	heardAt mono.Time
	brokers []string
}

// HeardAt returns when large packets last passed to a broker and back, or zero.
func (c *Contact) HeardAt() mono.Time {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.heardAt
}

// Brokers returns the addresses that a broker last listed. The slice must not be changed.
func (c *Contact) Brokers() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.brokers
}

// Keep probes the brokers until ctx ends. It has connections of its own, since a packet that is always dropped blocks one for good.
func (c *Contact) Keep(ctx context.Context, s Session, o client.Options) {
	o.TLS = o.TLS.Clone()
	o.TLS.DynamicRecordSizingDisabled = true // Or a new connection's first probe would go in small packets.
	c.keep(ctx, Present(s, &o, client.NewOperators))
}

func (c *Contact) keep(ctx context.Context, brokers Operators) {
	padding := make([]byte, probeBytes)
	_, _ = rand.Read(padding) // It never fails. Zeros could be compressed.
	for version := ""; ctx.Err() == nil; {
		reply, err := client.Call(ctx, brokers(), rpc.OperatorServiceClient.ListRevoked, &pb.ListRevokedRequest{KnownVersion: version, Padding: padding})
		if err == nil {
			version = reply.GetVersion()
			c.heard(reply.GetBrokers())
		}
		_ = mono.Sleep(ctx, AskEvery) // The loop checks.
	}
}

func (c *Contact) heard(brokers []string) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.heardAt = mono.Now(); len(brokers) > 0 {
		c.brokers = brokers
	}
}
