package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

// setLease returns what the command said.
func (u *upgrade) setLease(program, expiry string) string {
	cmd := u.command(program, "policy", "set", "-")
	cmd.Stdin = strings.NewReader("pools: [{name: default, lease: {expiry: " + expiry + "}}]")
	said, _ := cmd.CombinedOutput()
	return string(said)
}

func (u *upgrade) expectBound(bound, over string) {
	u.t.Helper()
	for expiry, want := range map[string]string{over: "is over this ledger's bound of " + bound, bound: "in force"} {
		if said := u.setLease("sublet", expiry); !strings.Contains(said, want) {
			u.t.Errorf("a lease of %s: %s", expiry, said)
		}
	}
}

func TestALedgerAllowsTheLeasesThatItWasFoundedFor(t *testing.T) {
	t.Parallel()
	u := newUpgrade(t)
	for _, m := range u.members {
		u.restart("sublet", m.Name)
	}
	if said, err := u.command("sublet", "ledger", "found", "--max-lease", "11m").CombinedOutput(); err == nil || !strings.Contains(string(said), "from 30s to 10m") {
		t.Fatalf("too long a bound: %v, %s", err, said)
	}
	u.must("sublet", "ledger", "found", "--max-lease", "2m")
	u.until(`(?s)("maxLease": *"120s".*){3}`, "status", "--json")
	u.expectBound("2m0s", "121s")
}

func TestALongLeaseOfTheLastReleaseBecomesTheLedgersBound(t *testing.T) {
	if os.Getenv("TEST_RELEASE_VERSION") != "0.5.0" {
		t.Skip("TEST_RELEASE is not 0.5.0")
	}
	t.Parallel()
	old, u := filepath.Join(os.Getenv("TEST_RELEASE"), "sublet"), newUpgrade(t)
	for _, m := range u.members {
		u.restart(old, m.Name, "--max-lease", "10m")
	}
	u.must(old, "ledger", "found")
	u.restart(old, "queue0")
	nodes := u.startNodes()
	u.until("All is well(?s).*20 nodes", "status")
	if said := u.setLease(old, "5m"); !strings.Contains(said, "in force") {
		t.Fatal(said)
	}
	const lasting = 20
	u.submit(t.Context(), "lasting", lasting, time.Hour)
	u.until(`"containers": *20\b`, "pools", "--json")
	for _, m := range u.members {
		u.must("sublet", "ledger", "ok-to-stop", "--wait", m.Name)
		u.must("sublet", "ledger", "step-down", m.Name)
		u.restart("sublet", m.Name)
	}
	u.until(`(?s)("maxLease": *"300s".*){3}`, "status", "--json")
	u.until("All is well(?s).*20 nodes", "status")
	u.until(`"expiryMs": *300000\b`, "pools", "--json")
	u.expectBound("5m0s", "301s")
	if started, killed := nodes.started.Load(), nodes.killed.Load(); started != lasting || killed > 0 {
		t.Errorf("for %d tasks, the nodes saw %d starts and %d kills", lasting, started, killed)
	}
}
