package authority

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
	"sublet.example/sublet/proto/sublet/authority/v1/authorityv1connect"
	pb "sublet.example/sublet/proto/sublet/v1"
	"sublet.example/sublet/proto/sublet/v1/subletv1connect"
)

const (
	// callTimeout bounds one call to a broker.
	callTimeout = 5 * time.Second
	maxSerials  = 4096 // In one such call.
)

// ErrNoRegistry means that the ledger has all the serial numbers and families that the file revokes, but can't take its rows yet.
var ErrNoRegistry = errors.New("the ledger keeps no registry until all of its members and brokers are upgraded")

var errLedgerFull = errors.New("the ledger has no room for more holders, or for more revocations")

// listWasRead reports whether a Sync with this outcome has taken in the ledger's list of revoked certificates.
func listWasRead(err error) bool {
	return err == nil || errors.Is(err, ErrNoRegistry) || errors.Is(err, errLedgerFull)
}

// Syncer gives the file and the ledger each what only the other has, so it also mends either after a restore.
// It is not safe for concurrent use.
type Syncer struct {
	Store   *Store
	Brokers []string

	lastGood int      // The broker to try first, so that one which hangs costs one timeout and not one each time.
	list     []string // The ledger's revoked certificates, as of version.
	version  string
}

// broker is one broker's API.
type broker struct {
	operator subletv1connect.OperatorServiceClient // Brokers of 0.3.0 have this too.
	registry authorityv1connect.RegistryServiceClient
}

// Sync tries each broker until one has done it all; a revoked one's word doesn't count.
func (s *Syncer) Sync(ctx context.Context) error {
	if len(s.Brokers) == 0 {
		return errors.New("no broker is named")
	}
	asOperator, err := s.Store.httpClient(pki.Operator)
	if err != nil {
		return err
	}
	defer asOperator.CloseIdleConnections()
	asAuthority, err := s.Store.httpClient(pki.Authority)
	if err != nil {
		return err
	}
	defer asAuthority.CloseIdleConnections()
	var errs []error
	for turn := range s.Brokers {
		i := (s.lastGood + turn) % len(s.Brokers)
		url := "https://" + s.Brokers[i]
		err := s.syncWith(ctx, broker{subletv1connect.NewOperatorServiceClient(asOperator, url), authorityv1connect.NewRegistryServiceClient(asAuthority, url)})
		if listWasRead(err) { // Another broker would say the same.
			s.lastGood = i
			return err
		}
		errs = append(errs, fmt.Errorf("%s: %w", s.Brokers[i], err))
	}
	return errors.Join(errs...)
}

func (s *Store) httpClient(role pki.Role) (*http.Client, error) {
	bundle, _, err := s.self(role)
	if err != nil {
		return nil, err
	}
	credentials, err := bundle.Credentials()
	if err != nil {
		return nil, err
	}
	web := client.HTTPClient(credentials.ClientTLS(), nil)
	web.Timeout = callTimeout
	return web, nil
}

// syncWith sends the serial numbers first, since that works with any ledger, and a whole registry takes a while to fetch.
func (s *Syncer) syncWith(ctx context.Context, b broker) error {
	reply, err := b.operator.ListRevoked(ctx, &pb.ListRevokedRequest{KnownVersion: s.version})
	if err != nil {
		return err
	}
	if reply.GetVersion() != s.version {
		s.list, s.version = reply.GetSerials(), reply.GetVersion()
	}
	for {
		if err := s.syncSerials(ctx, b); err != nil {
			return err
		}
		if learned, err := s.syncRows(ctx, b); err != nil || !learned { // The list may revoke what it has learned of.
			return err
		}
	}
}

func (s *Syncer) syncSerials(ctx context.Context, b broker) error {
	if err := s.Store.settle(s.list, s.version); err != nil {
		return err
	}
	d, err := s.Store.compare(s.list)
	if err != nil {
		return err
	}
	for serials := range slices.Chunk(d.forget, maxSerials) {
		if _, err := b.operator.Revoke(ctx, &pb.RevokeRequest{Forget: serials}); err != nil {
			return err
		}
		if err := s.Store.forget(serials); err != nil {
			return err
		}
	}
	for serials := range slices.Chunk(d.add, maxSerials) {
		_, err := b.operator.Revoke(ctx, &pb.RevokeRequest{Serials: serials})
		if connect.CodeOf(err) == connect.CodeResourceExhausted {
			return fmt.Errorf("%w: %w", errLedgerFull, err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// syncRows returns once the ledger has had each row that was unsent when it was called. It reports whether the file has learned anything.
func (s *Syncer) syncRows(ctx context.Context, b broker) (learned bool, err error) {
	for {
		request, moreToSend, err := s.Store.nextRequest()
		if err != nil {
			return false, err
		}
		response, err := b.registry.Sync(ctx, registry.RequestTo(request))
		if code := connect.CodeOf(err); code == connect.CodeUnimplemented || code == connect.CodePermissionDenied {
			return false, ErrNoRegistry // A broker of 0.3.0 lets the authority's role make no call.
		}
		if err != nil {
			return false, err
		}
		reply := registry.ReplyFrom(response)
		taken, isNews, err := s.Store.takeReply(request.After, reply)
		learned = learned || isNews
		switch {
		case err != nil:
			return false, err
		case !taken || reply.Restarted || reply.More:
		case reply.Full:
			return false, errLedgerFull
		case !moreToSend:
			return learned, nil
		}
	}
}
