package broker

import "sublet.example/sublet/internal/ledger"

// stores is what passes between the ledger and the shell, which reads the store.
type stores struct {
	known  []ledger.Store      // As of the last tick.
	change *ledger.StoreChange // For the next.
}

// StoreID returns the id that the ledger has for the store in a folder, and whether the ledger has been heard.
func (c *Core) StoreID(folder string) (id string, heard bool) {
	return ledger.StoreID(c.stores.known, folder), c.ticks.newest != 0
}

// ChangeStore sends a change with the next tick, once.
func (c *Core) ChangeStore(change ledger.StoreChange) {
	c.stores.change = &change
	c.ticks.hurry()
}
