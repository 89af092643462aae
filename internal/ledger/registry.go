package ledger

import "sublet.example/sublet/internal/pki/registry"

// syncRegistry keeps an entry in the list of revoked certificates for each revoked name, so that it reaches every verifier
// the way that serial numbers do. The leader's wall clock can only delay the forgetting of a row.
func (l *Ledger) syncRegistry(request *registry.Request) *registry.Reply {
	const nanoseconds = 1e9
	room := MaxRevoked - len(l.head.Revoked.Serials)
	reply, list := l.registry.Sync(l.head.Cluster, request, registry.Time(l.head.Wall*nanoseconds), room)
	if len(list.Add)+len(list.Remove) > 0 {
		l.revoke(&Revoke{Add: list.Add, Remove: list.Remove}) // Sync has kept within the room.
	}
	return &reply
}

// AddRegistryRow adds one row of the registry. They must come in order.
func (ld *Loader) AddRegistryRow(s registry.Stored) error { return ld.l.registry.Load(s) }
