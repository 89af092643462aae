package server

import (
	"context"
	"errors"
	"fmt"

	"connectrpc.com/connect"

	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki/registry"
	pb "sublet.example/sublet/proto/sublet/authority/v1"
)

// registryBody has room for a page of rows that ends with the largest that there can be.
const registryBody = 4 << 20

// registryAPI is for the authority alone. The rows say on what terms certificates are renewed, so an operator who could
// write them would be a CA.
type registryAPI struct{ *server }

func (s registryAPI) Sync(ctx context.Context, r *pb.SyncRequest) (*pb.SyncResponse, error) {
	request := registry.RequestFrom(r)
	for i, row := range request.Rows {
		if err := row.Check(); err != nil {
			return nil, invalid(fmt.Sprintf("rows[%d]", i), err.Error())
		}
	}
	ctx, cancel := s.whileQuorate(ctx, ledgerTimeout)
	defer cancel()
	result, err := s.ledger.Commit(ctx, &ledger.Batch{Registry: &request})
	if err != nil {
		return nil, err
	}
	if result.Registry == nil {
		return nil, connect.NewError(connect.CodeUnimplemented, errors.New("the ledger keeps no registry until every member and broker is upgraded"))
	}
	return registry.ReplyTo(*result.Registry), nil
}
