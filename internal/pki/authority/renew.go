package authority

import (
	"context"
	"crypto"
	"crypto/x509"
	"fmt"
	"slices"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
)

// maxParents bounds the renewals in a row that a server gets while the authority is cut off.
const maxParents = 64

// renewal is what the file knows of a certificate that is shown, and is not revoked.
type renewal struct {
	holder
	// record has the pools that the whole enrolment is allowed.
	record registry.Certificate
	isNews bool // The file does not know that the holder has it.
	due    bool
	// fromLater says that it may be from a step of a rotation that the file has lost, so that the file's CAs must not replace its holder's.
	fromLater bool
	urgent    bool // It is in the last third of its life.
}

// examine takes a certificate that is on no record, as after a restore, at its word: the CA has signed it.
func (t *tx) examine(shown *x509.Certificate) (r renewal, err error) {
	id, err := pki.IdentityOf(shown)
	if err != nil {
		return r, err
	}
	if _, ours := pki.PrefixOf(pki.Serial(shown)); !ours {
		return r, refuse("this certificate of %v is from another issuer, or from a release before 0.3.0; enrol again", id)
	}
	if r.holder, err = t.holder(id.Subject()); err != nil {
		return r, err
	}
	stated := recordOf(shown)
	if !slices.Contains(t.issuers(), stated.Issuer) { // It may have been dropped since the handshake.
		return r, refuse("this certificate of %v is from a CA that has been replaced; enrol again", id)
	}
	signed, life := stated.Issued, stated.Expires-stated.Issued
	if i := slices.IndexFunc(r.Certificates, func(c registry.Certificate) bool { return c.Serial == stated.Serial }); i >= 0 {
		r.record = r.Certificates[i].Merge(stated)
	} else {
		r.record, r.record.Issued = stated, r.after(signed)
	}
	isRevoked, err := t.revokedBy(r.Subject, nil)
	if err != nil {
		return r, err
	}
	if r.record.Revoked || isRevoked(pki.RevocableOf(shown)) {
		return r, refuse("this certificate of %v is revoked; enrol again", id)
	}
	for _, c := range r.enrolmentOf(stated.Serial) {
		r.record.Pools = registry.Union(r.record.Pools, c.Pools)
	}
	r.isNews, r.record.Shown = !r.record.Shown, true
	r.fromLater = r.record.Trust == "" && t.head.phase() != Steady
	r.urgent = t.now-signed >= life/3*2
	// Renewing after a third leaves two thirds in which to notice that it fails.
	r.due = t.now-signed >= life/3 || r.record.Trust != t.head.trustID() || len(r.record.Parents) > 0 || !slices.Equal(r.record.Pools, stated.Pools)
	return r, nil
}

// receive takes note of a certificate that is shown, and returns its holder's folder. It writes only if there is news, which is rare.
func (s *Store) receive(shown *x509.Certificate) (r renewal, b pki.Bundle, err error) {
	err = s.view(func(t *tx) (err error) {
		if r, err = t.examine(shown); err != nil {
			return err
		}
		b, err = t.folder(nil)
		return err
	})
	if err != nil || !r.isNews {
		return r, b, err
	}
	return r, b, s.update(func(t *tx) error {
		if r.record.Trust == "" { // It was on no record, so the ledger's list has not been searched for it.
			if err := t.unsettle(); err != nil {
				return err
			}
		}
		return t.recordCertificates(r.Subject, r.record)
	})
}

// renew signs the successor of a certificate. If the file has not just taken in the ledger's list, the successor
// names the certificate as a parent.
func (s *Store) renew(shown *x509.Certificate, key crypto.PublicKey, listRead bool) (b pki.Bundle, err error) {
	err = s.update(func(t *tx) error {
		r, err := t.examine(shown)
		if err != nil {
			return err
		}
		c := r.record
		request := pki.Request{Identity: r.identity(c.Pools), Hosts: c.Hosts, Lifetime: c.Lifetime, Origin: pki.Origin{Enrolled: c.Enrolled}}
		request.SerialPrefix, _ = pki.PrefixOf(c.Serial) // examine has checked.
		if !listRead {
			if request.Origin.Parents = registry.Union(c.Parents, []string{c.Serial}); len(request.Origin.Parents) > maxParents {
				return fmt.Errorf("%w once it has renewed a server %d times without", errNeedsLedger, maxParents)
			}
			if err := t.unsettle(); err != nil {
				return err
			}
		}
		b, err = t.sign(r.holder, request, key, false)
		return err
	})
	return b, err
}

// renew answers the holder of a verified certificate, which the ledger may list though the file has it as good. So it
// signs only after it has read that list. The exception is a server that is near expiry: brokers whose certificates ran
// out in an outage could never bring the ledger back.
func (s *Server) renew(ctx context.Context, shown *x509.Certificate, key crypto.PublicKey, forced bool) (pki.Bundle, error) {
	r, folder, err := s.Store.receive(shown)
	if err != nil || !r.due && !forced {
		return folder, err
	}
	_, err = s.lastSyncErr()
	if listWasRead(err) || forced || r.urgent { // The rest don't each hold a socket while the ledger is away.
		err = s.awaitSync(ctx, syncWait)
	}
	switch {
	case listWasRead(err), r.urgent && pki.Role(r.Role).Serves():
		return s.Store.renew(shown, key, listWasRead(err))
	case forced || r.urgent || r.fromLater:
		return pki.Bundle{}, fmt.Errorf("%w to tell whether this certificate is revoked: %w", errNeedsLedger, err)
	}
	return folder, nil
}
