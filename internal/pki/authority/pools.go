package authority

import (
	"crypto/x509"
	"slices"

	"sublet.example/sublet/internal/pki"
)

// unnamedPool is the one that a node may join if its certificate names none.
const unnamedPool = "default"

// AllowPools adds to the pools of some nodes, or of none if any is unknown. Each gets a new certificate at its next call.
// Taking a pool away needs a revocation, since the older certificates name it.
func (s *Store) AllowPools(nodes, pools []string) error {
	return s.update(func(t *tx) error {
		for _, name := range nodes {
			var h holder
			id := pki.Identity{Role: pki.Node, Name: name}
			found, err := t.get(holdersBucket, keyOf(id), &h)
			if err != nil {
				return err
			}
			if !found {
				return refuse("%v has never enrolled, so nothing was changed", id)
			}
			if len(h.Pools) == 0 {
				h.Pools = []string{unnamedPool}
			}
			h.Pools = distinct(slices.Concat(h.Pools, pools))
			if err := checkRequest(h.Request); err != nil {
				return err
			}
			if err := t.put(holdersBucket, keyOf(id), h); err != nil {
				return err
			}
		}
		return nil
	})
}

func distinct(pools []string) []string { return slices.Compact(slices.Sorted(slices.Values(pools))) }

// outgrew reports whether h's pools have changed since a certificate was issued.
func (h *holder) outgrew(shown *x509.Certificate) bool {
	return !slices.Equal(distinct(h.Pools), distinct(shown.Subject.Organization))
}
