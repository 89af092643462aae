//go:build linux

package control

import (
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// unmapping follows the huge pages that a container has unmapped, and is still charged for. A process that exits, or drops its heap,
// may unmap GiB before the kernel frees any. No counter has them meanwhile, so they would pass for small pages, or for the kernel's
// own memory. See journal/bugs/a-task-was-killed-as-it-ended.md.
type unmapping struct {
	last  cgroup.Usage // As the kernel gave it.
	bytes grant.Bytes
}

// mend returns a reading in which they still count as huge. They are the rise of the charge that no counter explains, as far as
// huge pages went at the same time.
func (m *unmapping) mend(u cgroup.Usage) cgroup.Usage {
	unexplained := func(u *cgroup.Usage) grant.Bytes { return u.Used - u.Anonymous - u.Dirty }
	rise := unexplained(&u) - unexplained(&m.last) - max(0, u.Kernel-m.last.Kernel)
	m.bytes = max(0, min(m.bytes+min(rise, max(0, m.last.Huge-u.Huge)), unexplained(&u)))
	m.last = u
	u.Anonymous, u.Huge = u.Anonymous+m.bytes, u.Huge+m.bytes
	return u
}
