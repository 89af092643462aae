// Package keyring encrypts the values of secrets, with keys that are kept apart from the queue.
//
// Each key is a file that never changes, named for its digest. So rings merge in any order, and no key can replace another.
package keyring

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"

	"sublet.example/sublet/internal/base/durable"
)

const (
	// files matches the names of the keys' files. The number is their format: the 32 bytes of a key for AES-GCM.
	files = "secrets-1-*.key"
	// format begins a sealed value. The key's id, a nonce and the encrypted value follow.
	format = 1
)

// Key is one of a ring's.
type Key [32]byte

func (k Key) id() []byte {
	sum := sha256.Sum256(k[:])
	return sum[:8]
}

func (k Key) file() string   { return fmt.Sprintf("secrets-1-%x.key", k.id()) }
func (k Key) header() []byte { return append([]byte{format}, k.id()...) }

func (k Key) cipher() cipher.AEAD {
	block, _ := aes.NewCipher(k[:]) // These fail only for another size, or another cipher.
	aead, _ := cipher.NewGCMWithRandomNonce(block)
	return aead
}

// Seal encrypts a value, which then opens only under the same name.
func (k Key) Seal(name string, value []byte) []byte {
	return k.cipher().Seal(k.header(), nil, value, []byte(name))
}

// Ring is the keys in a folder. It is safe for concurrent use.
type Ring struct {
	dir  string
	disk sync.Mutex // Held while keys changes, so Open never waits for the disk.
	keys atomic.Pointer[[]Key]
}

// New returns a ring that has yet to Load.
func New(dir string) *Ring {
	r := &Ring{dir: dir}
	r.keys.Store(new([]Key))
	return r
}

// Keys returns all that it has seen. The caller must not change them.
func (r *Ring) Keys() []Key { return *r.keys.Load() }

func (r *Ring) noteLocked(k Key) {
	if !slices.Contains(r.Keys(), k) {
		r.keys.Store(new(append(slices.Clip(r.Keys()), k)))
	}
}

// Load takes in the folder's keys. It goes on past a bad one.
func (r *Ring) Load() error {
	r.disk.Lock()
	defer r.disk.Unlock()
	names, err := fs.Glob(os.DirFS(r.dir), files)
	for _, name := range names {
		path := filepath.Join(r.dir, name)
		switch data, unread := os.ReadFile(path); {
		case unread != nil:
			err = errors.Join(err, unread)
		case len(data) != len(Key{}) || Key(data).file() != name:
			err = errors.Join(err, fmt.Errorf("%s is damaged", path))
		default:
			r.noteLocked(Key(data))
		}
	}
	return err
}

// Add returns once the disk has a key. It mends a file that is damaged or gone.
func (r *Ring) Add(k Key) error {
	r.disk.Lock()
	defer r.disk.Unlock()
	return r.addLocked(k)
}

func (r *Ring) addLocked(k Key) error {
	path := filepath.Join(r.dir, k.file())
	if held, _ := os.ReadFile(path); bytes.Equal(held, k[:]) && slices.Contains(r.Keys(), k) {
		return nil
	}
	if err := errors.Join(os.MkdirAll(r.dir, 0o700), durable.WriteFile(path, k[:], 0o600), durable.Sync(filepath.Dir(r.dir))); err != nil {
		return err
	}
	r.noteLocked(k)
	return nil
}

// Current returns a key that the disk has, and makes one if there is none.
func (r *Ring) Current() (k Key, _ error) {
	r.disk.Lock()
	defer r.disk.Unlock()
	if keys := r.Keys(); len(keys) > 0 {
		k = keys[0]
	} else {
		rand.Read(k[:])
	}
	return k, r.addLocked(k)
}

// Has reports whether the ring has the key of a sealed value.
func (r *Ring) Has(sealed []byte) bool {
	return slices.ContainsFunc(r.Keys(), func(k Key) bool { return bytes.HasPrefix(sealed, k.header()) })
}

// Open undoes [Key.Seal]. It returns nil if the ring lacks that key.
func (r *Ring) Open(name string, sealed []byte) []byte {
	for _, k := range r.Keys() {
		if rest, ours := bytes.CutPrefix(sealed, k.header()); ours {
			value, _ := k.cipher().Open(nil, nil, rest, []byte(name)) // After an error it is nil.
			return value
		}
	}
	return nil
}
