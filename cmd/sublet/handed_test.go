package main

import (
	"os"
	"path/filepath"
	"sync"
	"testing"
)

func TestBuildsOfTheLabTakeTurns(t *testing.T) {
	const failsBesideAnother = "#!/bin/sh\nmkdir \"$0.busy\" && sleep 0.2 && rmdir \"$0.busy\" && echo built\n"
	bin := t.TempDir()
	if err := os.WriteFile(filepath.Join(bin, "go"), []byte(failsBesideAnother), 0o700); err != nil {
		t.Fatal(err)
	}
	t.Setenv("PATH", bin+":"+os.Getenv("PATH"))
	checkout := t.TempDir()
	var builds sync.WaitGroup
	for range 3 {
		builds.Go(func() {
			if path, err := buildProgram(checkout, "sublet-lab"); err != nil || path != "built" {
				t.Errorf("got %q, %v", path, err)
			}
		})
	}
	builds.Wait()
}
