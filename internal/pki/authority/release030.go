package authority

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/internal/pki"
	"sublet.example/sublet/internal/pki/registry"
)

// This file has all that is done for release 0.3.0: converting its file, which has format 1 like those before it, reading
// what it left in the ledger, and revoking in a way that its verifiers know.

// The buckets and keys that only format 1 has.
const (
	holdersBucket1                                       = "holders"
	uncheckedKey1, spendingKey1, servedKey1, onTrustKey1 = "unchecked", "spending", "served", "on-trust"
)

// conversion is what a converted file remembers.
type conversion struct {
	At   registry.Time
	Mark registry.Time // When, by the file, release 0.3.0 last spent a token.
}

type holder1 struct {
	pki.Request
	Certificates []certificate1
	Stages       map[string]int // By enrolment: the stage of the newest certificate that it has shown.
	Stage        int            // That of the certificates with no enrolment.
	Freed        registry.Time  // When the name was last revoked.
}

type certificate1 struct {
	Serial, Key, Enrolment string
	Issued, Expires        time.Time
	Stage                  int
	Revoked                bool
	Lost                   bool     // It is on record only because it was shown, so its terms are unknown.
	Replaced               bool     // Its holder was told to enrol again, and has.
	FallsWith              []string // It was renewed with no word from the ledger, and these entries revoke it too.
}

// converting runs f on the file in the present format.
func converting(f func(*tx) error) func(*tx) error {
	return func(t *tx) error {
		if t.head.Format < format {
			if err := t.convert(); err != nil {
				return err
			}
		}
		return f(t)
	}
}

func (t *tx) convert() error {
	holders, err := all[holder1](t, holdersBucket1, "")
	if err != nil {
		return err
	}
	if err := checkNoneBefore030(holders, t.now.Time()); err != nil {
		return err
	}
	for _, name := range []string{registryBucket, unsentBucket} {
		if _, err := t.CreateBucket([]byte(name)); err != nil {
			return err
		}
	}
	for _, e := range holders {
		if err := t.convertHolder(e.value); err != nil {
			return err
		}
	}
	for _, step := range []func() error{t.convertUnchecked, t.convertTokens} {
		if err := step(); err != nil {
			return err
		}
	}
	// Releases before 0.3.0 did not note their servers' starts.
	t.head.Format, t.head.Served = format, t.has(headBucket, servedKey1) || len(holders) > 0
	errs := []error{t.put(headBucket, headKey, t.head), t.DeleteBucket([]byte(holdersBucket1))}
	for _, key := range []string{uncheckedKey1, spendingKey1, servedKey1, onTrustKey1} {
		errs = append(errs, t.delete(headBucket, key))
	}
	return errors.Join(errs...)
}

// checkNoneBefore030 refuses a file with a good certificate that this release would not renew.
func checkNoneBefore030(holders []entry[holder1], now time.Time) error {
	var lines []string
	var last time.Time
	for _, e := range holders {
		for _, c := range e.value.Certificates {
			if _, ok := pki.PrefixOf(c.Serial); !ok && !c.Revoked && now.Before(c.Expires) {
				lines = append(lines, fmt.Sprintf("%s %s %s", c.Serial, e.value.Role, e.value.Name))
				last = slices.MaxFunc([]time.Time{last, c.Expires}, time.Time.Compare)
			}
		}
	}
	if len(lines) == 0 {
		return nil
	}
	return refuse("the CA can't be upgraded while certificates from before release 0.3.0 are valid, and nothing was changed. "+
		"Keep the authority on 0.3.0 until %s; or, with 0.3.0 serving and in touch with its brokers, run 'sublet pki renew' in the folder of each holder below, "+
		"restart those that are running, wait a minute, and then end the old certificates with 'sublet pki revoke-serial':\n%s",
		last.UTC().Format(time.RFC3339), strings.Join(lines, "\n"))
}

func (t *tx) convertHolder(h holder1) error {
	var records []registry.Certificate
	for i, c := range h.Certificates {
		reached := h.Stage
		if c.Enrolment != "" {
			reached = h.Stages[c.Enrolment]
		}
		record := registry.Certificate{
			Serial: c.Serial, Key: c.Key, Parents: c.FallsWith, Revoked: c.Revoked, Lifetime: c.Expires.Sub(c.Issued),
			Enrolled: enrolledIn030(c.Issued), Issued: registry.TimeOf(c.Issued), Expires: registry.TimeOf(c.Expires),
		}
		if !c.Lost || i == 0 { // A holder that begins with a lost certificate has that one's pools.
			record.Pools = h.Pools
		}
		if !c.Lost {
			record.Hosts, record.Lifetime = h.Hosts, cmp.Or(h.Lifetime, pki.DefaultLifetime)
			record.Shown, record.Issuer = c.Stage <= reached, t.issuerAt(c.Stage)
		}
		if !c.Lost && c.Stage == t.head.Stage {
			record.Trust = t.head.trustID()
		}
		if !c.Replaced || c.Revoked { // A rotation would wait for it. Its family is that of its replacement.
			records = append(records, record)
		}
	}
	if len(records) == 0 {
		return nil
	}
	return t.recordCertificates(h.Subject(), records...)
}

// issuerAt returns the id of the CA that signed at some stage, or one that no CA has if it has been dropped since.
func (t *tx) issuerAt(stage int) string {
	const dropped = "dropped"
	i := (stage+int(phases-Signing))/int(phases) - t.head.Stage/int(phases)
	if i < 0 || i >= len(t.issuers()) {
		return dropped
	}
	return t.issuers()[i]
}

// enrolledIn030 is the [pki.Origin.Enrolled] of a certificate that release 0.3.0 signed at some time.
func enrolledIn030(signed time.Time) registry.Time {
	return registry.TimeOf(signed.Truncate(time.Second).Add(-pki.Backdate))
}

// convertUnchecked finishes the revocations that release 0.3.0 had yet to compare with the ledger: a restored file may
// have listed too early a family.
func (t *tx) convertUnchecked() error {
	var unchecked []struct{ Holder string }
	if _, err := t.get(headBucket, uncheckedKey1, &unchecked); err != nil {
		return err
	}
	for _, u := range unchecked {
		var h holder1
		if _, err := t.get(holdersBucket1, u.Holder, &h); err != nil {
			return err
		}
		expires := h.Freed.Add(max(h.Lifetime, pki.DefaultLifetime))
		if err := t.record(registry.Row{Revocation: &registry.Revocation{Subject: h.Subject(), Before: enrolledIn030(h.Freed.Time()), Expires: expires}}); err != nil {
			return err
		}
	}
	return nil
}

// Release 0.3.0 keeps a mark in the ledger's list: an entry with the time at which it last spent a token. A file with an
// earlier mark has been restored, and may have tokens that were spent.
const markPrefix, markDigits = "5be47000", 16

func markEntry(at registry.Time) string {
	return fmt.Sprintf("%s%0*x", markPrefix, markDigits, int64(at))
}

func parseMark(entry string) (at registry.Time, ok bool) {
	digits, marked := strings.CutPrefix(entry, markPrefix)
	n, err := strconv.ParseInt(digits, 16, 64)
	return registry.Time(n), marked && len(digits) == markDigits && err == nil
}

// convertTokens also leaves the last mark to be kept in the ledger for as long as a token can last.
func (t *tx) convertTokens() error {
	tokens, err := all[struct {
		invitation
		Key string // Of the last use.
	}](t, tokensBucket, "")
	if err != nil {
		return err
	}
	for _, e := range tokens {
		if e.value.Name != "" && e.value.Uses > 0 {
			if err := t.spend(e.value.invitation, e.value.Key); err != nil {
				return err
			}
		}
	}
	var spending struct{ Mark registry.Time }
	if _, err := t.get(headBucket, spendingKey1, &spending); err != nil {
		return err
	}
	t.head.Converted = &conversion{At: t.now, Mark: spending.Mark}
	if spending.Mark == 0 {
		return nil
	}
	return t.list(revokedClientsBucket, markEntry(spending.Mark), spending.Mark.Add(MaxTokenLife))
}

// takeEntriesOf030 takes in the marks and families of the ledger's list that a restore has taken from the file.
func (t *tx) takeEntriesOf030(list []string) error {
	converted := *cmp.Or(t.head.Converted, &conversion{})
	for _, entry := range list {
		var err error
		switch mark, isMark := parseMark(entry); {
		case t.lists(entry):
		case isMark:
			err = errors.Join(t.list(revokedClientsBucket, entry, mark.Add(MaxTokenLife)),
				t.dropTokens(func(i invitation) bool { return converted.Mark < mark && i.Made <= mark }))
		case pki.IsFamily(entry):
			err = t.dropTokens(func(i invitation) bool {
				return i.Made < converted.At && slices.Contains(t.nextFamilies030(i.Subject()), entry)
			})
			err = errors.Join(err, t.list(revokedClientsBucket, entry, t.now.Add(pki.DefaultLifetime)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// nextFamilies030 returns the family in which release 0.3.0 would now sign for a name, under each CA: the first of the
// name's that is not revoked.
func (t *tx) nextFamilies030(who registry.Subject) []string {
	for revocations := 0; ; revocations++ {
		var families []string
		for _, ca := range t.head.CAs {
			families = append(families, pki.Family(fmt.Sprint(ca.Cert, who.String(), "/", revocations)))
		}
		if !slices.ContainsFunc(families, t.lists) {
			return families
		}
	}
}

// listFamilies has verifiers of release 0.3.0, which know no revocation by time, refuse what a restore has taken off h's record.
func (t *tx) listFamilies(h holder, until registry.Time) error {
	var families []string
	if t.head.Converted != nil && t.now < t.head.Converted.At.Add(pki.DefaultLifetime) {
		families = t.nextFamilies030(h.Subject)
	}
	for _, c := range h.Certificates {
		if prefix, ok := pki.PrefixOf(c.Serial); ok && t.now < c.Expires.Add(c.Lifetime) { // Or what renewed it has expired too.
			families = append(families, prefix.Family)
		}
	}
	for _, family := range families {
		if err := t.list(h.revokedBucket(), family, until); err != nil {
			return err
		}
	}
	return nil
}
