package main

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
)

// This needs the programs of the last release, in the folder $TEST_RELEASE.
func TestTheLastReleasesSecretsWorkThroughAnUpgradeAndEndUpEncrypted(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if release == "" {
		t.Skip("TEST_RELEASE is not set")
	}
	old, u, queues := filepath.Join(release, "sublet"), newUpgrade(t), []string{"queue0", "queue1", "queue2"}
	u.env = append(u.env, "SUBLET_SCHEDULER="+strings.Join(u.queues, ","))
	value, files := make([]byte, 64), t.TempDir()
	_, _ = rand.Read(value) // No compression hides it.
	for name, content := range map[string][]byte{"value": value, "key": bytes.Repeat([]byte("5e"), 32)} {
		if err := os.WriteFile(filepath.Join(files, name), content, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	plainCopies := func() (found []string) {
		for _, name := range queues {
			_ = filepath.WalkDir(u.arguments[name][slices.Index(u.arguments[name], "--data")+1], func(path string, _ fs.DirEntry, _ error) error {
				if content, _ := os.ReadFile(path); bytes.Contains(content, value) {
					found = append(found, path)
				}
				return nil
			})
		}
		return found
	}
	for _, m := range u.members {
		u.restart("sublet", m.Name)
	}
	u.must("sublet", "ledger", "found")
	for _, name := range queues {
		u.restart(old, name, "--replicas", u.replicas)
	}
	nodes := u.startNodes()
	u.until("All is well(?s).*20 nodes", "status")
	u.must(old, "secret", "set", "token", "--from", filepath.Join(files, "value"))
	u.submit(t.Context(), "lasting", 20, time.Hour)
	stopLoad := u.keepSubmitting()
	if len(plainCopies()) == 0 {
		t.Fatal("the search finds no plain copy before the upgrade")
	}
	for _, name := range queues {
		u.until(`(?s)(\s-\n.*){3}`, "schedulers")
		u.restart("sublet", name, "--replicas", u.replicas, "--secrets-key", filepath.Join(files, "key"))
		u.must("sublet", "run", "-n", "--cpu", "0.1", "--secret-file", "token", "--", "task", "--run-ms=1")
	}
	u.until(`^.*\n(.*\s-\n){3}$`, "schedulers")
	if found := plainCopies(); len(found) > 0 {
		t.Errorf("%v still have the value", found)
	}
	u.must("sublet", "run", "-n", "--cpu", "0.1", "--secret-file", "token", "--", "task", "--run-ms=1")
	if stopLoad(); nodes.killed.Load() > 0 {
		t.Errorf("%d containers were killed", nodes.killed.Load())
	}
}
