package main

import (
	"strings"
	"testing"

	"sublet.example/sublet/api"
	"sublet.example/sublet/internal/broker/server"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/pki"
)

func TestAPolicyMovesNoNodesUnaskedWhileSomeCannotBeChecked(t *testing.T) {
	t.Parallel()
	nowhere := reservedAddress(t)
	c := &operated{t: t, Cluster: benchtest.Start(t, benchtest.Options{Brokers: 2, MaxLease: ledger.MaxLease, Broker: func(o *server.Options) {
		if o.Name == "broker-1" {
			o.Address = nowhere
		}
	}})}
	c.env = []string{"SUBLET_BROKERS=" + c.Brokers[0], "SUBLET_CERTS=" + c.CA.Folder(pki.Operator, "alex")}
	set := func(source, want string, flags ...string) {
		t.Helper()
		cmd := c.command("sublet", append([]string{"policy", "set", "-"}, flags...)...)
		cmd.Stdin = strings.NewReader(source)
		if output, err := cmd.CombinedOutput(); !strings.Contains(string(output), want) || (err == nil) != strings.Contains(want, "in force") {
			t.Fatalf("got %v, want %q:\n%s", err, want, output)
		}
	}
	c.until("broker-1", "status")
	const moves = "pools: [{name: other, match: {zone: a}}]"
	set(moves, "the nodes of broker broker-1")
	set("pools: [{name: default, lease: {hold: 5m, expiry: 10m}}]", "version 1 is in force")

	joined, err := c.Ledger.Commit(t.Context(), &ledger.Batch{Join: &api.Broker{Name: "left", Address: nowhere}})
	if err == nil {
		_, err = c.Ledger.Commit(t.Context(), &ledger.Batch{
			Cluster: joined.Cluster, Broker: joined.Joined, Seq: 1, Attaches: []ledger.Attach{{Node: "restarting"}}, Tick: &ledger.Tick{Last: true},
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	set(moves, "node restarting")
	set(moves, "version 2 is in force", "--shut-out")

	// That node may be in the pool.
	set("pools: [{name: other, match: {zone: a}, stop: true}]", "version 3 is in force")
	const narrows = "pools: [{name: other, match: {zone: b}, stop: true}]"
	set(narrows, "would lift the stop switch of pool other from any node that is away", "--shut-out")
	set(narrows, "version 4 is in force", "--shut-out", "--lift")
}
