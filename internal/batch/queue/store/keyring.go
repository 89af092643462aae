package store

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const keySize = 32

// ErrKeyMissing marks a queue whose secrets are sealed with a key that this replica was not given.
var ErrKeyMissing = errors.New("this scheduler lacks the key of the queue's secrets")

// KeyID names a Key, and tells nothing of it. Empty means no key.
type KeyID string

// Key seals secrets with AES-256-GCM. Only an operator makes or copies one.
type Key struct {
	ID   KeyID
	aead cipher.AEAD
}

// ParseKey reads 64 hex digits. Its error quotes none of them.
func ParseKey(text []byte) (Key, error) {
	raw, err := hex.DecodeString(string(bytes.TrimSpace(text)))
	if err != nil || len(raw) != keySize {
		return Key{}, fmt.Errorf("must hold %d hex digits, as from 'openssl rand -hex %d'", 2*keySize, keySize)
	}
	block, err := aes.NewCipher(raw)
	if err != nil {
		return Key{}, err
	}
	aead, err := cipher.NewGCMWithRandomNonce(block)
	digest := sha256.Sum256(raw)
	return Key{KeyID(hex.EncodeToString(digest[:8])), aead}, err
}

// Keyring is what an operator has given one replica. The zero value suits a queue that has never had a key.
type Keyring struct {
	Keys []Key // The queue is to use the first. The others only open what it has sealed so far.
	Lost KeyID // Optional: the operator gives up the secrets that this key sealed.
}

// First returns the key that the queue is to use, if there is one.
func (r Keyring) First() KeyID {
	if len(r.Keys) == 0 {
		return ""
	}
	return r.Keys[0].ID
}

// Holds reports whether it can seal and open with a key.
func (r Keyring) Holds(id KeyID) bool { return r.find(id) != nil }

// HasLost reports whether the secrets of a key are given up.
func (r Keyring) HasLost(id KeyID) bool { return id != "" && id == r.Lost && !r.Holds(id) }

func (r Keyring) find(id KeyID) cipher.AEAD {
	if i := slices.IndexFunc(r.Keys, func(k Key) bool { return k.ID == id }); i >= 0 {
		return r.Keys[i].aead
	}
	return nil
}

// check fails unless a replica may keep a queue that has some key.
func (r Keyring) check(id KeyID) error {
	if id == "" || r.Holds(id) || r.HasLost(id) {
		return nil
	}
	return keyMissing(id)
}

func keyMissing(id KeyID) error {
	return fmt.Errorf("%w, %s: give its file as --secrets-key. If every copy of that is lost, "+
		"give a new key and --lost-secrets-key %[2]s, which deletes the secrets and keeps the tasks", ErrKeyMissing, id)
}

// Seal returns a row as it is stored. The value is bound to its name and team, so that it can't be moved to another's.
func (r Keyring) Seal(id KeyID, row *pb.SecretRow) (*pb.SecretRow, error) {
	if len(row.GetValue()) == 0 {
		return row, nil
	}
	if !r.Holds(id) {
		return nil, keyMissing(id)
	}
	return &pb.SecretRow{Secret: row.GetSecret(), Sealed: r.find(id).Seal(nil, nil, row.GetValue(), secretKey(row))}, nil
}

// open undoes Seal. A row that a release before 0.6.0 stored is open already.
func (r Keyring) open(id KeyID, row *pb.SecretRow) (*pb.SecretRow, error) {
	if len(row.GetSealed()) == 0 {
		return row, nil
	}
	if !r.Holds(id) {
		return nil, keyMissing(id)
	}
	value, err := r.find(id).Open(nil, nil, row.GetSealed(), secretKey(row))
	if err != nil {
		return nil, fmt.Errorf("secret %s of team %s: %w", row.GetSecret().GetName(), row.GetSecret().GetTeam(), err)
	}
	return &pb.SecretRow{Secret: row.GetSecret(), Value: value}, nil
}
