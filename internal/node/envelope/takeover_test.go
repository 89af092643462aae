package envelope

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/knownbug"
	"sublet.example/sublet/internal/node/host"
)

func TestATakeoverInARaceSparesWhatWasSheltered(t *testing.T) {
	const mib = grant.MiB
	m := newMachine(size(8, 48), grant.Resources{CPU: 8 * grant.Core, Memory: 43745 * mib})
	s := &m.sample
	s.Services[0].Memory = 24000 * mib
	m.run(30)
	m.add(size(1, 2), 2048*mib, 246*mib)
	for _, gib := range []int{6, 6, 2, 2} {
		request := size(1, gib)
		m.add(request, request.Memory, request.Memory*945/1000)
	}
	if m.run(3) > 0 || !m.Loan.Sheltered(&m.containers[0]) {
		t.Fatalf("before the race: %+v", m.Loan)
	}

	// The service takes memory as fast as it may. The others have just been killed for that, and are enough.
	budget, before, used := m.Loan.Budget, s.At, s.Services[0].Memory
	s.At, s.Services[0].Memory = before.Add(38*time.Millisecond), used+4040*mib
	for i := range m.containers[1:] {
		m.containers[1+i].Phase, m.containers[1+i].Since = host.Dying, s.At
	}
	var keeper Envelope
	var o Orders
	keeper.Resume(before, used)
	keeper.Look(s, m.containers)
	keeper.Clamp(s, m.containers, &o)
	var broken error
	if o.Killing(&m.containers[0]) {
		broken = fmt.Errorf("it was killed, so the race costs %.2f core-seconds of a budget of %.2f", keeper.Loan.Cost, budget)
	}
	knownbug.Shows(t, "race-kills-the-sheltered", "^it was killed", broken)
}
