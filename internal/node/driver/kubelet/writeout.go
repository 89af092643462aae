//go:build linux

package kubelet

import (
	"fmt"

	"sublet.example/sublet/internal/node/proc"
)

// WriteOut starts the writing of the pods' dirty pages. It never waits.
func (d *Driver) WriteOut() {
	for _, i := range d.byID {
		if i.State().Dirty > 0 && i.findingDisks.CompareAndSwap(false, true) {
			go func() {
				defer i.findingDisks.Store(false)
				for _, path := range i.writablePaths() {
					d.cfg.WriteOut(path)
				}
			}()
		}
	}
}

// writablePaths returns a path on each disk that the pod can write to. A sync of a container's root reaches the disk beneath that
// overlay, and so does its unmount once the container has exited.
func (p *pod) writablePaths() (paths []string) {
	sandbox, _ := p.sandbox() // Without one, nothing has run.
	for _, volume := range sandbox.Volumes {
		paths = append(paths, proc.OnHost(volume))
	}
	for _, c := range p.containers() {
		if birth, err := proc.BirthOf(c.PID); err == nil && birth == c.Birth {
			paths = append(paths, fmt.Sprintf("/proc/%d/root", proc.LiveThread(c.PID)))
		}
	}
	return paths
}
