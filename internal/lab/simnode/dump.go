package simnode

import (
	"fmt"
	"strings"

	"sublet.example/sublet/internal/node/host"
)

// Dump describes the limits in force, the services' queue and each container that is not gone, on one line.
func (m *Machine) Dump() string {
	b, l := &m.batch, &m.limits
	var text strings.Builder
	fmt.Fprintf(&text, "limit %.2f  teardown %.2f+%.2f hurried  carried %.3f", min(l.CPU, m.group.Capacity.CPU).Cores(),
		m.step.teardown/stepSeconds, b.seized, m.services.carried)
	flag := func(on bool, name string) {
		if on {
			text.WriteString(name)
		}
	}
	flag(l.Hurry, "  hurry")
	flag(l.Clearing, "  clearing")
	for i := range m.services.all {
		flag(m.services.all[i].state == held, "  holding "+m.services.all[i].Name)
	}
	text.WriteString("  |")
	for i := range b.list {
		if k := &b.list[i]; k.Phase != host.Gone {
			fmt.Fprintf(&text, " %.1f/%.1f", k.Huge.GiB(), k.Memory.GiB())
			flag(b.lives[i].collapsing(), "c")
			flag(k.Paused, "p")
			flag(k.Phase == host.Warned, "w")
			flag(k.Phase == host.Dying, "x")
		}
	}
	return text.String()
}
