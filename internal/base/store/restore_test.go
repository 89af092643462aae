package store

import (
	"archive/tar"
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"sublet.example/sublet/internal/base/archive"
	"sublet.example/sublet/internal/base/knownbug"
)

// saveTwoFiles returns the name and the content of the archive.
func saveTwoFiles(t *testing.T, m *memory) (string, []byte) {
	s := New(m)
	first := begin(t, s, "first")
	check(t, os.WriteFile(filepath.Join(first.dir, "total"), []byte("1000"), 0o600), first.save(t, s))
	saved, _ := m.objects.Load(first.object(kindArchive))
	return first.object(kindArchive), saved.([]byte)
}

func TestADamagedCheckpointIsNeverRestored(t *testing.T) {
	own, sealed := saveTwoFiles(t, new(memory))
	unsealed := sealed[:len(sealed)-archive.SealSize]
	damaged := map[string][]byte{"a cut seal": sealed[:len(sealed)-1], "another number": bytes.Replace(sealed, []byte("1000\x00\x00"), []byte("9000\x00\x00"), 1)}
	for at := 0; at < len(unsealed); at += 256 {
		damaged[fmt.Sprint("a cut at ", at)] = sealed[:at]
		damaged[fmt.Sprint("zeros from ", at)] = slices.Concat(sealed[:at], make([]byte, len(sealed)-at))
	}
	for at := len(sealed) - 2; at >= 0; at -= 29 {
		flipped := bytes.Clone(sealed)
		flipped[at] ^= 1
		damaged[fmt.Sprint("a flip at ", at)] = flipped
	}
	for how, content := range damaged {
		for _, name := range []string{own, legacyArchive("task")} {
			m := new(memory)
			m.objects.Store(name, content)
			if _, err := tryToBegin(t, New(m), "second", "", new(atomic.Bool)); !errors.Is(err, ErrDamaged) {
				t.Errorf("%s, with %s: %v", name, how, err)
			}
		}
	}
}

// Releases up to 0.4.0 wrote the same archive with no seal.
func TestAChangedByteInAnUnsealedCheckpointIsNoticed(t *testing.T) {
	m := new(memory)
	name, sealed := saveTwoFiles(t, m)
	m.objects.Store(name, bytes.Replace(sealed[:len(sealed)-archive.SealSize], []byte("first\x00"), []byte("fifst\x00"), 1))
	var broken error
	if second, err := tryToBegin(t, New(m), "second", "", new(atomic.Bool)); !errors.Is(err, ErrDamaged) {
		check(t, err)
		broken = fmt.Errorf("the next attempt began at %q", second.found)
	}
	knownbug.Shows(t, "old-checkpoint-has-no-checksum", `began at "fifst"`, broken)
}

func TestOneWrongReadDoesNotCondemnACheckpoint(t *testing.T) {
	m := new(memory)
	name, sealed := saveTwoFiles(t, m)
	m.objects.Store(name, sealed[:2048])
	m.read = func(read string) {
		if read == name {
			m.objects.Store(name, sealed)
		}
	}
	if _, err := tryToBegin(t, New(m), "second", "", new(atomic.Bool)); err == nil || errors.Is(err, ErrDamaged) {
		t.Errorf("the first try gave %v", err)
	}
	if step := begin(t, New(m), "second").found; step != "first" {
		t.Errorf("the second try began at %q", step)
	}
}

// A node of 0.4.0 reads it with package tar, and knows of no seal.
func TestASealedCheckpointIsStillATarFile(t *testing.T) {
	_, sealed := saveTwoFiles(t, new(memory))
	var names []string
	for r := tar.NewReader(bytes.NewReader(sealed)); ; {
		h, err := r.Next()
		if errors.Is(err, io.EOF) {
			break
		}
		check(t, err)
		names = append(names, h.Name)
	}
	if !slices.Equal(names, []string{"step", "total"}) {
		t.Errorf("it holds %v", names)
	}
}
