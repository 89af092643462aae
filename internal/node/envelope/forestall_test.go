package envelope

import (
	"testing"

	"sublet.example/sublet/grant"
)

func TestABadStepKillsOnlyTheFewContainersThatWouldMakeALateRaceTooLong(t *testing.T) {
	m := newMachine(size(32, 256), size(32, 256))
	for range 20 {
		m.add(size(1, 1), grant.GiB/2, grant.GiB/2)
	}
	for range 6 {
		m.add(size(1, 1), grant.GiB, grant.GiB/4)
	}
	if cost := m.run(200); cost > 0 {
		t.Fatalf("a calm node killed, under %+v", m.Node.Tolerance)
	}
	m.jump(31.04)
	m.run(4)
	if left := len(m.containers); left == 26 || left < 20 {
		t.Errorf("%d containers are left, and a surge would cost %.2f of %.2f", left, m.atRisk, m.Node.Tolerance.Budget)
	}
}

func TestABadStepAmidGrowthCostsOneBatchOfKills(t *testing.T) {
	m := newMachine(size(32, 256), size(32, 256))
	for range 20 {
		m.add(size(1, 4), grant.GiB/2, grant.GiB/2)
	}
	for range 6 {
		m.add(size(1, 1), grant.GiB, grant.GiB/4)
	}
	m.run(200)
	batches := 0
	for step := range 40 {
		before := len(m.containers)
		m.sample.Services[0].Memory += 4 * grant.GiB
		if step == 12 {
			m.jump(31.04)
		} else {
			m.run(1)
		}
		if len(m.containers) < before {
			batches++
		}
	}
	if batches != 1 {
		t.Errorf("the kills came in %d batches", batches)
	}
}
