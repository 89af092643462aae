package broker

import (
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/broker/policy"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/internal/link"
)

func TestAnUpgradedClusterKeepsEachNodeToThePoolThatItHad(t *testing.T) {
	head := ledger.New(7, ledger.DefaultLimits).Snapshot().Head
	head.Policies[0].CheckPools = false
	loader, err := ledger.Load(head)
	equal(t, "loading", err, nil)
	founded, err := loader.Ledger()
	equal(t, "loading", err, nil)
	w := (&world{t: t, now: storyStart, term: 1, ledger: founded}).start(1)
	w.setPolicy("pools: [{name: web, match: {team: web}}, {name: secret, match: {team: secret}}]")
	attempt := uint64(1)
	as := func(name, team string, named ...string) link.Hello {
		h := hello(name)
		attempt++
		h.Attempt, h.Labels, h.Pools = attempt, map[string]string{"team": team}, append([]string{}, named...)
		return h
	}
	refused := func(what string, h link.Hello) {
		t.Helper()
		equal(t, what+" is refused", strings.Contains(w.dial(0, h).rejected, "which its certificate does not name"), true)
	}
	old := hello("old") // As it attached before the upgrade.
	w.hosts[0].cut = true
	w.dial(0, old)
	w.hosts[0].outbox[len(w.hosts[0].outbox)-1].Attaches[0].Pool, w.hosts[0].cut = "", false
	w.settle()

	equal(t, "its pool", w.connect(0, as("old", "web")).pool, "web")
	refused("the same node with other labels", as("old", "secret"))
	refused("a new node that names no pool", as("new", "secret"))
	refused("a node that names another pool", as("named", "secret", "web"))
	equal(t, "a new node's pool", w.connect(0, as("new", "none")).pool, "default")
	refused("that node with other labels", as("new", "secret"))

	for _, n := range w.nodes {
		n.silent = true
	}
	w.run(2 * time.Minute)
	refused("a node that was lost, with other labels", as("old", "secret"))
	equal(t, "its pool after it was lost", w.connect(0, as("old", "web")).pool, "web")
	equal(t, "its pool once it is allowed", w.connect(0, as("old", "secret", "secret")).pool, "secret")
}

func TestANodeOfAnUpgradedClusterGetsNoWorkOfAPoolThatItsCertificateLacks(t *testing.T) {
	head := ledger.New(7, ledger.DefaultLimits).Snapshot().Head
	head.Policies[0].CheckPools = false
	loader, err := ledger.Load(head)
	equal(t, "loading", err, nil)
	equal(t, "a node as 0.1.0 left it", loader.AddNode(ledger.Node{Name: "n", Machine: "machine of n", Epoch: 1}), nil)
	upgraded, err := loader.Ledger()
	equal(t, "loading", err, nil)
	w := (&world{t: t, now: storyStart, term: 1, ledger: upgraded}).start(1)
	w.setPolicy("pools: [{name: secret, match: {team: secret}}]")
	w.session = w.open("secret")
	h := hello("n")
	h.Labels, h.Pools = map[string]string{"team": "secret"}, []string{}
	n := w.connect(0, h)
	w.run(time.Minute)
	view, _ := n.host.Node("n")
	equal(t, "its target", view.Target, grant.Resources{})
	equal(t, "its bound", view.Bound, policy.BoundCertificate)
	equal(t, "what a preview promises", n.host.Preview(n.host.policy, w.wall())[0].After, grant.Resources{})
	refused(t, w.allocate(n.host, n.request("a")), container.NoRoom)
	equal(t, "starts that it was sent", len(n.starts), 0)

	h.Attempt, h.Pools = 2, []string{"secret"}
	n = w.connect(0, h)
	w.run(time.Second)
	n.runs("b")
}

func TestASteadyNodeWithNoSchedulerSaysWhyItLendsNothing(t *testing.T) {
	w := newWorld(t, 1)
	n := w.connect(0, hello("n"))
	w.run(time.Second)
	w.dead = true
	w.run(12 * time.Second)
	view, _ := n.host.Node("n")
	equal(t, "its target", view.Target, grant.Resources{})
	equal(t, "its bound", view.Bound, policy.BoundNoScheduler)
}
