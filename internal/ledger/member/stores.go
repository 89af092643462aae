package member

import (
	"sublet.example/sublet/internal/ledger"
	pb "sublet.example/sublet/proto/sublet/ledger/v1"
)

func storeTo(s ledger.Store) *pb.Store { return &pb.Store{Folder: []byte(s.Folder), Id: []byte(s.ID)} }

func storeFrom(m *pb.Store) ledger.Store {
	return ledger.Store{Folder: string(m.GetFolder()), ID: string(m.GetId())}
}

func storeChangeTo(c ledger.StoreChange) *pb.StoreChange {
	return &pb.StoreChange{Store: storeTo(c.Store), Was: []byte(c.Was)}
}

func storeChangeFrom(m *pb.StoreChange) ledger.StoreChange {
	return ledger.StoreChange{Store: storeFrom(m.GetStore()), Was: string(m.GetWas())}
}
