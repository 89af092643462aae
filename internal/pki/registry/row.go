// Package registry is the record of who holds a certificate, which join tokens are spent, and which names are revoked.
//
// The ledger has the tables, and the authority's file has a copy of them, so that it works before there is a ledger and
// during an outage. A row only ever gains facts, and [Row.Merge] gives the same result in any order. So whichever side is
// restored from a backup, the other mends it, and neither has to find out which is older.
//
// The package reads no clock and does no I/O, since the ledger applies it.
package registry

import (
	"cmp"
	"errors"
	"maps"
	"math"
	"slices"
	"time"
)

const (
	// KeptAfterExpiry is how long a row outlasts the certificates or the token that it is about, for clocks that are behind.
	KeptAfterExpiry = 7 * 24 * time.Hour
	// MaxCertificates bounds a holder's row. The oldest give way.
	MaxCertificates = 64
)

// Time is an instant on the authority's wall clock, in Unix nanoseconds.
type Time int64

// TimeOf converts t. A time past the year 2262 becomes the latest that there is.
func TimeOf(t time.Time) Time { return Time(t.Sub(time.Unix(0, 0))) }

// Time converts t back.
func (t Time) Time() time.Time { return time.Unix(0, int64(t)) }

// Add stops at the latest time that there is.
func (t Time) Add(d time.Duration) Time { return TimeOf(t.Time().Add(d)) }

// String has a fixed width, so that texts sort as their times do.
func (t Time) String() string { return t.Time().UTC().Format("2006-01-02T15:04:05.000000000Z") }

// Subject is whom certificates are for.
type Subject struct{ Role, Name string }

func (s Subject) String() string { return s.Role + "/" + s.Name }

// Row is one row of one of the tables: exactly one field is set. What it points to is never changed.
type Row struct {
	Holder     *Holder
	Token      *SpentToken
	Revocation *Revocation
}

// Holder is the certificates of one subject, which may be enrolled in several places.
type Holder struct {
	Subject
	Certificates []Certificate // Oldest first, and never empty.
}

// Certificate is the record of one that the authority has signed.
type Certificate struct {
	Serial string
	Key    string // A digest of the public key.
	Issuer string // A digest of the CA that signed it. Empty if unknown.

	// The terms on which it is renewed.
	Pools, Hosts []string // Sorted.
	Lifetime     time.Duration

	Enrolled Time // When the first of its line of renewals was signed.
	Issued   Time // It rises with each certificate of a holder, even if the clock does not.
	Expires  Time

	Trust   string   // A digest of the CAs that came with it, and of the one that signed. Empty if unknown.
	Parents []string // Sorted. Revoking one of these serial numbers revokes it too.
	Shown   bool     // Its holder is known to have received it.
	Revoked bool
}

// SpentToken is a join token that was used up or withdrawn.
type SpentToken struct {
	ID      string
	Key     string // A digest of the key that used it, which may ask again. Empty if none may.
	Expires Time
}

// Revocation ends every certificate of a subject that was enrolled before some time, whether on record or not.
type Revocation struct {
	Subject
	Before  Time
	Expires Time // When the last of those certificates does.
}

// Entry is r as a line of the list of revoked certificates. Programs before 0.4.0 pass it on, and match nothing with it.
func (r Revocation) Entry() string { return r.EntryPrefix() + r.Before.String() }

// EntryPrefix begins the entries of all of a subject's revocations, and no others.
func (s Subject) EntryPrefix() string { return s.String() + "@" }

// The prefixes of the tables' keys. Revocations sort first, so that they are sent first.
const (
	RevocationKeys = "1/"
	TokenKeys      = "2/"
	HolderKeys     = "3/"
)

// Key names the row among those of all tables.
func (r Row) Key() string {
	switch {
	case r.Revocation != nil:
		return RevocationKeys + r.Revocation.String()
	case r.Token != nil:
		return TokenKeys + r.Token.ID
	case r.Holder != nil:
		return HolderKeys + r.Holder.String()
	}
	return ""
}

// Check returns what is wrong with a row that came from outside.
func (r Row) Check() error {
	switch {
	case r != Row{Holder: r.Holder} && r != Row{Token: r.Token} && r != Row{Revocation: r.Revocation}, r == Row{}:
		return errors.New("must belong to exactly one table")
	case r.Holder != nil && (len(r.Holder.Certificates) == 0 || len(r.Holder.Certificates) > MaxCertificates):
		return errors.New("a holder has no certificate, or too many")
	}
	return nil
}

// KeptUntil is when the row may be forgotten.
func (r Row) KeptUntil() Time {
	expires := Time(math.MinInt64)
	switch {
	case r.Revocation != nil:
		expires = r.Revocation.Expires
	case r.Token != nil:
		expires = r.Token.Expires
	case r.Holder != nil:
		for _, c := range r.Holder.Certificates {
			expires = max(expires, c.Expires)
		}
	}
	return expires.Add(KeptAfterExpiry)
}

// Merge returns a row with all that r and other say. They have the same key, or other is the zero Row.
func (r Row) Merge(other Row) Row {
	switch {
	case r.Revocation != nil:
		a, b := *r.Revocation, *cmp.Or(other.Revocation, r.Revocation)
		return Row{Revocation: &Revocation{a.Subject, max(a.Before, b.Before), max(a.Expires, b.Expires)}}
	case r.Token != nil:
		a, b := *r.Token, *cmp.Or(other.Token, r.Token)
		if a.Key != b.Key {
			a.Key = ""
		}
		return Row{Token: &SpentToken{a.ID, a.Key, max(a.Expires, b.Expires)}}
	case r.Holder != nil:
		both := slices.Concat(r.Holder.Certificates, cmp.Or(other.Holder, &Holder{}).Certificates)
		return Row{Holder: &Holder{r.Holder.Subject, mergeCertificates(both)}}
	}
	return r
}

// mergeCertificates leaves one record of each, and none that had expired when the newest was signed.
func mergeCertificates(all []Certificate) []Certificate {
	bySerial := map[string]Certificate{}
	for _, c := range all {
		bySerial[c.Serial] = c.Merge(bySerial[c.Serial])
	}
	merged := slices.SortedFunc(maps.Values(bySerial), func(a, b Certificate) int {
		return cmp.Or(cmp.Compare(a.Issued, b.Issued), cmp.Compare(a.Serial, b.Serial))
	})
	newest := merged[len(merged)-1]
	signed := newest.Expires.Add(-newest.Lifetime) // Issued may be ahead of the clock.
	merged = slices.DeleteFunc(merged, func(c Certificate) bool { return c.Expires < signed })
	return merged[max(0, len(merged)-MaxCertificates):]
}

// Merge joins two records of one certificate. They differ once it is shown, revoked or allowed a pool, and where one
// was read from the certificate itself.
func (c Certificate) Merge(o Certificate) Certificate {
	return Certificate{
		Serial: c.Serial, Key: max(c.Key, o.Key), Issuer: max(c.Issuer, o.Issuer),
		Pools: Union(c.Pools, o.Pools), Hosts: Union(c.Hosts, o.Hosts), Lifetime: max(c.Lifetime, o.Lifetime),
		Enrolled: max(c.Enrolled, o.Enrolled), Issued: max(c.Issued, o.Issued), Expires: max(c.Expires, o.Expires),
		Trust: max(c.Trust, o.Trust), Parents: Union(c.Parents, o.Parents), Shown: c.Shown || o.Shown, Revoked: c.Revoked || o.Revoked,
	}
}

// Union returns the distinct members of some lists, sorted.
func Union(lists ...[]string) []string {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(lists...))))
}
