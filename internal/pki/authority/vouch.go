package authority

import (
	"cmp"
	"crypto/x509"
	"slices"
	"time"

	"sublet.example/sublet/internal/pki"
)

// The ledger may list a certificate that the file has as good, so a renewal first reads that list. If it can't, it goes
// ahead, since brokers that expired could never bring the ledger back. The new certificate then falls with the one that
// was shown, should the next reading list that.

// takeOnTrust has h's newest certificate fall with the one that was shown, and with what that one would fall with. It stores h.
func (t *tx) takeOnTrust(h *holder, shown *x509.Certificate, inherited []string) error {
	h.Certificates[len(h.Certificates)-1].FallsWith = distinct(slices.Concat(inherited, pki.EntriesOf(shown)))
	return cmp.Or(t.put(headBucket, onTrustKey, true), t.put(holdersBucket, keyOf(h.Identity), h))
}

// vouch settles what was taken on trust, by a list that was asked for at some time.
func (s *Store) vouch(listed []string, asked time.Time) error {
	var owed bool
	if err := s.view(func(t *tx) error { _, err := t.get(headBucket, onTrustKey, &owed); return err }); err != nil || !owed {
		return err
	}
	falls := func(c certificate) bool {
		return slices.ContainsFunc(c.FallsWith, func(entry string) bool { return has(listed, entry) })
	}
	return s.update(func(t *tx) error {
		entries, err := all[holder](t, holdersBucket)
		owed = false
		for _, e := range entries {
			h := &e.value
			if !slices.ContainsFunc(h.Certificates, func(c certificate) bool { return c.FallsWith != nil }) {
				continue
			}
			_, problem := t.revoke(h, falls)
			for i, c := range h.Certificates {
				if c.Issued.Before(asked) {
					h.Certificates[i].FallsWith = nil
				} else {
					owed = true
				}
			}
			err = cmp.Or(err, problem, t.put(holdersBucket, e.key, h))
		}
		return cmp.Or(err, t.put(headBucket, onTrustKey, owed))
	})
}
