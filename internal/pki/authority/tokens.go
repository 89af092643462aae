package authority

import (
	"cmp"
	"crypto"
	"crypto/rand"
	"crypto/sha256"
	"crypto/subtle"
	"crypto/x509"
	"encoding/base32"
	"errors"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/internal/base/config"
	"sublet.example/sublet/internal/pki"
)

const (
	tokenPrefix = "sublet1"
	idLength    = 12
	// MaxTokenLife bounds how long a token that leaks is of use.
	MaxTokenLife = 90 * 24 * time.Hour
)

var plain = base32.StdEncoding.WithPadding(base32.NoPadding)

// Token is what a new holder needs, as one word: sublet1/ROLE/NAME/HOST:PORT/PIN/SECRET. The pin is a digest of the
// CA's certificate, so the secret is shown to none but the authority.
type Token struct {
	Role                 pki.Role // This and Name only inform: the authority goes by its own record.
	Name                 string   // Empty for any node.
	Address, Pin, Secret string
}

// Fits reports whether t could have enrolled id.
func (t Token) Fits(id pki.Identity) bool {
	return id.Role == t.Role && (t.Name == "" || t.Name == id.Name)
}

func pinOf(ca *x509.Certificate) string {
	sum := sha256.Sum256(ca.Raw)
	return plain.EncodeToString(sum[:])
}

// Text returns the token, secret included.
func (t Token) Text() string {
	return strings.Join([]string{tokenPrefix, string(t.Role), t.Name, t.Address, t.Pin, t.Secret}, "/")
}

// ParseToken undoes Text. Its error quotes nothing.
func ParseToken(text string) (Token, error) {
	parts := strings.Split(strings.Trim(text, " \t\r\n\ufeff"), "/")
	if len(parts) != 6 || parts[0] != tokenPrefix || (config.Addresses{parts[3]}).Validate() != nil ||
		len(parts[4]) != plain.EncodedLen(sha256.Size) || parts[5] == "" {
		return Token{}, errors.New("it is not a whole join token, as 'sublet pki token create' prints one")
	}
	return Token{pki.Role(parts[1]), parts[2], parts[3], parts[4], parts[5]}, nil
}

// Invitation is the authority's record of a token. One with a name is good once, for that name. One without is for
// any number of nodes, but never for a name that is in use, so no node can become another.
type Invitation struct {
	ID string
	pki.Request
	Expires time.Time
	Uses    int
}

type invitation struct {
	Invitation
	Digest string // Of the secret.
	Key    string // A digest of the key that last used it.
	Made   mark
}

// Invite makes a token that lasts for ttl, for the authority at an address.
func (s *Store) Invite(r pki.Request, ttl time.Duration, address string) (token Token, err error) {
	probe := r
	if r.Role == pki.Node {
		probe.Name = cmp.Or(r.Name, "any")
	}
	switch {
	case probe.Name == "":
		return token, refuse("name: a %s's token needs one", r.Role)
	case ttl <= 0 || ttl > MaxTokenLife:
		return token, refuse("ttl: must be above 0, and at most %v", MaxTokenLife)
	}
	if err := checkRequest(probe); err != nil {
		return token, err
	}
	token = Token{Role: r.Role, Name: r.Name, Address: address, Secret: rand.Text()}
	err = s.update(func(t *tx) error {
		ca, err := t.head.signer()
		if err != nil {
			return err
		}
		token.Pin = pinOf(ca.Certificate())
		sum := digest([]byte(token.Secret))
		record := invitation{Invitation: Invitation{ID: sum[:idLength], Request: r, Expires: t.now.Add(ttl)}, Digest: sum, Made: mark(t.now.UnixNano())}
		return cmp.Or(t.dropTokens(func(i invitation) bool { return !t.now.Before(i.Expires) }), t.put(tokensBucket, record.ID, record))
	})
	return token, err
}

func (t *tx) dropTokens(match func(invitation) bool) error {
	entries, err := all[invitation](t, tokensBucket)
	for _, e := range entries {
		if match(e.value) {
			err = cmp.Or(err, t.delete(tokensBucket, e.key))
		}
	}
	return err
}

// Invitations returns the tokens that can still be used.
func (s *Store) Invitations() (list []Invitation, err error) {
	err = s.view(func(t *tx) error {
		entries, err := all[invitation](t, tokensBucket)
		for _, e := range entries {
			if i := e.value.Invitation; t.now.Before(i.Expires) && (i.Name == "" || i.Uses == 0) {
				list = append(list, i)
			}
		}
		return err
	})
	return list, err
}

// Withdraw ends a token early. What it has enrolled stays.
func (s *Store) Withdraw(id string) error {
	return s.update(func(t *tx) error {
		if found, err := t.get(tokensBucket, id, new(invitation)); !found {
			return cmp.Or(err, refuse("no token has the id %q", id))
		}
		return cmp.Or(t.delete(tokensBucket, id), t.noteSpent())
	})
}

func (t *tx) invitation(secret string) (i invitation, err error) {
	sum := digest([]byte(secret))
	if _, err := t.get(tokensBucket, sum[:idLength], &i); err != nil {
		return i, err
	}
	if subtle.ConstantTimeCompare([]byte(sum), []byte(i.Digest)) == 0 || !t.now.Before(i.Expires) {
		return i, refuse("the token is unknown, withdrawn or expired")
	}
	return i, nil
}

func (s *Store) enrol(secret, name string, key crypto.PublicKey) (b pki.Bundle, err error) {
	// A stranger never takes the writers' lock.
	if err := s.view(func(t *tx) error { _, err := t.invitation(secret); return err }); err != nil {
		return b, err
	}
	err = s.update(func(t *tx) error {
		i, err := t.invitation(secret)
		if err != nil {
			return err
		}
		r := i.Request
		r.Name = cmp.Or(r.Name, name)
		if err := cmp.Or(checkRequest(r), t.mayUse(i, r.Identity, digestKey(key)), s.vouchFor(t, i)); err != nil {
			return err
		}
		if b, err = t.admit(r, key); err != nil {
			return err
		}
		i.Uses, i.Key = i.Uses+1, digestKey(key)
		if i.Name != "" {
			err = t.noteSpent()
		}
		return cmp.Or(err, t.put(tokensBucket, i.ID, i))
	})
	return b, err
}

// mayUse lets the same key ask again, since an answer can be lost.
func (t *tx) mayUse(i invitation, id pki.Identity, key string) error {
	if i.Name != "" {
		if i.Uses > 0 && i.Key != key {
			return refuse("the token has been used")
		}
		return nil
	}
	var h holder
	if _, err := t.get(holdersBucket, keyOf(id), &h); err != nil {
		return err
	}
	if slices.ContainsFunc(h.Certificates, func(c certificate) bool { return c.good(t.now) && !c.Lost && c.Key != key }) { // See names.go for those.
		return refuse("%v is enrolled already; if this machine replaces it, run 'sublet pki revoke node %s' first", id, id.Name)
	}
	return nil
}
