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

	"github.com/google/renameio/v2"
)

// ListVersion names a sorted list of revoked serials. It is a digest, since the ledger's own count goes back with a restore.
func ListVersion(serials []string) string {
	digest := sha256.New()
	for _, serial := range serials {
		fmt.Fprintln(digest, serial)
	}
	return hex.EncodeToString(digest.Sum(nil)[:16])
}

// KeptList is the ledger's list of revoked certificates, as a scheduler or an agent last had it from a broker. It is
// kept in a folder, since their ports also serve while no broker can be reached. It is safe for concurrent use.
type KeptList struct {
	credentials *Credentials
	dir         string
	setting     sync.Mutex // Keeps now and the credentials alike.
	now, saved  atomic.Pointer[versioned]
}

type versioned struct {
	serials []string
	version string
}

// LoadList puts in force the list that was last saved in dir, if any.
func (c *Credentials) LoadList(dir string) (*KeptList, error) {
	text, err := os.ReadFile(filepath.Join(dir, RevokedFile))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l := &KeptList{credentials: c, dir: dir}
	l.Set(strings.Fields(string(text)))
	l.saved.Store(l.now.Load())
	return l, nil
}

// Version is the [ListVersion] of the list in force.
func (l *KeptList) Version() string { return l.now.Load().version }

// Set puts another list in force, and does not wait for the disk.
func (l *KeptList) Set(serials []string) {
	serials = slices.Sorted(slices.Values(serials))
	l.setting.Lock()
	defer l.setting.Unlock()
	l.credentials.SetRevoked(FromBroker, serials)
	l.now.Store(&versioned{serials, ListVersion(serials)})
}

// Save writes the list in force, unless the folder has it. One goroutine calls it.
func (l *KeptList) Save() error {
	now := l.now.Load()
	if now.version == l.saved.Load().version {
		return nil
	}
	err := renameio.WriteFile(filepath.Join(l.dir, RevokedFile), []byte(strings.Join(now.serials, "\n")), secretMode, renameio.WithTempDir(l.dir))
	if err == nil {
		l.saved.Store(now)
	}
	return err
}
