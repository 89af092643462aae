package pki

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"sublet.example/sublet/internal/base/durable"
)

// ListVersion names a sorted list of revoked serials. It is a digest, since the ledger's own count goes back with a restore.
func ListVersion(serials []string) string {
	digest := sha256.New()
	for _, serial := range serials {
		fmt.Fprintln(digest, serial)
	}
	return hex.EncodeToString(digest.Sum(nil)[:16])
}

// KeptList is the ledger's list of revoked certificates, as brokers last gave it. It has one list from the broker that its
// holder works with, and a second from another. Both are in force, so that neither an old list nor a revoked broker's can undo the
// other. It is safe for concurrent use.
type KeptList struct {
	credentials   *Credentials
	dir           string
	setting       sync.Mutex // Keeps the lists and the credentials alike.
	first, second atomic.Pointer[versioned]
	saved         [2]string // The versions of both, as Save last found them.
}

type versioned struct {
	serials []string
	version string
}

// NewList returns an empty list, for a holder with no folder to save it in.
func (c *Credentials) NewList() *KeptList {
	l := &KeptList{credentials: c}
	l.Set(nil)
	l.SetSecond(nil)
	return l
}

// LoadList puts in force the list that was last saved in dir, if any, since ports also serve while no broker can be reached.
func (c *Credentials) LoadList(dir string) (*KeptList, error) {
	text, err := os.ReadFile(filepath.Join(dir, RevokedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l := c.NewList()
	l.Set(strings.Fields(string(text)))
	l.dir, l.saved = dir, [2]string{l.Version(), ListVersion(nil)}
	return l, nil
}

// Version is the [ListVersion] of the first list.
func (l *KeptList) Version() string { return l.first.Load().version }

// SecondVersion is that of the second, or of the first while the second is empty and so has nothing to take back.
func (l *KeptList) SecondVersion() string {
	if second := l.second.Load(); len(second.serials) > 0 {
		return second.version
	}
	return l.Version()
}

// Set replaces the first list, and does not wait for the disk.
func (l *KeptList) Set(serials []string) { l.set(&l.first, FromBroker, serials) }

// SetSecond replaces the second.
func (l *KeptList) SetSecond(serials []string) { l.set(&l.second, FromPeers, serials) }

func (l *KeptList) set(which *atomic.Pointer[versioned], from Source, serials []string) {
	serials = slices.Sorted(slices.Values(serials))
	l.setting.Lock()
	defer l.setting.Unlock()
	l.credentials.SetRevoked(from, serials)
	which.Store(&versioned{serials, ListVersion(serials)})
}

// Save writes all that is in force to the folder that it was loaded from, if it has changed. One goroutine calls it.
func (l *KeptList) Save() error {
	first, second := l.first.Load(), l.second.Load()
	versions := [2]string{first.version, second.version}
	if versions == l.saved {
		return nil
	}
	all := slices.Compact(slices.Sorted(slices.Values(slices.Concat(first.serials, second.serials))))
	err := durable.WriteFile(filepath.Join(l.dir, RevokedFile), []byte(strings.Join(all, "\n")), secretMode)
	if err == nil {
		l.saved = versions
	}
	return err
}
