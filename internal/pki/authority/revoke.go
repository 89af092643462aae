package authority

import (
	"cmp"
	"slices"
	"time"

	"sublet.example/sublet/internal/pki"
)

// forgetAfter is how long a serial stays listed once its certificate has expired, for clocks that are behind.
const forgetAfter = 7 * 24 * time.Hour

// Revoke ends every certificate of a holder, and its tokens, and returns how many were still good. A thief may have
// renewed, so revoking the stolen certificate alone would not do. The cluster hears of it from [Publisher.Publish].
func (s *Store) Revoke(id pki.Identity) (count int, err error) {
	err = s.update(func(t *tx) error {
		var h holder
		if found, err := t.get(holdersBucket, keyOf(id), &h); !found {
			return cmp.Or(err, refuse("%v was never enrolled; see 'sublet pki list'. If it enrolled after the backup that this CA was restored from, issue it a certificate, and then revoke it", id))
		}
		var waiting []unchecked
		if _, err := t.get(headBucket, uncheckedKey, &waiting); err != nil {
			return err
		}
		waiting = append(waiting, unchecked{keyOf(id), h.Revocations})
		h.Freed = mark(t.now.UnixNano())
		count, err = t.revokeAll(&h)
		return cmp.Or(err, t.put(headBucket, uncheckedKey, waiting), t.dropTokensOf(id))
	})
	return count, err
}

func (t *tx) dropTokensOf(id pki.Identity) error {
	return t.dropTokens(func(i invitation) bool { return keyOf(i.Identity) == keyOf(id) })
}

// unchecked is a revocation of a holder's family. A file that was restored may have counted too few: if the ledger lists that
// family already, the holder has gone on to a later one.
type unchecked struct {
	Holder      string
	Revocations int
}

// check makes each unchecked revocation reach the first family that the ledger does not list.
func (t *tx) check(listed func(entry string) bool) error {
	var waiting []unchecked
	_, err := t.get(headBucket, uncheckedKey, &waiting)
	for _, u := range waiting {
		var h holder
		_, problem := t.get(holdersBucket, u.Holder, &h)
		for slices.ContainsFunc(t.families(&h, u.Revocations), listed) {
			u.Revocations++
		}
		for problem == nil && h.Revocations <= u.Revocations {
			problem = t.endFamily(&h)
		}
		err = cmp.Or(err, problem)
	}
	return cmp.Or(err, t.delete(headBucket, uncheckedKey))
}

// revokeAll lists each serial beside the family, since older certificates have none.
func (t *tx) revokeAll(h *holder) (count int, err error) {
	count, err = t.revoke(h, func(certificate) bool { return true })
	return count, cmp.Or(err, t.endEarlyFamily(h), t.endFamily(h))
}

// endEarlyFamily ends what an authority of 0.2.0 gave h, which a restored file may not know of. It leaves that
// alone while the file's server may still be of that release, and so enrol h again in that family.
func (t *tx) endEarlyFamily(h *holder) error {
	served, err := t.get(headBucket, servedKey, new(bool))
	if !served || err != nil {
		return err
	}
	for _, pair := range t.head.CAs {
		ca, problem := pki.ParseCertificates([]byte(pair.Cert))
		if problem == nil {
			problem = t.listFamily(h, pki.EarlyFamily(ca[0].RawSubject, h.Identity))
		}
		err = cmp.Or(err, problem)
	}
	return err
}

// endEarlyFamilies makes up for what endEarlyFamily left alone, for each name that 0.2.0 has not enrolled again.
func (t *tx) endEarlyFamilies() error {
	entries, err := all[holder](t, holdersBucket)
	for _, e := range entries {
		if h := &e.value; h.Revocations > 0 && !h.hasEarly(t.now) {
			err = cmp.Or(err, t.endEarlyFamily(h))
		}
	}
	return err
}

// hasEarly reports whether a certificate from release 0.2.0 is still good.
func (h *holder) hasEarly(now time.Time) bool {
	return slices.ContainsFunc(h.Certificates, func(c certificate) bool { return c.good(now) && pki.IsEarly(c.Serial) })
}

func (t *tx) listFamily(h *holder, family string) error {
	return t.put(h.revokedBucket(), family, t.now.Add(max(h.Lifetime, pki.DefaultLifetime)))
}

// endFamily lists h's family, and begins its next.
func (t *tx) endFamily(h *holder) (err error) {
	for _, family := range t.families(h, h.Revocations) {
		err = cmp.Or(err, t.listFamily(h, family))
	}
	h.Revocations++
	return cmp.Or(err, t.put(holdersBucket, keyOf(h.Identity), h))
}

func (h *holder) revokedBucket() string {
	if h.Role.Serves() || h.Role == pki.Viewer || h.Role == pki.Operator { // Every holder has a port for metrics.
		return revokedServersBucket
	}
	return revokedClientsBucket
}

func (t *tx) revoke(h *holder, match func(certificate) bool) (count int, err error) {
	for i, c := range h.Certificates {
		if c.good(t.now) && match(c) {
			h.Certificates[i].Revoked = true
			count, err = count+1, cmp.Or(err, t.put(h.revokedBucket(), c.Serial, c.Expires))
		}
	}
	if count == 0 {
		return 0, err
	}
	return count, cmp.Or(err, t.put(holdersBucket, keyOf(h.Identity), h))
}

// adopt revokes the certificates that the ledger lists, so that they are not renewed.
func (s *Store) adopt(listed []string) error {
	isListed := func(entry string) bool { return has(listed, entry) }
	return s.update(func(t *tx) error {
		if err := t.check(isListed); err != nil {
			return err
		}
		entries, err := all[holder](t, holdersBucket)
		for _, e := range entries {
			_, problem := t.revoke(&e.value, func(c certificate) bool { return isListed(c.Serial) || isListed(pki.FamilyOf(c.Serial)) })
			for problem == nil && slices.ContainsFunc(t.families(&e.value, e.value.Revocations), isListed) {
				// What an authority of 0.2.0 has issued since belongs to no family, and stays good.
				problem = cmp.Or(t.endFamily(&e.value), t.dropTokensOf(e.value.Identity))
			}
			err = cmp.Or(err, problem)
		}
		for _, entry := range listed { // A name that is on no record, as after a restore, must not be given its family again.
			if pki.IsFamily(entry) && !t.lists(entry) {
				err = cmp.Or(err, t.put(revokedClientsBucket, entry, t.now.Add(pki.DefaultLifetime)))
			}
		}
		return err
	})
}

func (t *tx) lists(entry string) bool {
	return t.Bucket([]byte(revokedServersBucket)).Get([]byte(entry)) != nil || t.Bucket([]byte(revokedClientsBucket)).Get([]byte(entry)) != nil
}

func has(sorted []string, serial string) bool {
	_, found := slices.BinarySearch(sorted, serial)
	return found
}

// difference is how the ledger's list must change.
type difference struct {
	add, forget []string
	unchecked   bool // It is not yet known: the list must be adopted first.
}

func (s *Store) compare(listed []string) (d difference, err error) {
	err = s.view(func(t *tx) error {
		d.unchecked = t.Bucket([]byte(headBucket)).Get([]byte(uncheckedKey)) != nil
		for _, bucket := range []string{revokedServersBucket, revokedClientsBucket} {
			entries, err := all[time.Time](t, bucket)
			if err != nil {
				return err
			}
			for _, e := range entries {
				if t.now.Sub(e.value) > forgetAfter {
					d.forget = append(d.forget, e.key)
				} else if !has(listed, e.key) {
					d.add = append(d.add, e.key)
				}
			}
		}
		return nil
	})
	return d, err
}

func (s *Store) forget(serials []string) error {
	return s.update(func(t *tx) (err error) {
		for _, serial := range serials {
			err = cmp.Or(err, t.delete(revokedServersBucket, serial), t.delete(revokedClientsBucket, serial))
		}
		return err
	})
}

// self returns a short-lived identity for the authority's own use, which is on no record. The CA's certificate
// follows its own, for a client that has only a pin.
func (s *Store) self(role pki.Role) (b pki.Bundle, stage int, err error) {
	err = s.view(func(t *tx) error {
		ca, err := t.head.signer()
		if err != nil {
			return err
		}
		b, err = ca.Issue(pki.Request{Identity: pki.Identity{Role: role, Name: "sublet-authority"}, Lifetime: selfLifetime})
		folder, problem := t.folder(slices.Concat(b.Cert, ca.PEM()))
		folder.Key, stage = b.Key, t.head.Stage
		b = folder
		return cmp.Or(err, problem)
	})
	return b, stage, err
}

func (s *Store) asOperator() (*pki.Credentials, error) {
	bundle, _, err := s.self(pki.Operator)
	if err != nil {
		return nil, err
	}
	return bundle.Credentials()
}
