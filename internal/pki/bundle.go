package pki

import (
	"bytes"
	"cmp"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
)

// The files of an identity's folder, and of a CA's.
const (
	CAFile    = "ca.crt" // It may hold several CAs, as it does while one replaces another.
	CertFile  = "tls.crt"
	KeyFile   = "tls.key"
	CAKeyFile = "ca.key"
)

const (
	publicMode fs.FileMode = 0o644
	secretMode fs.FileMode = 0o600
)

// Bundle is one identity's files, in PEM.
type Bundle struct {
	CA, Cert, Key []byte
}

// Write puts b into a folder, which it makes if need be. A running program that uses the folder picks it up.
func (b Bundle) Write(dir string) error {
	return writeFiles(dir, file{CAFile, b.CA, publicMode}, file{KeyFile, b.Key, secretMode}, file{CertFile, b.Cert, publicMode})
}

func readBundle(dir string) (Bundle, error) {
	ca, caErr := os.ReadFile(filepath.Join(dir, CAFile))
	cert, certErr := os.ReadFile(filepath.Join(dir, CertFile))
	key, keyErr := os.ReadFile(filepath.Join(dir, KeyFile))
	return Bundle{ca, cert, key}, cmp.Or(caErr, certErr, keyErr)
}

func (b Bundle) equal(o Bundle) bool {
	return bytes.Equal(b.CA, o.CA) && bytes.Equal(b.Cert, o.Cert) && bytes.Equal(b.Key, o.Key)
}

type file struct {
	name    string
	content []byte
	mode    fs.FileMode
}

func writeFiles(dir string, files ...file) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for _, f := range files {
		if err := renameio.WriteFile(filepath.Join(dir, f.name), f.content, f.mode); err != nil {
			return err
		}
	}
	return nil
}
