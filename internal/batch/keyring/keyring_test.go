package keyring

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestAValueThatRelease050SealedOpensUnderItsNameAlone(t *testing.T) {
	ring := New("testdata/0.5.0")
	sealed, err := os.ReadFile("testdata/0.5.0/sealed")
	if err := errors.Join(err, ring.Load()); err != nil {
		t.Fatal(err)
	}
	if own, other := ring.Open("token ads", sealed), ring.Open("token etl", sealed); string(own) != "sample" || other != nil {
		t.Errorf("it opens as %q, and for another team as %q", own, other)
	}
}

func TestADamagedKeyIsReportedAndMendedByAPeersCopy(t *testing.T) {
	dir := t.TempDir()
	key, err := New(dir).Current()
	if err := errors.Join(err, os.WriteFile(filepath.Join(dir, key.file()), make([]byte, len(key)), 0o600)); err != nil {
		t.Fatal(err)
	}
	ring := New(dir)
	if err := ring.Load(); err == nil || len(ring.Keys()) > 0 {
		t.Errorf("it has %d keys, and says: %v", len(ring.Keys()), err)
	}
	again := New(dir)
	if err := errors.Join(ring.Add(key), again.Load()); err != nil || !again.Has(key.Seal("name", nil)) {
		t.Errorf("it is not mended: %v", err)
	}
}
