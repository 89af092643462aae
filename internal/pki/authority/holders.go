package authority

import (
	"cmp"
	"crypto"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"net"
	"slices"
	"time"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
)

const (
	// MinLifetime leaves room to renew.
	MinLifetime = time.Minute
	// maxCertificates bounds one holder's good certificates.
	maxCertificates = registry.MaxCertificates / 2
	// maxListed bounds a request's pools, and its hosts.
	maxListed = 64
)

// holder is a holder's row. It has no certificates if there is none.
type holder registry.Holder

func (t *tx) holder(who registry.Subject) (holder, error) {
	row, err := t.row(registry.HolderKeys + who.String())
	if row.Holder == nil {
		return holder{Subject: who}, err
	}
	return holder(*row.Holder), err
}

// recordCertificates adds to what is known of some certificates.
func (t *tx) recordCertificates(who registry.Subject, certificates ...registry.Certificate) error {
	return t.record(registry.Row{Holder: &registry.Holder{Subject: who, Certificates: certificates}})
}

func (h holder) identity(pools []string) pki.Identity {
	return pki.Identity{Role: pki.Role(h.Role), Name: h.Name, Pools: pools}
}

// isGood also rules out a certificate whose CA is gone. The ledger has many of those once a lost CA has been replaced.
func (t *tx) isGood(c registry.Certificate) bool {
	return !c.Revoked && t.now < c.Expires && (c.Issuer == "" || slices.Contains(t.issuers(), c.Issuer))
}

func (t *tx) good(h holder) []registry.Certificate {
	return slices.DeleteFunc(slices.Clone(h.Certificates), func(c registry.Certificate) bool { return !t.isGood(c) })
}

// after returns at, or the earliest time that is later than all of h's certificates if the clock has not passed those.
func (h holder) after(at registry.Time) registry.Time {
	for _, c := range h.Certificates {
		at = max(at, c.Issued+1, c.Enrolled+1)
	}
	return at
}

// enrolmentOf returns the records of a certificate and of those that it renews or that renew it, oldest first.
func (h holder) enrolmentOf(serial string) []registry.Certificate {
	prefix, _ := pki.PrefixOf(serial) // Only those that have one are good.
	return slices.DeleteFunc(slices.Clone(h.Certificates), func(c registry.Certificate) bool {
		other, _ := pki.PrefixOf(c.Serial)
		return other.Enrolment != prefix.Enrolment
	})
}

// lags reports whether the place that holds a certificate has yet to show one that came with the present CAs.
func (h holder) lags(serial, trustID string) bool {
	for _, c := range slices.Backward(h.enrolmentOf(serial)) {
		if c.Shown {
			return c.Trust != trustID
		}
	}
	return true
}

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

// sign gives h one more certificate. shown says that its holder is taken to receive it.
func (t *tx) sign(h holder, r pki.Request, key crypto.PublicKey, shown bool) (pki.Bundle, error) {
	if len(t.good(h)) >= maxCertificates {
		return pki.Bundle{}, refuse("%v has %d unexpired certificates; revoke it, and enrol it again", r.Identity, maxCertificates)
	}
	ca, err := t.head.signer()
	if err != nil {
		return pki.Bundle{}, err
	}
	pem, err := ca.Sign(r, key)
	if err != nil {
		return pki.Bundle{}, err
	}
	certs, err := pki.ParseCertificates(pem)
	if err != nil {
		return pki.Bundle{}, err
	}
	c := recordOf(certs[0])
	c.Lifetime, c.Issued, c.Trust, c.Shown = cmp.Or(r.Lifetime, pki.DefaultLifetime), h.after(t.now), t.head.trustID(), shown
	if err := t.recordCertificates(h.Subject, c); err != nil {
		return pki.Bundle{}, err
	}
	return t.folder(pem)
}

// recordOf returns what a certificate says of itself.
func recordOf(cert *x509.Certificate) registry.Certificate {
	origin, signed := pki.OriginOf(cert), cert.NotBefore.Add(pki.Backdate)
	hosts := slices.DeleteFunc(slices.Clone(cert.DNSNames), func(host string) bool { return host == pki.MetricsHost })
	return registry.Certificate{
		Serial: pki.Serial(cert), Key: digestKey(cert.PublicKey), Issuer: issuerID(cert.RawIssuer, cert.AuthorityKeyId),
		Pools: registry.Union(cert.Subject.Organization), Hosts: registry.Union(hosts, apipb.Each(cert.IPAddresses, net.IP.String)),
		Lifetime: max(cert.NotAfter.Sub(signed), MinLifetime),
		Enrolled: origin.Enrolled, Issued: registry.TimeOf(signed), Expires: registry.TimeOf(cert.NotAfter), Parents: origin.Parents,
	}
}

// admit begins an enrolment. The name may have others.
func (t *tx) admit(r pki.Request, key crypto.PublicKey) (pki.Bundle, error) {
	h, err := t.holder(r.Subject())
	if err != nil {
		return pki.Bundle{}, err
	}
	// Whoever gives a name other pools means the old ones to end, and the older certificates would keep them.
	if good := t.good(h); len(good) > 0 && !slices.Equal(good[len(good)-1].Pools, registry.Union(r.Pools)) {
		return pki.Bundle{}, refuse("%v has the pools %v; revoke it first, or use another name", r.Identity, good[len(good)-1].Pools)
	}
	revocation, err := t.revocation(h.Subject)
	if err != nil {
		return pki.Bundle{}, err
	}
	r.SerialPrefix, r.Origin = pki.NewSerialPrefix(digestKey(key)), pki.Origin{Enrolled: max(t.now, revocation.Before)}
	return t.sign(h, r, key, true)
}

// Issue makes a key here, and a certificate for it.
func (s *Store) Issue(r pki.Request) (b pki.Bundle, err error) {
	if err := checkRequest(r); err != nil {
		return b, err
	}
	key, keyPEM, err := pki.NewKey()
	if err != nil {
		return b, err
	}
	err = s.update(func(t *tx) (err error) {
		b, err = t.admit(r, key.Public())
		return err
	})
	b.Key = keyPEM
	return b, err
}

// State is how a holder stands.
type State string

// The states.
const (
	Good    State = "good"
	Lagging State = "behind" // It has not renewed since the last step of a rotation, or since a restore lost its record.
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
	rows, err := all[registry.Row](t, registryBucket, registry.HolderKeys)
	trustID := t.head.trustID()
	return apipb.Each(rows, func(e entry[registry.Row]) Holder { return t.standing(holder(*e.value.Holder), trustID) }), err
}

func (t *tx) standing(h holder, trustID string) Holder {
	c, state := h.Certificates[len(h.Certificates)-1], Expired
	if c.Revoked {
		state = Revoked
	}
	for _, each := range t.good(h) {
		if h.lags(each.Serial, trustID) {
			c, state = each, Lagging
		} else if state != Lagging {
			c, state = each, Good
		}
	}
	return Holder{h.identity(c.Pools), state, c.Serial, c.Issued.Time(), c.Expires.Time()}
}
