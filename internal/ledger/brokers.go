package ledger

import (
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
)

// Broker is one incarnation of a broker that is not fenced.
type Broker struct {
	api.Broker
	ID       BrokerID
	LastTick time.Duration
	Heard    time.Duration // Format 2. Its last tick that was not Adrift, or zero. No rule reads it.
	MaxLease time.Duration // Format 4. As in its newest [Batch].
	Floor    uint64        // No batch below this applies.
	Applied  []uint64      // The batches from Floor up that have applied, sorted.
	MailSeq  uint64        // Of the newest mail ever posted.
	Mail     []Mail        // Unread. A link is superseded once and a container stopped once, which bounds it.
}

// admit reports whether a batch may apply, and notes that it has.
func (b *Broker) admit(seq, floor uint64) bool {
	at, applied := slices.BinarySearch(b.Applied, seq)
	if applied || seq < b.Floor {
		return false
	}
	b.Applied = slices.Insert(b.Applied, at, seq)
	b.Floor = max(b.Floor, floor)
	buried, _ := slices.BinarySearch(b.Applied, b.Floor)
	b.Applied = slices.Delete(b.Applied, 0, buried)
	return true
}

func (b *Broker) post(epoch grant.Epoch, stop container.ID) { b.send(Mail{Epoch: epoch, Stop: stop}) }

func (b *Broker) send(m Mail) {
	b.MailSeq++
	m.Seq = b.MailSeq
	b.Mail = append(b.Mail, m)
}

// tellOfTwin leaves at most one such mail unread for a link.
func (b *Broker) tellOfTwin(epoch grant.Epoch) {
	if !slices.ContainsFunc(b.Mail, func(m Mail) bool { return m.Twin && m.Epoch == epoch }) {
		b.send(Mail{Epoch: epoch, Twin: true})
	}
}

func (l *Ledger) broker(id BrokerID) *Broker {
	for i := range l.head.Brokers {
		if b := &l.head.Brokers[i]; b.ID == id {
			return b
		}
	}
	return nil
}

// join leaves an older incarnation of the same name to fall silent: a late copy of a Join must not fence a live one.
func (l *Ledger) join(who api.Broker) BrokerID {
	id := BrokerID(l.next())
	l.head.Brokers = append(l.head.Brokers, Broker{Broker: who, ID: id, LastTick: l.head.Now.At})
	l.links[id] = map[slot]struct{}{}
	return id
}

func (l *Ledger) fenceSilentBrokers() {
	l.head.Brokers = slices.DeleteFunc(l.head.Brokers, func(b Broker) bool {
		silent := l.head.Now.At-max(b.LastTick, l.head.EraStart) > FenceAfter
		if silent {
			l.fenceLinksOf(b.ID)
		}
		return silent
	})
}

func (l *Ledger) fenceLinksOf(id BrokerID) {
	for s := range l.links[id] {
		l.fence(s)
	}
	delete(l.links, id)
}

func (l *Ledger) tick(from *Broker, t *Tick) *Ticked {
	if from.LastTick = l.head.Now.At; l.head.Format >= Format2 && !t.Adrift {
		from.Heard = from.LastTick
	}
	for i := range t.Heartbeats {
		l.heartbeat(&t.Heartbeats[i])
	}
	from.Mail = slices.DeleteFunc(from.Mail, func(m Mail) bool { return m.Seq <= t.MailRead })
	out := &Ticked{Mail: append([]Mail(nil), from.Mail...), Peers: l.Peers(), SinceRollback: l.head.sinceRollback()}
	if h := &l.head; t.ForeignLease > 0 {
		h.StraysUntil = max(h.StraysUntil, min(l.goneAfter(t.ForeignLease), h.StraysLimit))
	}
	if h := &l.head; h.Now.At >= h.DoubtUntil { // They prove no rollback now, so they must not after the next cold start.
		for _, id := range t.Strangers {
			h.noteEarlier(id)
		}
	} else {
		out.DoubtedFrom = h.DoubtedFrom
	}
	out.SinceForerunner, out.LeaseLimit = l.head.sinceForerunner(), l.LeaseLimit()
	out.Strays, out.Earlier = l.head.Now.At < l.head.StraysUntil, l.head.Earlier
	out.StraysFor = max(0, l.head.StraysUntil-l.head.Now.At)
	l.head.addStore(t.Store)
	out.Stores = l.head.Stores
	if p := l.Policy(); p.Version != t.PolicyVersion {
		out.Policy, out.Closures = new(p), l.closures
	}
	if r := l.head.Revoked; r.Version != t.RevokedVersion {
		out.Revoked = new(r)
	}
	if id := from.ID; t.Last {
		l.fenceLinksOf(id)
		l.head.Brokers = slices.DeleteFunc(l.head.Brokers, func(b Broker) bool { return b.ID == id })
	}
	return out
}

// Peers returns the brokers that are not fenced, in order of joining. For a few seconds after a broker's restart,
// two may have one name.
func (l *Ledger) Peers() []Peer {
	return each(l.head.Brokers, func(b *Broker) Peer {
		return Peer{b.Broker, b.ID, len(l.links[b.ID]), b.Heard, b.LastTick <= l.head.EraStart, b.MaxLease}
	})
}

// Directory returns the newest incarnation of each broker, in the order of their names.
func Directory(peers []Peer) []api.Broker {
	var list []api.Broker
	for _, p := range peers {
		at, found := slices.BinarySearchFunc(list, p.Name, func(b api.Broker, name string) int {
			return strings.Compare(b.Name, name)
		})
		if found {
			list[at] = p.Broker
		} else {
			list = slices.Insert(list, at, p.Broker)
		}
	}
	return list
}
