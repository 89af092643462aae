package main

import (
	"os"
	"path/filepath"
	"testing"
	"time"
)

// The policy has a lease of 5 minutes, which only 0.3.0 allowed by default, and nobody has set --max-lease.
func TestALongLeaseOfTheLastReleaseIsKeptAndReported(t *testing.T) {
	release := os.Getenv("TEST_RELEASE")
	if os.Getenv("TEST_RELEASE_VERSION") != "0.3.0" {
		t.Skip("TEST_RELEASE is not 0.3.0")
	}
	old, u, policy := filepath.Join(release, "sublet"), newUpgrade(t), filepath.Join(t.TempDir(), "policy.yaml")
	setPolicy := func(program, more string) {
		if err := os.WriteFile(policy, []byte("pools: [{name: default, lease: {hold: 4m, expiry: 5m}"+more+"}]"), 0o600); err != nil {
			t.Fatal(err)
		}
		u.must(program, "policy", "set", policy)
	}
	roll := func(each func(), flags ...string) {
		for _, m := range u.members {
			u.must("sublet", "ledger", "ok-to-stop", "--wait", m.Name)
			u.must("sublet", "ledger", "step-down", m.Name)
			u.restart("sublet", m.Name, flags...)
			each()
		}
	}
	for _, m := range u.members {
		u.restart(old, m.Name)
	}
	u.must(old, "ledger", "found")
	u.restart(old, "queue0")
	nodes := u.startNodes()
	u.until("All is well(?s).*20 nodes", "status")
	setPolicy(old, "")
	const lasting = 20
	u.submit(t.Context(), "lasting", lasting, time.Hour)
	u.until(`"containers": *20\b`, "pools", "--json")
	u.until("before you upgrade, give every broker --max-lease 5m0s", "status")

	roll(func() { u.until("give every broker --max-lease 5m0s", "status") })
	u.awaitNewestFormat()
	u.until("PROBLEM.*a lease of 5m0s, which is over the default --max-lease of 30s", "status")
	u.until(`"expiryMs": *300000\b`, "pools", "--json")
	setPolicy("sublet", ", cap: {cpu: 90%}")

	roll(func() {}, "--max-lease", "5m")
	u.until("All is well(?s).*20 nodes", "status")
	if started, killed := nodes.started.Load(), nodes.killed.Load(); started != lasting || killed > 0 {
		t.Errorf("for %d tasks, the nodes saw %d starts and %d kills", lasting, started, killed)
	}
}
