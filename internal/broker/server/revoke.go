package server

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
	"strings"

	"connectrpc.com/connect"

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

func (s operatorAPI) ListRevoked(_ context.Context, r *pb.ListRevokedRequest) (*pb.ListRevokedResponse, error) {
	var list ledger.Revoked
	s.with(func(mono.Time) { list = s.core.Revoked() })
	digest := sha256.New() // The ledger's own count goes back with a restore.
	for _, serial := range list.Serials {
		fmt.Fprintln(digest, serial)
	}
	response := &pb.ListRevokedResponse{Version: hex.EncodeToString(digest.Sum(nil)[:16])}
	if response.GetVersion() != r.GetKnownVersion() {
		response.Serials = list.Serials
	}
	return response, nil
}
