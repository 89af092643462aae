package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"math/big"
	"slices"
)

// A serial number from an authority has four parts: a family, the id of an enrolment, random bytes, and a digest of
// those three. Renewals inherit the first two.
//
// Families are how release 0.3.0 revokes a name: a list of revoked certificates may hold one in place of all the serial
// numbers that begin with it. They stay for as long as that release's revocations and programs may be met.
const familyBytes, enrolmentBytes, checkBytes, serialBytes = 8, 4, 3, 20

// Family returns the family that a text stands for, in the form of [Serial].
func Family(text string) string {
	sum := sha256.Sum256([]byte(text))
	sum[0] = sum[0]&0x3f | 0x40 // Positive, and of full length.
	return hex.EncodeToString(sum[:familyBytes])
}

// IsFamily reports whether an entry of a list of revoked certificates may be a family.
func IsFamily(entry string) bool { return len(entry) == 2*familyBytes }

// SerialPrefix is what the serial numbers of one enrolment have in common, in hexadecimal.
type SerialPrefix struct{ Family, Enrolment string }

// NewSerialPrefix begins an enrolment in a family of its own. Its id is the start of a digest in hexadecimal.
func NewSerialPrefix(digest string) SerialPrefix {
	return SerialPrefix{Family(rand.Text()), digest[:2*enrolmentBytes]}
}

// PrefixOf fails for a serial number that is not from an authority of release 0.3.0 or later.
func PrefixOf(serial string) (prefix SerialPrefix, ok bool) {
	n, _ := hex.DecodeString(serial) // One that is cut short fails the check.
	if len(n) != serialBytes || !bytes.Equal(n, withCheck(n[:serialBytes-checkBytes])) {
		return prefix, false
	}
	return SerialPrefix{serial[:2*familyBytes], serial[2*familyBytes:][:2*enrolmentBytes]}, true
}

// newSerial returns nil, for a wholly random one, if p is zero.
func (p SerialPrefix) newSerial() *big.Int {
	prefix, _ := hex.DecodeString(p.Family + p.Enrolment) // This file made both.
	if len(prefix) == 0 {
		return nil
	}
	rest := make([]byte, serialBytes-checkBytes-len(prefix))
	_, _ = rand.Read(rest) // It never fails.
	return new(big.Int).SetBytes(withCheck(append(prefix, rest...)))
}

func withCheck(number []byte) []byte {
	sum := sha256.Sum256(number)
	return slices.Concat(number, sum[:checkBytes])
}

// familyOfName is the entry by which release 0.3.0 revokes those of a name's certificates that have no [SerialPrefix],
// whoever signed them with the CA's key. The issuer is the CA's subject, in DER.
func familyOfName(issuer []byte, id Identity) string {
	return Family(fmt.Sprintf("early/%x/%s/%s", issuer, id.Role, id.Name))
}
