package member

import (
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

func storeTo(s ledger.Store) *pb.Store { return &pb.Store{Folder: []byte(s.Folder), Id: []byte(s.ID)} }

func storeFrom(m *pb.Store) ledger.Store {
	return ledger.Store{Folder: string(m.GetFolder()), ID: string(m.GetId())}
}
