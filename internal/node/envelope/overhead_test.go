package envelope

import (
	"strings"
	"testing"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

var workers = host.Overhead{Processes: 40, Threads: 40, Mapped: 80 * grant.GiB, Spread: 40}

func TestALittleMemoryThatIsSlowToFreeGoesBeforeAnySurge(t *testing.T) {
	for name, overhead := range map[string]host.Overhead{
		"a mapped file": workers,
		"processes":     {Processes: 4096, Threads: 4096, Spread: 4000},
		"threads":       {Processes: 1, Threads: 30_000, Spread: 1},
		"sockets":       {Processes: 1, Threads: 1, Objects: 200 * grant.MiB, Spread: 1},
	} {
		m := packed(1)
		if m.add(size(1, 1), 300*grant.MiB, 0); m.run(30) > 0 {
			t.Fatal("its pages alone are too many")
		}
		m.containers[0].Overhead = overhead
		o := m.step()
		if len(o.Evict) != 1 {
			t.Fatalf("%s: it stays, at a cost of %.2f", name, m.Node.Cost)
		}
		if why := o.Evict[0].Why; why.Cause != container.CauseSlowToFree || why.SmallPages < grant.GiB || !strings.Contains(why.Detail, "processes") {
			t.Errorf("%s: its end would not lead it to a roomier node: %+v", name, why)
		}
	}
}

func TestWorkersThatDieSideBySideStayWhereThereAreCoresForThat(t *testing.T) {
	m := newMachine(size(16, 64), size(8, 32))
	m.add(size(4, 1), 300*grant.MiB, 0)
	if m.containers[0].Overhead = workers; m.run(30) > 0 {
		t.Fatalf("it was killed, at a cost of %.2f", m.Node.Cost)
	}
	if m.containers[0].Overhead.Spread = 1; m.run(1) == 0 {
		t.Error("one process may hold as much")
	}
}
