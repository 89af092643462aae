package pki

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"math/big"
)

// A family is the certificates that an authority gives one name between two revocations. Their serial numbers begin
// alike, and a list of revoked ones may hold that beginning in place of them all. So a revocation also ends
// certificates that the authority has no record of, as after its file is restored.
const familyBytes, tagBytes, serialBytes = 8, 4, 20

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
	rest := make([]byte, serialBytes-len(begins))
	_, _ = rand.Read(rest) // It never fails.
	return new(big.Int).SetBytes(append(begins, rest...))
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
