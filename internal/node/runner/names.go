//go:build linux

package runner

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
)

// dropNamesFor bounds a drop, which would go on for ever in a container that keeps reading files.
const dropNamesFor = time.Second

// names is the names and inodes that the kernel keeps of the files that a container has looked up. No kill frees them: a service
// that needs their room would drop them one by one. So they are dropped as they come. The task's lock guards it.
type names struct {
	dropping bool
	stays    grant.Bytes // The kernel's memory that the last drop left, such as pipes. cgroup v1 does not tell that from names.
}

// TrimNames holds batch to [host.Limits.Names]. It never waits.
func (b *Table) TrimNames(most grant.Bytes) {
	if most == 0 {
		return
	}
	var all, holders grant.Bytes
	for _, t := range b.tasks {
		t.mu.Lock()
		if held := t.namesLocked(); held > 0 {
			all, holders = all+held, holders+1
		}
		t.mu.Unlock()
	}
	if all <= most {
		return
	}
	for _, t := range b.tasks {
		t.mu.Lock()
		if share := most / holders; !t.names.dropping && t.namesLocked() > share {
			t.names.dropping = true
			downTo := t.usualKernelLocked() + share/2
			t.namesDrop.Go(func() { t.dropNames(downTo) })
		}
		t.mu.Unlock()
	}
}

// usualKernelLocked returns the most that the kernel needs to keep track of the container's pages, and of a few processes.
func (t *task) usualKernelLocked() grant.Bytes {
	const forAPageTable, forABufferHead = 128, 32 // Bytes of memory for each of the kernel's, at the least.
	return blur + t.usage.Anonymous/forAPageTable + (t.usage.Clean+t.usage.Dirty)/forABufferHead
}

// unusualKernelLocked returns the rest of the kernel's memory.
func (t *task) unusualKernelLocked() grant.Bytes {
	u := &t.usage
	return max(0, u.Charged-u.Anonymous-u.Clean-u.Dirty-t.usualKernelLocked())
}

func (t *task) namesLocked() grant.Bytes {
	if t.state.Phase >= host.Dying {
		return 0
	}
	kernel := t.unusualKernelLocked()
	t.names.stays = min(t.names.stays, kernel)
	return kernel - t.names.stays
}

// dropNames stops as the container dies. Removing its group drops the rest.
func (t *task) dropNames(downTo grant.Bytes) {
	began := time.Now()
	stuck := t.group.DropNames(downTo, func() bool { return time.Since(began) > dropNamesFor || t.snapshot().Phase >= host.Dying })
	t.mu.Lock()
	defer t.mu.Unlock()
	t.readMemoryLocked(-1)
	if t.names = (names{}); stuck {
		t.names.stays = t.unusualKernelLocked()
	}
}
