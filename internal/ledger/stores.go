package ledger

// Store is the id of the store that brokers have mounted, and the path at which it was first found. It never changes, so
// every backup has the right one.
type Store struct{ Folder, ID string }

// StoreID returns the id that a store in a folder must have, or nothing. The path does not matter: a broker that has
// one of its own would otherwise take a failed mount for a new store.
func StoreID(stores []Store, folder string) string {
	if folder == "" || len(stores) == 0 {
		return ""
	}
	return stores[0].ID
}

func (h *Head) addStore(s *Store) {
	if s != nil && len(h.Stores) == 0 {
		h.Stores = []Store{*s}
	}
}
