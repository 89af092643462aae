package ledger

import "slices"

// maxStores bounds [Head.Stores]. A cluster has several only after its brokers were given another folder.
const maxStores = 8

// Store is the id of the store that brokers have mounted at a path. It never changes, so every backup has the right one.
type Store struct{ Folder, ID string }

// StoreID returns the id of the store in a folder, or nothing.
func StoreID(stores []Store, folder string) string {
	if i := slices.IndexFunc(stores, func(s Store) bool { return s.Folder == folder }); i >= 0 {
		return stores[i].ID
	}
	return ""
}

func (h *Head) addStore(s *Store) {
	if s != nil && StoreID(h.Stores, s.Folder) == "" {
		h.Stores = append(slices.Clone(h.Stores[max(0, len(h.Stores)+1-maxStores):]), *s)
	}
}
