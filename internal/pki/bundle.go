package pki

import (
	"bytes"
	"cmp"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/google/renameio/v2"
)

// The files of an identity's folder.
const (
	CAFile   = "ca.crt" // It may hold several CAs, as it does while one replaces another.
	CertFile = "tls.crt"
	KeyFile  = "tls.key"
	// These two are optional.
	AuthorityFile = "authority" // The host:port that renews the certificate.
	RevokedFile   = "revoked"   // What to refuse, one entry a line: see [Revocable].

	// pairFile holds a new certificate and its key while the two files are replaced, and counts in their place.
	// So a crash can't leave one's key with the other's certificate.
	pairFile = "next.pem"
)

const (
	publicMode fs.FileMode = 0o644
	secretMode fs.FileMode = 0o600
)

// Bundle is one identity's files.
type Bundle struct {
	CA, Cert, Key      []byte // In PEM.
	Authority, Revoked []byte
}

// Write puts b into a folder, which it makes if need be. A running program that uses the folder picks it up.
func (b Bundle) Write(dir string) error {
	return Update(dir, func() (Bundle, error) { return b, nil })
}

// Update writes what next returns into a folder, keeping other writers out meanwhile. It calls next only if the
// folder can be written, and leaves alone the files that next leaves nil.
func Update(dir string, next func() (Bundle, error)) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	const writable = 2
	if err := cmp.Or(syscall.Access(dir, writable), syscall.Flock(int(folder.Fd()), syscall.LOCK_EX)); err != nil {
		return &fs.PathError{Op: "write to", Path: dir, Err: err}
	}
	if err := checkRoom(dir); err != nil {
		return err
	}
	b, err := next()
	if err != nil {
		return err
	}
	var pair []byte
	if b.Key != nil {
		pair = slices.Concat(b.Cert, b.Key)
	}
	for _, f := range []file{
		{CAFile, b.CA, publicMode}, {AuthorityFile, b.Authority, publicMode}, {RevokedFile, b.Revoked, publicMode},
		{pairFile, pair, secretMode}, {KeyFile, b.Key, secretMode}, {CertFile, b.Cert, publicMode},
	} {
		if err := f.write(folder); err != nil {
			return err
		}
	}
	if pair == nil {
		return nil
	}
	return os.Remove(filepath.Join(dir, pairFile))
}

// checkRoom keeps a full disk from using up a token, or a holder's renewals, on certificates that can't be written.
func checkRoom(dir string) error {
	const room = 32 << 10
	trial := filepath.Join(dir, ".room")
	return cmp.Or(os.WriteFile(trial, make([]byte, room), secretMode), os.Remove(trial))
}

type file struct {
	name    string
	content []byte
	mode    fs.FileMode
}

func (f file) write(folder *os.File) error {
	if f.content == nil {
		return nil
	}
	path := filepath.Join(folder.Name(), f.name)
	if old, err := os.ReadFile(path); err == nil && bytes.Equal(old, f.content) {
		return nil
	}
	next, err := renameio.NewPendingFile(path, renameio.WithTempDir(folder.Name()), renameio.WithStaticPermissions(f.mode))
	if err != nil {
		return err
	}
	defer next.Cleanup() //nolint:errcheck // It only removes what a failure left.
	if _, err := next.Write(f.content); err != nil {
		return err
	}
	if err := GiveToOwnerOf(folder.Name(), next.File); err != nil {
		return err
	}
	return cmp.Or(next.CloseAtomicallyReplace(), folder.Sync())
}

// GiveToOwnerOf lets root write a file for the service whose folder it is in.
func GiveToOwnerOf(dir string, f *os.File) error {
	info, err := os.Stat(dir)
	if err != nil || os.Geteuid() != 0 {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	return f.Chown(int(owner.Uid), int(owner.Gid))
}

// ReadBundle reads an identity's folder. It checks nothing.
func ReadBundle(dir string) (b Bundle, err error) {
	read := func(name string, optional bool) []byte {
		content, problem := os.ReadFile(filepath.Join(dir, name))
		if !optional || !errors.Is(problem, fs.ErrNotExist) {
			err = cmp.Or(err, problem)
		}
		return content
	}
	b.CA, b.Authority, b.Revoked = read(CAFile, false), read(AuthorityFile, true), read(RevokedFile, true)
	if pair := read(pairFile, true); pair != nil {
		b.Cert, b.Key = pair, pair
	} else {
		b.Cert, b.Key = read(CertFile, false), read(KeyFile, false)
	}
	return b, err
}

func (b Bundle) equal(o Bundle) bool {
	return bytes.Equal(b.CA, o.CA) && bytes.Equal(b.Cert, o.Cert) && bytes.Equal(b.Key, o.Key) && bytes.Equal(b.Revoked, o.Revoked)
}

func (b Bundle) revoked() []string {
	return slices.Sorted(strings.FieldsSeq(string(b.Revoked)))
}
