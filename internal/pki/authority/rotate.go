package authority

import (
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"sync"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
)

// Phase is how far the replacement of a CA has come. Each phase begins only once every holder has taken the one
// before, so any two holders trust each other throughout.
type Phase int

// The phases, in order.
const (
	Steady   Phase = iota // One CA.
	Trusting              // The new CA is trusted, and the old one signs.
	Signing               // The new CA signs, and the old one is trusted.
	phases
)

type head struct {
	Format int
	CAs    []keyPair // Oldest first. Two, unless the phase is Steady.
	Stage  int       // Counts changes of phase.
	Served bool      `json:",omitempty"` // A server has run on the file.
	// Converted is set in a file that release 0.3.0 has had.
	Converted *conversion `json:",omitempty"`
}

type keyPair struct{ Cert, Key string }

func newKeyPair(ca *pki.CA) (keyPair, error) {
	key, err := ca.KeyPEM()
	return keyPair{string(ca.PEM()), string(key)}, err
}

func (h head) phase() Phase { return Phase(h.Stage) % phases }

func (h head) signing() keyPair {
	if h.phase() == Signing {
		return h.CAs[1]
	}
	return h.CAs[0]
}

func (h head) signer() (*pki.CA, error) {
	pair := h.signing()
	return pki.ParseCA([]byte(pair.Cert), []byte(pair.Key))
}

func (h head) trust() (pem []byte) {
	for _, pair := range h.CAs {
		pem = append(pem, pair.Cert...)
	}
	return pem
}

// trustID differs between any two phases. Unlike the count of them, it means the same after a restore.
func (h head) trustID() string { return digest(append(h.trust(), h.signing().Cert...))[:idLength] }

// issuerID names a CA by what the certificates that it signs say of it.
func issuerID(subject, keyID []byte) string { return digest(slices.Concat(subject, keyID))[:idLength] }

// issuerIDs has that of each CA that is trusted, oldest first.
func (h head) issuerIDs() []string {
	cas, _ := pki.ParseCertificates(h.trust()) // Each was parsed before it was stored.
	return apipb.Each(cas, func(ca *x509.Certificate) string { return issuerID(ca.RawSubject, ca.SubjectKeyId) })
}

// BehindError is why a rotation can't go on yet.
type BehindError []pki.Identity

func (b BehindError) Error() string {
	const shown = 5
	var names []string
	for _, id := range b[:min(len(b), shown)] {
		names = append(names, id.String())
	}
	if len(b) > shown {
		names = append(names, fmt.Sprintf("%d more", len(b)-shown))
	}
	return "these have not renewed since the last step: " + strings.Join(names, ", ")
}

// Rotate takes one step in replacing the CA, and returns the phase that it begins. next may be given only at the
// first step; nil means a fresh one. With force it shuts out the holders that are behind.
func (s *Store) Rotate(next *pki.CA, force bool) (phase Phase, err error) {
	err = s.update(func(t *tx) error {
		err := t.advance(next, force)
		phase = t.head.phase()
		return err
	})
	return phase, err
}

func (t *tx) advance(next *pki.CA, force bool) error {
	if err := t.step(next, force); err != nil {
		return err
	}
	t.head.Stage++
	t.issuers = sync.OnceValue(t.head.issuerIDs)
	return t.put(headBucket, headKey, t.head)
}

// laterTrustIDs returns that of each phase that is left of a rotation.
func (h head) laterTrustIDs() (ids []string) {
	for h.phase() != Steady {
		if h.Stage++; h.phase() == Steady {
			h.CAs = h.CAs[1:]
		}
		ids = append(ids, h.trustID())
	}
	return ids
}

// repeatLostSteps takes a row of the file's and the ledger's. A certificate that only the ledger has, and that came with a later phase's
// CAs, shows that the file was put back. Left so, it would have the fleet trust a CA that was dropped.
func (t *tx) repeatLostSteps(ours, theirs registry.Row) (err error) {
	if theirs.Holder == nil {
		return nil
	}
	for _, c := range theirs.Holder.Certificates {
		known := func(own registry.Certificate) bool { return own.Serial == c.Serial && own.Trust == c.Trust }
		if t.now >= c.Expires || ours.Holder != nil && slices.ContainsFunc(ours.Holder.Certificates, known) {
			continue
		}
		for steps := slices.Index(t.head.laterTrustIDs(), c.Trust) + 1; steps > 0 && err == nil; steps-- {
			err = t.advance(nil, true)
		}
	}
	return err
}

func (t *tx) step(next *pki.CA, force bool) (err error) {
	if t.head.phase() == Steady {
		return t.trustAlso(next)
	}
	if next != nil {
		return refuse("a rotation is under way, and has its new CA already")
	}
	holders, err := t.holders()
	if err != nil {
		return err
	}
	var behind BehindError
	for _, h := range holders {
		if h.State == Lagging {
			behind = append(behind, h.Identity)
		}
	}
	if len(behind) > 0 && !force {
		return behind
	}
	if t.head.phase() == Signing {
		t.head.CAs = t.head.CAs[1:]
		return nil
	}
	return t.dropTokens(func(invitation) bool { return true }) // Only a client checks which CA a token was made under.
}

func (t *tx) trustAlso(next *pki.CA) error {
	old, err := t.head.signer()
	if err == nil && next == nil {
		next, err = pki.NewCA()
	}
	if err != nil {
		return err
	}
	// Open connections are matched with their CA by its subject.
	if subject := next.Certificate().Subject.String(); subject == old.Certificate().Subject.String() {
		return refuse("the new CA needs a subject of its own, and %q is the old one's", subject)
	}
	pair, err := newKeyPair(next)
	t.head.CAs = append(t.head.CAs, pair)
	return err
}
