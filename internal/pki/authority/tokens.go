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
	"sublet.example/sublet/internal/pki/registry"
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
	Made   registry.Time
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
	err = s.transact(write, func(t *tx) error { // Tokens are alike in both formats, so a server of 0.3.0 goes on working.
		ca, err := t.head.signer()
		if err != nil {
			return err
		}
		revocation, err := t.revocation(r.Subject())
		if err != nil {
			return err
		}
		if err := t.dropTokens(func(i invitation) bool { return i.expired(t.now) }); err != nil {
			return err
		}
		token.Pin = pinOf(ca.Certificate())
		sum := digest([]byte(token.Secret))
		public := Invitation{ID: sum[:idLength], Request: r, Expires: t.now.Add(ttl).Time()}
		return t.put(tokensBucket, public.ID, invitation{public, sum, max(t.now, revocation.Before)})
	})
	return token, err
}

func (i invitation) expired(now registry.Time) bool { return now >= registry.TimeOf(i.Expires) }

// spend records that only a key may use the token again, or none if the key is empty.
func (t *tx) spend(i invitation, key string) error {
	return t.record(registry.Row{Token: &registry.SpentToken{ID: i.ID, Key: key, Expires: registry.TimeOf(i.Expires)}})
}

func (t *tx) dropTokens(match func(invitation) bool) error {
	entries, err := all[invitation](t, tokensBucket, "")
	if err != nil {
		return err
	}
	for _, e := range entries {
		if !match(e.value) {
			continue
		}
		if err := t.delete(tokensBucket, e.key); err != nil {
			return err
		}
	}
	return nil
}

var errNoSuchToken = refuse("the token is unknown, withdrawn or expired")

// checkUse refuses a token that a key may not use. A restored file has tokens that only the registry knows to be dead.
// The key that has used a token may ask again, since an answer can be lost.
func (t *tx) checkUse(i invitation, key string) error {
	spent, err := t.row(registry.TokenKeys + i.ID)
	if err != nil {
		return err
	}
	revocation, err := t.revocation(i.Subject())
	switch {
	case err != nil:
		return err
	case i.expired(t.now) || i.Made < revocation.Before || spent.Token != nil && spent.Token.Key == "":
		return errNoSuchToken
	case spent.Token != nil && spent.Token.Key != key:
		return refuse("the token has been used")
	}
	return nil
}

// Invitations returns the tokens that can still be used.
func (s *Store) Invitations() (list []Invitation, err error) {
	err = s.view(func(t *tx) error {
		entries, err := all[invitation](t, tokensBucket, "")
		for _, e := range entries {
			if err := t.checkUse(e.value, ""); err == nil {
				list = append(list, e.value.Invitation)
			} else if !errors.As(err, new(RefusalError)) {
				return err
			}
		}
		return err
	})
	return list, err
}

// Withdraw ends a token early. What it has enrolled stays.
func (s *Store) Withdraw(id string) error {
	return s.update(func(t *tx) error {
		var i invitation
		if found, err := t.get(tokensBucket, id, &i); !found || err != nil {
			return cmp.Or(err, refuse("no token has the id %q", id))
		}
		if err := t.delete(tokensBucket, id); err != nil {
			return err
		}
		return t.spend(i, "")
	})
}

// invitation returns the token that has a secret, if a key may use it.
func (t *tx) invitation(secret, key string) (i invitation, err error) {
	sum := digest([]byte(secret))
	if _, err := t.get(tokensBucket, sum[:idLength], &i); err != nil {
		return i, err
	}
	if subtle.ConstantTimeCompare([]byte(sum), []byte(i.Digest)) == 0 {
		return i, errNoSuchToken
	}
	return i, t.checkUse(i, key)
}

// invitation only reads, so that a stranger never takes the writers' lock.
func (s *Store) invitation(secret string, key crypto.PublicKey) (i invitation, err error) {
	err = s.view(func(t *tx) (err error) {
		i, err = t.invitation(secret, digestKey(key))
		return err
	})
	return i, err
}

// enrol goes by the file alone. The caller sees to it that the file is fresh enough for the token.
func (s *Store) enrol(secret, name string, key crypto.PublicKey) (b pki.Bundle, err error) {
	err = s.update(func(t *tx) error {
		i, err := t.invitation(secret, digestKey(key))
		if err != nil {
			return err
		}
		r := i.Request
		r.Name = cmp.Or(r.Name, name)
		if err := checkRequest(r); err != nil {
			return err
		}
		if i.Name == "" {
			err = t.checkFree(r.Identity, digestKey(key))
		} else {
			err = t.spend(i, digestKey(key))
		}
		if err != nil {
			return err
		}
		if b, err = t.admit(r, key); err != nil {
			return err
		}
		i.Uses++
		return t.put(tokensBucket, i.ID, i)
	})
	return b, err
}

// checkFree refuses a name that has a good certificate for another key.
func (t *tx) checkFree(id pki.Identity, key string) error {
	h, err := t.holder(id.Subject())
	if slices.ContainsFunc(h.Certificates, func(c registry.Certificate) bool { return t.isGood(c) && c.Key != key }) {
		return refuse("%v is enrolled already; if this machine replaces it, run 'sublet pki revoke node %s' first", id, id.Name)
	}
	return err
}
