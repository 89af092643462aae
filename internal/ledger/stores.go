package ledger

import "slices"

// maxStores bounds [Head.Stores]. A cluster has several only after its brokers were given another folder.
const maxStores = 8

// Store is the id of the store that brokers have mounted at a path.
type Store struct{ Folder, ID string }

// StoreChange gives a store an id, if the ledger still has Was for it.
type StoreChange struct {
	Store
	Was string
}

// StoreID returns the id of the store in a folder, or nothing.
func StoreID(stores []Store, folder string) string {
	if i := slices.IndexFunc(stores, func(s Store) bool { return s.Folder == folder }); i >= 0 {
		return stores[i].ID
	}
	return ""
}

func (h *Head) changeStore(c *StoreChange) {
	if c == nil || StoreID(h.Stores, c.Folder) != c.Was {
		return
	}
	stores := append(slices.DeleteFunc(slices.Clone(h.Stores), func(s Store) bool { return s.Folder == c.Folder }), c.Store)
	h.Stores = stores[max(0, len(stores)-maxStores):]
}
