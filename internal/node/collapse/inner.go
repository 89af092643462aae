//go:build linux

package collapse

import (
	"slices"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/cgroup"
)

// innerLimit is the memory limit of one of a pod's containers, which a collapse must respect as it does the pod's. The zero value is none.
type innerLimit struct {
	group cgroup.Group
	meter *cgroup.Meter
	limit grant.Bytes
}

// innerLimitOf returns that of a process in a group. It finds none for a container that has just exited.
func innerLimitOf(pod cgroup.Group, pid int) innerLimit {
	if !pod.Nested {
		return innerLimit{}
	}
	for _, name := range pod.Children() {
		group := pod.Child(name)
		group.Nested = true
		if pids, _ := group.Processes(); !slices.Contains(pids, pid) {
			continue
		}
		limits, _ := group.Limits()
		if meter, err := group.Meter(); err == nil {
			return innerLimit{group, meter, limits.Memory}
		}
	}
	return innerLimit{}
}

func (l *innerLimit) close() {
	if l.meter != nil {
		l.meter.Close()
	}
}

// lacks reports whether less than so much may be left under the limit.
func (l *innerLimit) lacks(room grant.Bytes) bool {
	if l.limit == 0 {
		return false
	}
	usage, err := l.meter.MemoryWithin(grant.MiB)
	return err != nil || usage.Used-usage.Dirty+room > l.limit
}

// raise adds the holes that a collapse has filled.
func (l *innerLimit) raise(holes grant.Bytes) error {
	if l.limit == 0 {
		return nil
	}
	l.limit += holes
	return l.group.SetMemory(l.limit)
}
