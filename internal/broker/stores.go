package broker

import "sublet.example/sublet/internal/ledger"

// stores is what passes between the ledger and the shell, which reads the store.
type stores struct {
	known []ledger.Store // As of the last tick.
	found *ledger.Store  // For the next.
}

// StoreID returns the id that the ledger has for the store in a folder, and whether the ledger has been heard.
func (c *Core) StoreID(folder string) (id string, heard bool) {
	return ledger.StoreID(c.stores.known, folder), c.ticks.newest != 0
}

// AddStore tells the ledger of a store with the next tick, once.
func (c *Core) AddStore(found ledger.Store) {
	c.stores.found = &found
	c.ticks.hurry()
}
