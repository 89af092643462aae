//go:build linux

package kubelet

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/moby/sys/mountinfo"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/scratch"
	"sublet.example/sublet/mono"
)

// A kubelet that evicts a pod for its own limit on disk shows it as succeeded if it then exits with 0. So the webhook takes those limits
// from the kubelet, and the agent kills for them.

const (
	// countEvery is the least pause between two counts of a pod's files. The kubelet's own figures are from 10 s to a minute old.
	countEvery = 5 * time.Second
	// countShare keeps a pod's counts to one part in so many of the time.
	countShare = 10
)

// DiskLimits bound what a pod keeps on the node's disks, as a kubelet would. Zero means no limit.
type DiskLimits struct {
	Pod        grant.Bytes            // For the sum of all that is below.
	Containers map[string]grant.Bytes // For each one's logs, and its changes to its image.
	Volumes    map[string]grant.Bytes // For each emptyDir that is on disk.
}

func (i *instance) boundDisk() {
	for pause := countEvery; mono.Sleep(i.alive, pause) == nil; {
		began := time.Now()
		if err := i.checkDisk(i.d.cfg.Kubernetes.DiskLimits(i.record.UID)); err != nil {
			i.fail(container.OverDisk, err)
		}
		pause = max(countEvery, countShare*time.Since(began))
	}
}

// checkDisk names a limit that the pod has passed. It reads no folder that has none.
func (p *pod) checkDisk(limits DiskLimits) error {
	sandbox, ran := p.sandbox()
	if !ran {
		return nil
	}
	var total grant.Bytes
	check := func(what string, own grant.Bytes, dirs ...string) error {
		if own == 0 && limits.Pod == 0 {
			return nil
		}
		var held grant.Bytes
		for _, dir := range dirs {
			size, err := scratch.Usage(dir)
			if err != nil {
				return fmt.Errorf("%s: %w", what, err)
			}
			held += size
		}
		switch total += held; {
		case own > 0 && held > own:
			return fmt.Errorf("%s has %v on disk, over its limit of %v", what, held, own)
		case limits.Pod > 0 && total > limits.Pod:
			return fmt.Errorf("the pod has at least %v on disk, over its containers' ephemeral-storage limits of %v in all", total, limits.Pod)
		}
		return nil
	}
	for name, limit := range limits.Volumes {
		if err := check("volume "+name, limit, filepath.Join(sandbox.emptyDirs(), name)); err != nil {
			return err
		}
	}
	for name, limit := range limits.Containers {
		if limit == 0 && limits.Pod == 0 {
			continue
		}
		if err := check("container "+name, limit, p.ownDirs(&sandbox, name)...); err != nil {
			return err
		}
	}
	return nil
}

// ownDirs returns the folder of a container's logs and, while it runs, that of its changes to its image.
func (p *pod) ownDirs(sandbox *Sandbox, name string) (dirs []string) {
	if sandbox.LogDir != "" {
		dirs = append(dirs, proc.OnHost(filepath.Join(sandbox.LogDir, name)))
	}
	for _, c := range p.containers() {
		if c.Name != name {
			continue
		}
		upper := upperDir(c.PID)
		if birth, err := proc.BirthOf(c.PID); err == nil && birth == c.Birth && upper != "" {
			dirs = append(dirs, proc.OnHost(upper))
		}
	}
	return dirs
}

// upperDir returns the machine's path of the writable layer of a process's root. It is empty if that is no overlay, or the process is gone.
func upperDir(pid int) string {
	table, err := os.Open(fmt.Sprintf("/proc/%d/mountinfo", proc.LiveThread(pid)))
	if err != nil {
		return ""
	}
	defer table.Close()
	roots, _ := mountinfo.GetMountsFromReader(table, mountinfo.SingleEntryFilter("/")) // The next count tries again.
	for _, root := range roots {
		for option := range strings.SplitSeq(root.VFSOptions, ",") {
			if dir, ok := strings.CutPrefix(option, "upperdir="); ok {
				return dir
			}
		}
	}
	return ""
}
