package authority

import (
	"crypto/x509"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/pki"
)

// answeredBy returns a server that syncs only when a call waits for that, so that months can pass with no tries.
func answeredBy(t *testing.T, s *Store, sync func(*Store) error) *Server {
	server := must(NewServer(Options{Store: s, Log: quiet}))
	go func() {
		for {
			select {
			case done := <-server.syncNow:
				done <- sync(s)
			case <-t.Context().Done():
				return
			}
		}
	}()
	return server
}

func noBroker(*Store) error { return errors.New("no broker answers") }

func TestAnAuthorityThatIsCutOffRenewsOnlyServersNearExpiry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newStore(t)
		server, held := answeredBy(t, s, noBroker), map[pki.Role]*x509.Certificate{pki.Scheduler: leaf(s.Issue(named(pki.Scheduler, "s", "p")))}
		for _, role := range []pki.Role{pki.Broker, pki.Node, pki.Operator, pki.Viewer, pki.Submitter} {
			held[role] = leaf(s.Issue(named(role, "x")))
		}
		time.Sleep(59 * day)
		for role, cert := range held {
			if b, err := server.renew(t.Context(), cert, someKey(), false); err != nil || b.Cert != nil || b.CA == nil {
				t.Errorf("a %s that is due got a certificate, or no folder: %v", role, err)
			}
			if _, err := server.renew(t.Context(), cert, someKey(), true); !errors.Is(err, errNeedsLedger) {
				t.Errorf("a %s that insists got %v", role, err)
			}
		}
		time.Sleep(2 * day)
		for role, cert := range held {
			if b, err := server.renew(t.Context(), cert, someKey(), false); (b.Cert != nil) != role.Serves() || errors.Is(err, errNeedsLedger) == role.Serves() {
				t.Errorf("a %s near expiry got a certificate: %t, %v", role, b.Cert != nil, err)
			}
		}
	})
}

func TestWhatIsRenewedWhileCutOffFallsWithItsParents(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, l := newStore(t), newLedger()
		server := answeredBy(t, s, noBroker)
		stolen, honest := leaf(s.Issue(named(pki.Broker, "stolen"))), leaf(s.Issue(named(pki.Broker, "honest")))
		l.revoke(pki.Serial(stolen))
		for generation := range 2 {
			time.Sleep(61 * day)
			stolen, honest = leaf(server.renew(t.Context(), stolen, someKey(), false)), leaf(server.renew(t.Context(), honest, someKey(), false))
			if !l.refuses(stolen) || l.refuses(honest) {
				t.Fatalf("generation %d: the thief is refused: %t; the other: %t", generation, l.refuses(stolen), l.refuses(honest))
			}
		}

		if l.sync(s); !l.refusesIn030(stolen) {
			t.Error("once back in touch, the authority has not listed the thief's")
		}
		wantRefusal(t, second(s.ask(stolen, someKey(), false)), "revoked")
		if parents := pki.OriginOf(leaf(s.ask(honest, someKey(), false))).Parents; len(parents) > 0 {
			t.Errorf("the other's next has the parents %v", parents)
		}
	})
}

func TestRenewalsWhileCutOffAreBounded(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, r := newStore(t), named(pki.Broker, "b")
		r.Lifetime = time.Hour
		server, cert := answeredBy(t, s, noBroker), leaf(s.Issue(r))
		for range maxParents {
			time.Sleep(41 * time.Minute)
			cert = leaf(server.renew(t.Context(), cert, someKey(), false))
		}
		time.Sleep(41 * time.Minute)
		if _, err := server.renew(t.Context(), cert, someKey(), false); !errors.Is(err, errNeedsLedger) {
			t.Errorf("one more got %v", err)
		}
	})
}
