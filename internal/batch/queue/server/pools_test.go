package server_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/internal/lab/kit/benchtest"
	"sublet.example/sublet/internal/ledger"
	"sublet.example/sublet/mono"
)

func setPolicy(t *testing.T, c *benchtest.Cluster, inForce *ledger.Policy, source string) {
	t.Helper()
	var err error
	if *inForce, err = broker.NextPolicy(*inForce, source, time.Now()); err != nil {
		t.Fatal(err)
	}
	c.Await("the policy", func() bool {
		r, err := c.Ledger.Commit(t.Context(), &ledger.Batch{SetPolicy: &ledger.SetPolicy{Policy: *inForce}})
		return err == nil && r.SetPolicy == ledger.Done
	})
}

func TestAPoolFillsItsTotalAndAsksForNoMore(t *testing.T) {
	t.Parallel()
	c, w := benchtest.Start(t, benchtest.Options{Brokers: 3, Nodes: 6}), newWitness()
	var inForce ledger.Policy
	setPolicy(t, c, &inForce, "pools: [{name: default, total: {cpu: 3.5}}]")
	s := start(t, c, w, t.TempDir(), client.Options{})
	c.Await("every broker to have the policy", func() (known bool) {
		s.Do(func(_ mono.Time, core *session.Core) {
			known = len(core.Nodes()) == 6 && !slices.ContainsFunc(core.Nodes(), func(n *session.Node) bool { return n.Grant.Target.CPU != 3500 })
		})
		return known
	})
	tooLarge := &container.Spec{Command: []string{"work"}, Args: []string{"--run-ms=3600000"}, Request: grant.Resources{CPU: 4 * grant.Core, Memory: grant.GiB}}
	if _, err := s.Submit(t.Context(), anyone, []queue.Submission{{Spec: tooLarge}}); err != nil {
		t.Fatal(err)
	}
	w.wantEachRanOnce(t, c, s, submit(t, s, 20, time.Millisecond))
	submit(t, s, 5, time.Hour)
	runs := func(n int) {
		t.Helper()
		c.Await(fmt.Sprint(n, " to run"), func() bool { return s.Counts().ByState[queue.Running] == n })
	}
	runs(3)
	queued := s.Counts().ByState[queue.Queued]
	w.mu.Lock()
	if queued != 3 || w.refusals[container.PoolFull] > 0 {
		t.Errorf("%d tasks wait, after these refusals: %v", queued, w.refusals)
	}
	w.mu.Unlock()
	setPolicy(t, c, &inForce, "")
	runs(6)
}

func TestTwoPoolsRunSideBySideAndSwapTheirNodes(t *testing.T) {
	t.Parallel()
	c := benchtest.Start(t, benchtest.Options{Brokers: 3, Scenario: twoGroups})
	var inForce ledger.Policy
	give := func(group string) { setPolicy(t, c, &inForce, "pools: [{name: other, match: {group: "+group+"}}]") }
	give("b")
	witnesses, schedulers, ids := map[string]*witness{}, map[string]running{}, map[string][]queue.TaskID{}
	for _, pool := range []string{"default", "other"} {
		witnesses[pool] = newWitness()
		schedulers[pool] = start(t, c, witnesses[pool], t.TempDir(), client.Options{Pool: pool})
	}
	runOnlyOn := func(groups map[string]string) {
		t.Helper()
		fresh := map[string][]queue.TaskID{}
		for pool, s := range schedulers {
			fresh[pool] = submit(t, s, 300, 50*time.Millisecond)
			ids[pool] = append(ids[pool], fresh[pool]...)
		}
		for pool, s := range schedulers {
			witnesses[pool].wantEachRanOnce(t, c, s, ids[pool])
			for _, id := range fresh[pool] {
				if task, err := s.Get(t.Context(), anyone, id); err != nil || !strings.HasPrefix(task.Node, groups[pool]) {
					t.Fatalf("pool %s ran a task on %s: %v", pool, task.Node, err)
				}
			}
		}
	}
	holdsOnly := func(groups map[string]string) {
		t.Helper()
		for pool, s := range schedulers {
			c.Await("pool "+pool+" to hold its nodes and no others", func() (right bool) {
				s.Do(func(_ mono.Time, core *session.Core) {
					right = core.CaughtUp() && !slices.ContainsFunc(core.Nodes(), func(n *session.Node) bool {
						return n.Grant.Target.IsZero() == strings.HasPrefix(n.Grant.Node, groups[pool])
					})
				})
				return right
			})
		}
	}
	before, after := map[string]string{"default": "a-", "other": "b-"}, map[string]string{"default": "b-", "other": "a-"}
	holdsOnly(before)
	runOnlyOn(before)

	// The nodes take their containers along, and each end must still reach the scheduler that started it.
	for pool, s := range schedulers {
		ids[pool] = append(ids[pool], submit(t, s, 10, 5*time.Second)...)
		c.Await("the long tasks", func() bool { return s.Counts().Unstarted == 0 })
	}
	give("a")
	holdsOnly(after)
	c.Stop(0)
	runOnlyOn(after)
}

const twoGroups = `
name: two
duration: 1h
fleet:
  - {name: a, nodes: 3, cpu: 32, memory: 128Gi, services: &web [{name: web, cpu_request: 20, memory_request: 64Gi,
     p99_target: 40ms, cpu: {points: [[0s, 0.5]]}, memory: {points: [[0s, 0.5]]}}]}
  - {name: b, nodes: 3, cpu: 32, memory: 128Gi, services: *web}
batch: {threads_per_core: 0, sweep_cost: 0.6, per_hour: backlog, tasks: [{share: 1, cpu: 1, memory: 2Gi, median: 1s, sigma: 0, max: 1s}]}
`
