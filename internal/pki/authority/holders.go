package authority

import (
	"cmp"
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"slices"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/pki"
)

const (
	// MinLifetime leaves room to renew.
	MinLifetime = time.Minute
	// maxCertificates bounds one holder's unexpired certificates, all of which revoking it must list.
	maxCertificates = 32
	// maxListed bounds a request's pools, and its hosts.
	maxListed = 64
)

// holder is one identity as it is stored.
type holder struct {
	pki.Request
	Certificates []certificate // Oldest first. The expired are dropped when another is added.
	// Stages has, for each enrolment, the stage of the newest certificate that it is known to have. A name may be enrolled
	// in several places. Stage is that of all the certificates from before enrolments were told apart.
	Stages      map[string]int `json:",omitempty"`
	Stage       int
	Revocations int  `json:",omitempty"`
	Freed       mark `json:",omitempty"` // When an operator last revoked the name.
}

// family depends on the CA, or a new one would issue what an old one's revocations name.
func (h *holder) family(ca keyPair, revocations int) string {
	return pki.Family(fmt.Sprint(ca.Cert, keyOf(h.Identity), "/", revocations))
}

// families returns a holder's, under each CA that is trusted, after so many revocations.
func (t *tx) families(h *holder, revocations int) []string {
	return apipb.Each(t.head.CAs, func(ca keyPair) string { return h.family(ca, revocations) })
}

// tagOf is the part of a serial number, after its family, that names an enrolment.
func tagOf(enrolment string) string { return cmp.Or(enrolment, "00000000")[:8] }

// tellApart gives each certificate from before enrolments were told apart an enrolment of its own, since any may be in use
// in a place of its own. A node's or a broker's name is one machine's, so theirs stay together.
func (h *holder) tellApart() {
	for i, c := range h.Certificates {
		if c.Enrolment == "" && h.Role != pki.Node && h.Role != pki.Broker {
			h.Certificates[i].Enrolment = c.Key
			h.reach(c.Key, min(c.Stage, h.Stage))
		}
	}
}

// UnmarshalJSON also migrates a holder of an earlier release.
func (h *holder) UnmarshalJSON(data []byte) error {
	type stored holder
	err := json.Unmarshal(data, (*stored)(h))
	h.tellApart()
	return err
}

func (h *holder) stageOf(c certificate) int {
	if c.Enrolment == "" {
		return h.Stage
	}
	return h.Stages[c.Enrolment]
}

// reach notes that an enrolment has a certificate of some stage.
func (h *holder) reach(enrolment string, stage int) {
	if enrolment == "" {
		h.Stage = max(h.Stage, stage)
		return
	}
	stages := map[string]int{enrolment: max(h.Stages[enrolment], stage)}
	for _, c := range h.Certificates { // Those that have no certificate left are dropped.
		if c.Enrolment != "" && c.Enrolment != enrolment {
			stages[c.Enrolment] = h.Stages[c.Enrolment]
		}
	}
	h.Stages = stages
}

type certificate struct {
	Serial          string
	Key             string // A digest of the public key.
	Issued, Expires time.Time
	Stage           int // The head's, when it was issued.
	Revoked         bool
	Enrolment       string   `json:",omitempty"` // The Key of the first certificate, from which this one was renewed.
	Left            bool     `json:",omitempty"` // Its holder has shown a later one, which a restore has lost, and must enrol again.
	Replaced        bool     `json:",omitempty"` // It was Left, and the name has enrolled since.
	Lost            bool     `json:",omitempty"` // It is Left, and on record only because it was shown: a restore has lost it.
	FallsWith       []string `json:",omitempty"` // Entries that revoke it too, until the ledger's list has been read.
}

func (c certificate) good(now time.Time) bool { return !c.Revoked && now.Before(c.Expires) }

// precedes reports whether a serial that is on no record is of the same enrolment.
func (c certificate) precedes(serial string) bool { return pki.TagOf(serial) == tagOf(c.Enrolment) }

// due leaves two thirds of a life in which to notice that renewal fails.
func (c certificate) due(t *tx) bool {
	return c.Stage != t.head.Stage || t.now.Sub(c.Issued) >= c.Expires.Sub(c.Issued)/3
}

func keyOf(id pki.Identity) string { return string(id.Role) + "/" + id.Name }

func digest(b []byte) string {
	sum := sha256.Sum256(b)
	return hex.EncodeToString(sum[:])
}

func digestKey(key crypto.PublicKey) string {
	der, _ := x509.MarshalPKIXPublicKey(key) // Signing fails for a key that can't be written.
	return digest(der)
}

// checkRequest names what is wrong with r.
func checkRequest(r pki.Request) error {
	errs := []error{r.Check(), apipb.CheckName("name", r.Name)}
	for _, pool := range r.Pools {
		if pool != pki.AnyPool {
			errs = append(errs, apipb.CheckName("pools", pool))
		}
	}
	for _, host := range r.Hosts {
		if net.ParseIP(host) == nil {
			errs = append(errs, apipb.CheckName("hosts", host))
		}
	}
	switch err := cmp.Or(errs...); {
	case err != nil:
		return RefusalError{err}
	case r.Role == pki.Authority:
		return refuse("role: only the authority itself has that one")
	case len(r.Pools) > maxListed || len(r.Hosts) > maxListed:
		return refuse("pools and hosts: at most %d of each", maxListed)
	case len(r.Hosts) > 0 && !r.Role.Serves():
		return refuse("hosts: only a broker or a scheduler has any")
	case r.Lifetime != 0 && r.Lifetime < MinLifetime:
		return refuse("lifetime: must be at least %v", MinLifetime)
	}
	return nil
}

// sign gives h one more certificate, and stores h.
func (t *tx) sign(h *holder, enrolment string, key crypto.PublicKey) ([]byte, error) {
	h.Certificates = slices.DeleteFunc(h.Certificates, func(c certificate) bool { return !c.good(t.now) })
	if len(h.Certificates) >= maxCertificates {
		return nil, refuse("%v has %d unexpired certificates; revoke it, and enrol it again", h.Identity, maxCertificates)
	}
	ca, err := t.head.signer()
	if err != nil {
		return nil, err
	}
	for slices.ContainsFunc(t.families(h, h.Revocations), t.lists) {
		h.Revocations++
	}
	h.SerialBegins = h.family(t.head.signing(), h.Revocations) + tagOf(enrolment)
	pem, err := ca.Sign(h.Request, key)
	if err != nil {
		return nil, err
	}
	certs, err := pki.ParseCertificates(pem)
	if err != nil {
		return nil, err
	}
	h.Certificates = append(h.Certificates, certificate{
		Serial: pki.Serial(certs[0]), Key: digestKey(key), Issued: t.now, Expires: certs[0].NotAfter, Stage: t.head.Stage, Enrolment: enrolment,
	})
	return pem, t.put(holdersBucket, keyOf(h.Identity), h)
}

// admit makes r the terms of a holder, which may have older certificates, and signs for it.
func (t *tx) admit(r pki.Request, key crypto.PublicKey) (pki.Bundle, error) {
	var h holder
	if _, err := t.get(holdersBucket, keyOf(r.Identity), &h); err != nil {
		return pki.Bundle{}, err
	}
	// An older certificate renews on the holder's terms, so it would gain the new pools.
	if !slices.Equal(distinct(h.Pools), distinct(r.Pools)) && h.active(t.now) {
		return pki.Bundle{}, refuse("%v has the pools %v; revoke it first, or use another name", h.Identity, h.Pools)
	}
	h.Request = r
	h.replaceOneLeft()
	h.reach(digestKey(key), t.head.Stage)
	cert, err := t.sign(&h, digestKey(key), key)
	if err == nil && r.Role == pki.Node {
		err = t.noteSpent()
	}
	if err != nil {
		return pki.Bundle{}, err
	}
	return t.folder(cert)
}

// replaceOneLeft takes a new enrolment for that of a holder which was told to enrol again, so that no rotation waits for its old one.
func (h *holder) replaceOneLeft() {
	at := slices.IndexFunc(h.Certificates, func(c certificate) bool { return c.Left && !c.Replaced })
	for i, c := range h.Certificates {
		if at >= 0 && c.Left && c.Enrolment == h.Certificates[at].Enrolment {
			h.Certificates[i].Replaced = true
		}
	}
}

func (h *holder) active(now time.Time) bool {
	return slices.ContainsFunc(h.Certificates, func(c certificate) bool { return c.good(now) })
}

// folder returns what a holder is sent along with a certificate, which may be nil.
func (t *tx) folder(cert []byte) (pki.Bundle, error) {
	b := pki.Bundle{CA: t.head.trust(), Cert: cert, Revoked: []byte{}}
	return b, t.Bucket([]byte(revokedServersBucket)).ForEach(func(serial, _ []byte) error {
		b.Revoked = append(append(b.Revoked, serial...), '\n')
		return nil
	})
}

// Issue makes a key here, and a certificate for it.
func (s *Store) Issue(r pki.Request) (b pki.Bundle, err error) {
	key, keyPEM, err := pki.NewKey()
	if err := cmp.Or(err, checkRequest(r)); err != nil {
		return b, err
	}
	err = s.update(func(t *tx) (err error) {
		b, err = t.admit(r, key.Public())
		return err
	})
	b.Key = keyPEM
	return b, err
}

// answerRenewal answers the holder of a verified certificate. It writes only if something changes, which is rare.
// Before it signs it calls readList, which reports whether the file has just taken in the ledger's revocations.
func (s *Store) answerRenewal(shown *x509.Certificate, key crypto.PublicKey, now bool, readList func() bool) (b pki.Bundle, err error) {
	signs, changes, left := false, false, false
	err = s.view(func(t *tx) error {
		h, c, err := t.find(shown)
		left = errors.As(err, new(RefusalError)) && (h.markLeft(shown) || t.hasLost(&h, shown))
		signs = now || c.due(t) || h.outgrew(shown)
		if changes = signs || c.Stage > h.stageOf(c); err == nil && !changes {
			b, err = t.folder(nil)
		}
		return err
	})
	if left {
		err = cmp.Or(s.noteLeft(shown), err)
	}
	if err != nil || !changes {
		return b, err
	}
	listRead := signs && readList()
	err = s.update(func(t *tx) error {
		h, c, err := t.find(shown)
		if err != nil {
			return err
		}
		var cert []byte
		if h.reach(c.Enrolment, c.Stage); now || c.due(t) || h.outgrew(shown) {
			if cert, err = t.sign(&h, c.Enrolment, key); err == nil && !listRead {
				err = t.takeOnTrust(&h, shown, c.FallsWith)
			}
		} else {
			err = t.put(holdersBucket, keyOf(h.Identity), h)
		}
		if err == nil {
			b, err = t.folder(cert)
		}
		return err
	})
	return b, err
}

// noteLeft stores what markLeft or hasLost finds, so that a rotation waits for that holder.
func (s *Store) noteLeft(shown *x509.Certificate) error {
	return s.update(func(t *tx) error {
		h, _, _ := t.find(shown) // It has been refused.
		switch marked := h.markLeft(shown); {
		case t.hasLost(&h, shown):
		case marked:
			return t.put(holdersBucket, keyOf(h.Identity), h)
		default:
			return nil
		}
		if len(h.Certificates) == 0 {
			h.Identity, _ = pki.IdentityOf(shown) // hasLost has read it.
		}
		key := digestKey(shown.PublicKey)
		lost := certificate{Serial: pki.Serial(shown), Key: key, Issued: t.now, Expires: shown.NotAfter, Enrolment: key, Left: true, Lost: true}
		if i := slices.IndexFunc(h.Certificates, func(c certificate) bool { return c.precedes(lost.Serial) }); i >= 0 {
			lost.Enrolment, lost.Replaced = h.Certificates[i].Enrolment, h.Certificates[i].Replaced
		}
		h.Certificates = append(h.Certificates, lost)
		return cmp.Or(t.takeOnTrust(&h, shown, nil), t.noteRestored(shown.NotBefore.Add(pki.Backdate+time.Second)))
	})
}

// hasLost reports whether the file knows nothing of a certificate, and of no revocation of it or of an earlier one of its enrolment.
func (t *tx) hasLost(h *holder, shown *x509.Certificate) bool {
	id, err := pki.IdentityOf(shown)
	serial := pki.Serial(shown)
	known := func(c certificate) bool { return c.Serial == serial || c.Revoked && c.precedes(serial) }
	return err == nil && checkRequest(pki.Request{Identity: id}) == nil && len(h.Certificates) < maxCertificates/2 &&
		!slices.ContainsFunc(h.Certificates, known) && !slices.ContainsFunc(pki.EntriesOf(shown), t.lists)
}

// markLeft marks the certificates that came before one which is on no record, and reports whether any was unmarked.
func (h *holder) markLeft(shown *x509.Certificate) (marked bool) {
	serial := pki.Serial(shown)
	if slices.ContainsFunc(h.Certificates, func(c certificate) bool { return c.Serial == serial }) {
		return false
	}
	for i, c := range h.Certificates {
		if c.precedes(serial) && !c.Left {
			h.Certificates[i].Left, marked = true, true
		}
	}
	return marked
}

func (t *tx) find(shown *x509.Certificate) (h holder, c certificate, err error) {
	id, err := pki.IdentityOf(shown)
	if err == nil {
		_, err = t.get(holdersBucket, keyOf(id), &h)
	}
	if err != nil {
		return h, c, err
	}
	serial := pki.Serial(shown)
	if i := slices.IndexFunc(h.Certificates, func(c certificate) bool { return c.Serial == serial && c.good(t.now) && !c.Lost }); i >= 0 {
		return h, h.Certificates[i], nil
	}
	return h, c, refuse("this certificate of %v is revoked, or the authority has no record of it; enrol again", id)
}

// State is how a holder stands.
type State string

// The states.
const (
	Good    State = "good"
	Lagging State = "behind" // It has not renewed since the last step of a rotation, or a restore has lost it.
	Expired State = "expired"
	Revoked State = "revoked"
)

// Holder is one identity, and its newest certificate that is behind, or else that is good, or else its newest.
type Holder struct {
	pki.Identity
	State           State
	Serial          string
	Issued, Expires time.Time
}

// Holders returns every identity, by role and name.
func (s *Store) Holders() (list []Holder, err error) {
	err = s.view(func(t *tx) (err error) {
		list, err = t.holders()
		return err
	})
	return list, err
}

func (t *tx) holders() ([]Holder, error) {
	entries, err := all[holder](t, holdersBucket)
	if err != nil {
		return nil, err
	}
	list := make([]Holder, len(entries))
	for i, e := range entries {
		h, state := e.value, Good
		c := h.Certificates[len(h.Certificates)-1]
		for _, each := range h.Certificates {
			switch lags := !each.Replaced && (each.Lost || h.stageOf(each) < t.head.Stage); {
			case each.good(t.now) && lags:
				c, state = each, Lagging
			case each.good(t.now) && state != Lagging:
				c = each
			}
		}
		switch {
		case c.Revoked:
			state = Revoked
		case !c.good(t.now):
			state = Expired
		}
		list[i] = Holder{h.Identity, state, c.Serial, c.Issued, c.Expires}
	}
	return list, nil
}
