package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/asn1"
	"slices"
	"strings"
	"time"

	"sublet.example/sublet/internal/pki/registry"
)

// Origin is where a certificate comes from.
type Origin struct {
	// Enrolled is when the first of its line of renewals was signed. Revoking a name ends what was enrolled before then.
	Enrolled registry.Time
	// Parents are the serial numbers that it was renewed from while the authority could not tell whether they were
	// revoked. Revoking any of them revokes it too.
	Parents []string
}

// An Origin is written as descriptions in the certificate's subject. Python's ssl module can read those but no extension,
// and a CA's name constraints, which a URI among the alternative names would break, leave them alone.
var descriptionOID = asn1.ObjectIdentifier{2, 5, 4, 13}

const enrolledPrefix, parentPrefix = "enrolled ", "parent "

func (o Origin) attributes() []pkix.AttributeTypeAndValue {
	all := []pkix.AttributeTypeAndValue{{Type: descriptionOID, Value: enrolledPrefix + o.Enrolled.String()}}
	for _, serial := range o.Parents {
		all = append(all, pkix.AttributeTypeAndValue{Type: descriptionOID, Value: parentPrefix + serial})
	}
	return all
}

// OriginOf reads a certificate's origin. One that states none, as from release 0.3.0 or another issuer, counts as enrolled
// when it became valid.
func OriginOf(cert *x509.Certificate) Origin {
	o := Origin{Enrolled: registry.TimeOf(cert.NotBefore)}
	for _, attribute := range cert.Subject.Names {
		text, _ := attribute.Value.(string)
		if !attribute.Type.Equal(descriptionOID) {
			continue
		}
		if serial, ok := strings.CutPrefix(text, parentPrefix); ok {
			o.Parents = append(o.Parents, serial)
		}
		when, ok := strings.CutPrefix(text, enrolledPrefix)
		if at, err := time.Parse(time.RFC3339Nano, when); ok && err == nil {
			o.Enrolled = registry.TimeOf(at)
		}
	}
	return o
}

// Subject returns id as the registry names it.
func (id Identity) Subject() registry.Subject {
	return registry.Subject{Role: string(id.Role), Name: id.Name}
}

// Revocable is the ways in which a list of revoked certificates can name one.
type Revocable struct {
	Numbers  []string // Its serial number, its family, and its parents.
	Subject  registry.Subject
	Enrolled registry.Time
}

// RevocableOf reads a certificate. It verifies nothing.
func RevocableOf(cert *x509.Certificate) Revocable {
	id, _ := IdentityOf(cert) // One with none gets in nowhere.
	serial, origin := Serial(cert), OriginOf(cert)
	prefix, ok := PrefixOf(serial)
	if !ok {
		prefix.Family = familyOfName(cert.RawIssuer, id)
	}
	return Revocable{append([]string{serial, prefix.Family}, origin.Parents...), id.Subject(), origin.Enrolled}
}

// In reports whether a sorted list revokes the certificate.
func (r Revocable) In(list []string) bool {
	listed := func(entry string) bool {
		_, found := slices.BinarySearch(list, entry)
		return found
	}
	if slices.ContainsFunc(r.Numbers, listed) {
		return true
	}
	// A subject's entries sort by time, so this finds the first that is after the enrolment.
	i, _ := slices.BinarySearch(list, registry.Revocation{Subject: r.Subject, Before: r.Enrolled + 1}.Entry())
	return i < len(list) && strings.HasPrefix(list[i], r.Subject.EntryPrefix())
}
