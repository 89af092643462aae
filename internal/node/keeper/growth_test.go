package keeper

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/host/hosttest"
	"sublet.example/sublet/internal/node/reclaim"
	"sublet.example/sublet/mono"
)

// packed is a machine whose service has requested all of it, and whose agent has just taken its last step. It works out how long the
// kills would slow that service at its highest load.
type packed struct {
	*hosttest.Host
	keeper *Core

	slowedAt, caughtUpAt mono.Time
	longest              time.Duration
}

// newPacked starts so many containers that hold what each does.
func newPacked(t *testing.T, capacity grant.Resources, count int, each reclaim.Pages) *packed {
	t.Helper()
	h := hosttest.New(capacity, grant.Resources{})
	for i := range count {
		id := container.ID(fmt.Sprint("c", i))
		if err := h.Start(id, &container.Spec{Request: grant.Resources{CPU: 100, Memory: each.Request}}); err != nil {
			t.Fatal(err)
		}
		h.Find(id).Memory, h.Find(id).Huge = each.Huge+each.Small, each.Huge
	}
	h.Arm(host.Watch{Beat: h.Now, LeaseStart: h.Now, Lease: grant.DefaultLease})
	return &packed{Host: h, keeper: New(h)}
}

// lookAfter has the keeper take its next look after so long.
func (p *packed) lookAfter(gap time.Duration) {
	p.Now = p.Now.Add(gap - host.Step)
	p.Advance()
	before := len(p.Kills)
	p.keeper.Step(p.Now, p.Armed(), false)
	var victims reclaim.Batch
	for _, id := range p.Kills[before:] {
		victims = victims.With(reclaim.PagesOf(p.Find(id)))
	}
	if victims.Count == 0 {
		return
	}
	var s host.Sample
	_ = p.Sample(&s)
	bears := reclaim.ToleranceOf(&s, reclaim.AnySurge)
	if p.Now.Sub(p.caughtUpAt) >= time.Second {
		p.slowedAt = p.Now
	}
	p.caughtUpAt = max(p.caughtUpAt, p.Now).Add(bears.CostOf(victims).On(bears.LeastIdle))
	p.longest = max(p.longest, p.caughtUpAt.Sub(p.slowedAt))
}

func (p *packed) run(d time.Duration) {
	for range d / host.Step {
		p.lookAfter(host.Step)
	}
}

func TestAServiceThatGrowsInStepsCostsOneKillHoweverTheLooksFall(t *testing.T) {
	steps := slices.Concat(slices.Repeat([]grant.Bytes{24 * grant.MiB}, 15), slices.Repeat([]grant.Bytes{4 * grant.MiB}, 30))
	var failed []uint64
	for seed := range uint64(1000) {
		luck := rand.New(rand.NewPCG(seed, 0))
		p := newPacked(t, hosttest.Size(2, 1), 3, reclaim.Pages{Request: 192 * grant.MiB, Huge: 150 * grant.MiB, Small: 14 * grant.MiB})
		p.Other = grant.Bytes(luck.IntN(32)) * grant.MiB
		p.run(time.Duration(3+luck.IntN(10)) * host.Step)
		var late time.Duration
		for began, taken := p.Now, 0; taken < len(steps); {
			later := time.Duration(luck.Int64N(int64(host.Step)))
			gap := host.Step + later - late
			for late = later; taken < min(len(steps), int(p.Now.Add(gap).Sub(began)/(160*time.Millisecond))); taken++ {
				p.Use.Memory += steps[taken]
			}
			p.lookAfter(gap)
		}
		if p.run(3 * time.Second); len(p.Kills) != 1 {
			failed = append(failed, seed)
		}
	}
	if len(failed) > 0 {
		t.Errorf("%d seeds did not kill just one, first %d", len(failed), failed[0])
	}
}

func TestKillsForGrowthThatGoesOnDoNotJoin(t *testing.T) {
	for _, small := range []grant.Bytes{0, 64 * grant.MiB, 192 * grant.MiB} {
		for each := 64 * grant.MiB; each < 2*grant.GiB; each += each / 8 {
			p := newPacked(t, hosttest.Size(32, 64), 15, reclaim.Pages{Request: 4 * grant.GiB, Huge: 3 * grant.GiB, Small: small})
			p.run(2 * time.Second)
			for range 80 {
				p.Use.Memory = min(p.Use.Memory+each, 60*grant.GiB)
				p.run(host.Step)
			}
			if len(p.Kills) == 0 || p.longest > reclaim.Restore {
				t.Errorf("with %v in small pages and %v a step, %d kills could slow the service for %v", small, each, len(p.Kills), p.longest)
			}
		}
	}
}
