package server

import (
	"context"
	"errors"
	"fmt"
	"math/big"
	"slices"
	"strings"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// maxSerial is the length of the longest serial number, 20 bytes, written with colons.
const maxSerial = 60

func (s operatorAPI) Revoke(ctx context.Context, r *pb.RevokeRequest) (*pb.RevokeResponse, error) {
	add, err := readSerials("serials", r.GetSerials())
	if err != nil {
		return nil, err
	}
	remove, err := readSerials("forget", r.GetForget())
	if err != nil {
		return nil, err
	}
	if slices.Contains(add, pki.Serial(s.opts.Credentials.Certificate())) {
		return nil, invalid("serials", "holds the certificate that this broker is using; replace it first, or ask another broker")
	}
	ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
	defer cancel()
	result, err := s.ledger.Commit(ctx, &ledger.Batch{Revoke: &ledger.Revoke{Add: add, Remove: remove}})
	if err != nil {
		return nil, err
	}
	if result.Revoke != ledger.Done {
		return nil, connect.NewError(connect.CodeResourceExhausted,
			fmt.Errorf("serials: at most %d can be revoked; forget some that have expired", ledger.MaxRevoked))
	}
	s.log.Info("certificates revoked", "added", len(add), "forgotten", len(remove), "by", callerOf(ctx).Name)
	return &pb.RevokeResponse{}, nil
}

// readSerials brings serial numbers into the form of pki.Serial.
func readSerials(field string, texts []string) ([]string, error) {
	serials := make([]string, len(texts))
	for i, text := range texts {
		n, ok := new(big.Int).SetString(strings.ReplaceAll(text[:min(len(text), maxSerial)], ":", ""), 16)
		if !ok || n.Sign() < 0 || len(text) > maxSerial {
			return nil, invalid(fmt.Sprintf("%s[%d]", field, i), "must be a serial number in hexadecimal")
		}
		serials[i] = n.Text(16)
	}
	return serials, nil
}

// presentRevoked fails on a broker that is cut off from the ledger, so that nobody takes its old list for the present one.
func (s *server) presentRevoked() (list ledger.Revoked, err error) {
	s.with(func(now mono.Time) {
		if list = s.core.Revoked(); s.core.Ready(now) == broker.ErrUnavailable { //nolint:errorlint // It is not wrapped.
			err = broker.ErrUnavailable
		}
	})
	return list, err
}

// askPeersEvery is how often a broker that is cut off from the ledger asks the others who is revoked.
const askPeersEvery = 500 * time.Millisecond

// borrowRevoked keeps such a broker's list as fresh as anything that it could fetch from the others for a caller.
func (s *server) borrowRevoked(ctx context.Context) error {
	var borrowed []string
	for mono.Sleep(ctx, askPeersEvery) == nil {
		before := len(borrowed)
		if _, err := s.presentRevoked(); err == nil {
			borrowed = nil
		} else {
			replies, _ := fanOut(ctx, s, func(ctx context.Context, p *peer) (*pb.ListRevokedResponse, error) {
				return p.ListRevoked(ctx, &pb.ListRevokedRequest{KnownVersion: pki.ListVersion(borrowed)})
			})
			for _, reply := range replies {
				borrowed = slices.Compact(slices.Sorted(slices.Values(slices.Concat(borrowed, reply.GetSerials()))))
			}
		}
		if len(borrowed) != before {
			s.opts.Credentials.SetRevoked(pki.FromPeers, borrowed)
		}
	}
	return nil
}

func (s operatorAPI) ListRevoked(_ context.Context, r *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	if len(r.GetPadding()) > 16<<10 {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("padding: is over 16 KiB"))
	}
	list, err := s.presentRevoked()
	if err != nil {
		return nil, err
	}
	response := &pb.ListRevokedResponse{Version: pki.ListVersion(list.Serials), Padding: r.GetPadding()}
	s.with(func(mono.Time) {
		for _, b := range s.core.Brokers() {
			response.Brokers = append(response.Brokers, b.Address)
		}
	})
	if response.GetVersion() != r.GetKnownVersion() {
		response.Serials = list.Serials
	}
	return response, nil
}
