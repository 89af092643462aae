package authority

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/client"
	pb "sublet.example/sublet/proto/sublet/v1"
	rpc "sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	// callTimeout bounds one call to a broker.
	callTimeout = 5 * time.Second
	maxSerials  = 4096 // In one such call.
)

// Publisher keeps the ledger's list of revoked serials level with an authority's. It is not safe for concurrent use.
type Publisher struct {
	Store   *Store
	Brokers []string

	listed  []string // The ledger's, as of version.
	marks   []mark
	version string
}

// Publish tries each broker until one has done it all; a revoked one's word doesn't count.
// It also mends a ledger that was restored from a backup.
func (p *Publisher) Publish(ctx context.Context) error {
	credentials, err := p.Store.asOperator()
	if err != nil {
		return err
	}
	web := client.HTTPClient(credentials.ClientTLS(), nil)
	defer web.CloseIdleConnections()
	if len(p.Brokers) == 0 {
		return errors.New("no broker is named")
	}
	var errs []error
	for _, address := range p.Brokers {
		err := p.publishTo(ctx, rpc.NewOperatorServiceClient(web, "https://"+address))
		if err == nil {
			return nil
		}
		errs = append(errs, fmt.Errorf("%s: %w", address, err))
	}
	return errors.Join(errs...)
}

func (p *Publisher) publishTo(ctx context.Context, broker rpc.OperatorServiceClient) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	asked := time.Now()
	reply, err := broker.ListRevoked(ctx, &pb.ListRevokedRequest{KnownVersion: p.version})
	if err != nil {
		return err
	}
	if reply.GetVersion() != p.version {
		listed, marks := splitMarks(reply.GetSerials())
		if p.version == "" || !slices.Equal(listed, p.listed) {
			if err := p.Store.adopt(listed); err != nil {
				return err
			}
		}
		p.listed, p.marks, p.version = listed, marks, reply.GetVersion()
	}
	if err := p.Store.vouch(p.listed, asked); err != nil {
		return err
	}
	ours, err := p.Store.level(p.marks)
	if err != nil {
		return err
	}
	d, err := p.Store.compare(p.listed)
	for err == nil && d.unchecked {
		if err = p.Store.adopt(p.listed); err == nil {
			d, err = p.Store.compare(p.listed)
		}
	}
	if err != nil {
		return err
	}
	for serials := range slices.Chunk(d.forget, maxSerials) {
		if _, err := broker.Revoke(ctx, &pb.RevokeRequest{Forget: serials}); err != nil {
			return err
		}
		if err := p.Store.forget(serials); err != nil {
			return err
		}
	}
	for serials := range slices.Chunk(d.add, maxSerials) {
		if _, err := broker.Revoke(ctx, &pb.RevokeRequest{Serials: serials}); err != nil {
			return err
		}
	}
	return p.publishMark(ctx, broker, ours)
}

// publishMark leaves the ledger with the one mark.
func (p *Publisher) publishMark(ctx context.Context, broker rpc.OperatorServiceClient, ours mark) error {
	if ours == 0 || slices.Equal(p.marks, []mark{ours}) {
		return nil
	}
	change := &pb.RevokeRequest{Serials: []string{ours.entry()}}
	for _, m := range p.marks {
		if m != ours {
			change.Forget = append(change.Forget, m.entry())
		}
	}
	_, err := broker.Revoke(ctx, change)
	return err
}
