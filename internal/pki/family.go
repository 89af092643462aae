package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
)

// A family is the certificates that an authority gives one name between two revocations. Their serial numbers begin
// alike, and a list of revoked ones may hold that beginning in place of them all. So a revocation also ends
// certificates that the authority has no record of, as after its file is restored.
// Such a number ends with a digest of the rest, which tells it from the random ones of release 0.2.0.
const familyBytes, tagBytes, checkBytes, serialBytes = 8, 4, 3, 20

// Family returns the beginning of serial numbers that a text stands for, in the form of [Serial].
func Family(text string) string {
	sum := sha256.Sum256([]byte(text))
	sum[0] = sum[0]&0x3f | 0x40 // Positive, and of full length.
	return hex.EncodeToString(sum[:familyBytes])
}

// IsFamily reports whether an entry of a list of revoked certificates may be a family.
func IsFamily(entry string) bool { return len(entry) == 2*familyBytes }

// newSerial returns nil, for a wholly random one, if its beginning is empty.
func newSerial(beginning string) *big.Int {
	begins, _ := hex.DecodeString(beginning) // An authority made it.
	if len(begins) == 0 {
		return nil
	}
	rest := make([]byte, serialBytes-checkBytes-len(begins))
	_, _ = rand.Read(rest) // It never fails.
	return new(big.Int).SetBytes(withCheck(append(begins, rest...)))
}

func withCheck(number []byte) []byte {
	sum := sha256.Sum256(number)
	return slices.Concat(number, sum[:checkBytes])
}

// IsEarly reports whether a serial number shows no family.
func IsEarly(serial string) bool {
	n, _ := hex.DecodeString(serial)
	return len(n) != serialBytes || !bytes.Equal(n, withCheck(n[:serialBytes-checkBytes]))
}

// EarlyFamily is the family of a name's certificates whose serial numbers show none. The issuer is the CA's subject, in DER.
func EarlyFamily(issuer []byte, id Identity) string {
	return Family(fmt.Sprintf("early/%x/%s/%s", issuer, id.Role, id.Name))
}

// entries are those that revoke a certificate, in a list.
type entries struct{ serial, family string }

func entriesOf(cert *x509.Certificate) entries {
	serial := Serial(cert)
	if !IsEarly(serial) {
		return entries{serial, FamilyOf(serial)}
	}
	id, _ := IdentityOf(cert) // One with none gets in nowhere.
	return entries{serial, EarlyFamily(cert.RawIssuer, id)}
}

// EntriesOf returns each entry of a list that would revoke a certificate.
func EntriesOf(cert *x509.Certificate) []string {
	e := entriesOf(cert)
	return []string{e.serial, e.family}
}

// TagOf returns the digits that follow a serial number's family, or "" if it has none.
func TagOf(serial string) string {
	if len(serial) != 2*serialBytes {
		return ""
	}
	return serial[2*familyBytes:][:2*tagBytes]
}

// FamilyOf returns a serial number's family, or the number itself if it has none.
func FamilyOf(serial string) string {
	if len(serial) != 2*serialBytes {
		return serial
	}
	return serial[:2*familyBytes]
}
