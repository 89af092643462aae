package server

import (
	"context"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/mono"
)

const (
	tellEvery = 500 * time.Millisecond
	// tellRate, in bytes a second, keeps a long list for thousands of agents from filling a broker's memory and network.
	// It is several times the longest list.
	tellRate = 16 << 20
)

// telling is the ledger's list of revoked certificates, ready for agents.
type telling struct {
	message link.Revoked
	version string
	budget  *rate.Limiter
}

// to sends the list to an agent that has another version, if the budget allows, and returns the version that it then has.
// A nil telling sends nothing, and so does an empty version, which is that of an agent that takes no list.
func (t *telling) to(conn interface{ Send(wire.Message) }, has string) string {
	if t == nil || has == "" || has == t.version || !t.budget.AllowN(time.Now(), len(t.message.Serials)) {
		return has
	}
	conn.Send(wire.Message{Revoked: &t.message})
	return t.version
}

// tellRevoked keeps the list that links are told with each reply. It tells the spares itself: an agent whose own
// broker is the revoked one can hear only from another. A broker that is cut off from the ledger tells nobody.
func (s *server) tellRevoked(ctx context.Context) error {
	budget := rate.NewLimiter(tellRate, tellRate)
	var from []string
	for mono.Sleep(ctx, tellEvery) == nil {
		list, err := s.presentRevoked()
		switch {
		case err != nil:
			s.telling.Store(nil)
		case s.telling.Load() == nil || !slices.Equal(list.Serials, from):
			from = list.Serials
			s.telling.Store(&telling{link.Revoked{Serials: strings.Join(from, "\n")}, pki.ListVersion(from), budget})
		}
		s.spares.tell(s.telling.Load())
	}
	return nil
}
