package raftlog

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAFolderOpensWheneverItsFirstStartWasKilled(t *testing.T) {
	open := func(dir string) error {
		d, err := openDisk(dir, func() {}, func(error) {})
		if err != nil {
			return err
		}
		return d.close()
	}
	for range 20 {
		dir, killed, opened := t.TempDir(), t.TempDir(), make(chan error, 1)
		go func() { opened <- open(dir) }()
		var first []byte
		for over := false; len(first) == 0 && !over; {
			over = len(opened) > 0
			first, _ = os.ReadFile(filepath.Join(dir, logFile))
		}
		if err := <-opened; err != nil {
			t.Fatal(err)
		}
		if err := os.WriteFile(filepath.Join(killed, logFile), first, 0o600); err != nil {
			t.Fatal(err)
		}
		if err := open(killed); err != nil {
			t.Fatal(err)
		}
	}
}
