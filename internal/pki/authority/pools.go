package authority

import (
	"cmp"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
)

// unnamedPool is the one that a node may join if its certificate names none.
const unnamedPool = "default"

// AllowPools adds to the pools of some nodes, or of none if any is unknown. Each gets a new certificate at its next call.
// Taking a pool away needs a revocation, since the older certificates name it.
func (s *Store) AllowPools(nodes, pools []string) error {
	return s.update(func(t *tx) error {
		for _, name := range nodes {
			if err := t.allowPools(pki.Identity{Role: pki.Node, Name: name}, pools); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *tx) allowPools(id pki.Identity, pools []string) error {
	h, err := t.holder(id.Subject())
	if len(h.Certificates) == 0 {
		return cmp.Or(err, refuse("%v has never enrolled, so nothing was changed", id))
	}
	for i, c := range h.Certificates {
		if len(c.Pools) == 0 {
			c.Pools = []string{unnamedPool}
		}
		h.Certificates[i].Pools = registry.Union(c.Pools, pools)
		if err := checkRequest(pki.Request{Identity: h.identity(h.Certificates[i].Pools)}); err != nil {
			return err
		}
	}
	return t.recordCertificates(h.Subject, h.Certificates...)
}
