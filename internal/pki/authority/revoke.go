package authority

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
)

// Revoke ends all that a name has enrolled until now, and its tokens, and returns how many certificates on record were
// still good. A thief may have renewed, so revoking the stolen certificate alone would not do. The cluster hears of it
// from [Syncer.Sync].
func (s *Store) Revoke(id pki.Identity) (count int, err error) {
	err = s.update(func(t *tx) error {
		h, err := t.holder(id.Subject())
		if len(h.Certificates) == 0 {
			return cmp.Or(err, refuse("%v was never enrolled; see 'sublet pki list'. If it enrolled after the backups that this CA "+
				"and the ledger were restored from, issue it a certificate, and then revoke it", id))
		}
		revocation := registry.Revocation{Subject: h.Subject, Before: h.after(t.now + 1), Expires: t.now.Add(pki.DefaultLifetime)}
		for _, c := range h.Certificates { // One that is on no record may have been renewed just now.
			revocation.Expires = max(revocation.Expires, c.Expires, t.now.Add(c.Lifetime))
		}
		if err := t.record(registry.Row{Revocation: &revocation}); err != nil {
			return err
		}
		if err := t.listFamilies(h, revocation.Expires); err != nil {
			return err
		}
		if err := t.dropTokens(func(i invitation) bool { return i.Subject() == h.Subject }); err != nil {
			return err
		}
		count = len(t.good(h))
		return t.revokeEach(h, func(pki.Revocable) bool { return true })
	})
	return count, err
}

// revocation returns one that ends nothing if the name has none.
func (t *tx) revocation(who registry.Subject) (registry.Revocation, error) {
	row, err := t.row(registry.RevocationKeys + who.String())
	return *cmp.Or(row.Revocation, &registry.Revocation{Subject: who}), err
}

// revokedBy returns a test of whether the file, or a sorted list, revokes a certificate of a name.
func (t *tx) revokedBy(who registry.Subject, list []string) (func(pki.Revocable) bool, error) {
	revocation, err := t.revocation(who)
	return func(r pki.Revocable) bool {
		return r.Enrolled < revocation.Before || slices.ContainsFunc(r.Numbers, t.lists) || r.In(list)
	}, err
}

// revokeEach marks the unexpired certificates of h that match, and lists the serial number of each that is marked.
// Those numbers are all that some verifiers of release 0.3.0 know.
func (t *tx) revokeEach(h holder, match func(pki.Revocable) bool) error {
	for _, c := range h.Certificates {
		prefix, _ := pki.PrefixOf(c.Serial) // Only those that have one are good.
		revocable := pki.Revocable{Numbers: append([]string{c.Serial, prefix.Family}, c.Parents...), Subject: h.Subject, Enrolled: c.Enrolled}
		if t.isGood(c) && match(revocable) {
			c.Revoked = true
			if err := t.recordCertificates(h.Subject, c); err != nil {
				return err
			}
		}
		if c.Revoked && t.now < c.Expires {
			if err := t.list(h.revokedBucket(), c.Serial, c.Expires); err != nil {
				return err
			}
		}
	}
	return nil
}

// toldToAll has the roles whose revocations every holder is sent: servers, and those who may call a port for metrics.
var toldToAll = []pki.Role{pki.Broker, pki.Scheduler, pki.Operator, pki.Viewer}

func (h holder) revokedBucket() string {
	if slices.Contains(toldToAll, pki.Role(h.Role)) {
		return revokedServersBucket
	}
	return revokedClientsBucket
}

// list keeps a serial number or a family revoked until some time, at least.
func (t *tx) list(bucket, number string, until registry.Time) error {
	var old time.Time
	if _, err := t.get(bucket, number, &old); err != nil || !old.Before(until.Time()) {
		return err
	}
	return t.put(bucket, number, until.Time())
}

func (t *tx) lists(number string) bool {
	return t.has(revokedServersBucket, number) || t.has(revokedClientsBucket, number)
}

// folder returns what a holder is sent along with a certificate, which may be nil.
func (t *tx) folder(cert []byte) (pki.Bundle, error) {
	b := pki.Bundle{CA: t.head.trust(), Cert: cert, Revoked: []byte{}}
	for _, role := range toldToAll {
		rows, err := all[registry.Row](t, registryBucket, registry.RevocationKeys+registry.Subject{Role: string(role)}.String())
		if err != nil {
			return b, err
		}
		for _, e := range rows {
			if t.now < e.value.KeptUntil() {
				b.Revoked = fmt.Appendln(b.Revoked, e.value.Revocation.Entry())
			}
		}
	}
	return b, t.Bucket([]byte(revokedServersBucket)).ForEach(func(number, _ []byte) error {
		b.Revoked = append(append(b.Revoked, number...), '\n')
		return nil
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
