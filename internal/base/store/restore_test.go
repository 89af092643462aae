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
	"strings"
	"sync/atomic"
	"testing"

	"sublet.example/sublet/internal/base/archive"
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
func TestAnUnsealedCheckpointIsRestoredOnlyAsItWasWhenItsSumWasRecorded(t *testing.T) {
	own, sealed := saveTwoFiles(t, new(memory))
	unsealed := sealed[:len(sealed)-archive.SealSize]
	for _, name := range []string{own, strings.TrimSuffix(own, string(kindArchive)) + string(kindImported), legacyArchive("task")} {
		m := new(memory)
		try := func() error {
			_, err := tryToBegin(t, New(m), "second", "", new(atomic.Bool))
			return err
		}
		convert := func() (recorded []string) {
			check(t, New(m).SumCheckpoints(t.Context(), func(name string, now bool) {
				if now {
					recorded = append(recorded, name)
				}
			}))
			return recorded
		}
		m.objects.Store(name, unsealed)
		m.objects.Store(legacyArchive("stubbed"), stub)
		m.objects.Store(savesDir("sealed")+"/1.a.tar", sealed)
		if err := try(); !errors.Is(err, ErrUnchecked) || errors.Is(err, ErrDamaged) {
			t.Errorf("%s, with no sum: %v", name, err)
		}
		if recorded := convert(); !slices.Equal(recorded, []string{name}) {
			t.Errorf("%s: it recorded the sums of %v", name, recorded)
		}
		m.objects.Store(name, bytes.Replace(unsealed, []byte("first\x00"), []byte("fifst\x00"), 1))
		if again, err := convert(), try(); len(again) > 0 || !errors.Is(err, ErrDamaged) {
			t.Errorf("%s, with a changed byte: %v, after new sums for %v", name, err, again)
		}
		m.objects.Store(name, unsealed)
		if step := begin(t, New(m), "second").found; step != "first" {
			t.Errorf("%s: the next attempt began at %q", name, step)
		}
	}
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
