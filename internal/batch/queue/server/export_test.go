package server

import (
	"bytes"
	"crypto/sha512"
	"io/fs"
	"os"
	"strings"

	"sublet.example/sublet/internal/batch/queue/store"
)

// WithBeforeSync returns options whose log calls f before each sync.
func (o Options) WithBeforeSync(f func()) Options {
	o.beforeSync = f
	return o
}

// Keys returns a key for each hex digit.
func Keys(digits ...string) (ring store.Keyring) {
	for _, digit := range digits {
		ring.Keys = append(ring.Keys, must(store.ParseKey([]byte(strings.Repeat(digit, 64)+"\n"))))
	}
	return ring
}

// ValueOf returns a secret's value that no compression can hide.
func ValueOf(word string) []byte {
	sum := sha512.Sum512([]byte(word))
	return sum[:]
}

// FilesWith returns those beneath a folder that hold some bytes.
func FilesWith(dir string, value []byte) (names []string) {
	folder := os.DirFS(dir)
	_ = fs.WalkDir(folder, ".", func(name string, _ fs.DirEntry, _ error) error {
		if content, _ := fs.ReadFile(folder, name); bytes.Contains(content, value) {
			names = append(names, name)
		}
		return nil
	})
	return names
}

// StoredSecrets returns the values in the replica's database, by name.
func (s *Scheduler) StoredSecrets() map[string][]byte {
	s.replica.applying.Lock()
	defer s.replica.applying.Unlock()
	values := map[string][]byte{}
	for _, row := range must(s.replica.store.Secrets()) {
		values[row.GetSecret().GetName()] = row.GetValue()
	}
	return values
}

// Purged reports whether the replica has no warning about its secrets.
func (s *Scheduler) Purged() bool { return s.standing().GetSecretsWarning() == "" }
