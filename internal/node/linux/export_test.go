//go:build linux

package linux

import (
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/host"
)

// ScratchOf returns a container's scratch space.
func (h *Host) ScratchOf(id container.ID) string { return h.driver.Disk().Path(id) }

// KeepersUshers returns what a sample of the keeper's would say of them.
func (h *Host) KeepersUshers() host.Ushers {
	kept := newKeptServices(h.site)
	defer kept.board.close()
	var s host.Sample
	_ = kept.sample(&s, Floor{}, func(*host.Sample, *Findings) error { return nil })
	return s.Ushers
}
