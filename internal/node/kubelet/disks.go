//go:build linux

package kubelet

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"

	securejoin "github.com/cyphar/filepath-securejoin"

	"sublet.example/sublet/internal/node/linux"
)

// defaultRootDir is the kubelet's.
const defaultRootDir = "/var/lib/kubelet"

// otherDiskFull says why batch must leave, if it writes to a disk where the kubelet is close to a threshold.
func (s *Source) otherDiskFull(t thresholds) string {
	dirs, err := s.lentPodsDirs()
	if err != nil {
		return "a disk that lent pods write to can't be watched: " + err.Error()
	}
	for _, dir := range append(dirs, s.cfg.ImageDir) {
		if dir == "" || linux.SameDisk(dir, s.cfg.StateDir) { // The floor covers that one.
			continue
		}
		disk, err := statDisk(dir)
		if err != nil {
			return err.Error()
		}
		bytes, files := t.onDisk(disk)
		if why := (linux.Floor{Disk: bytes + s.cfg.DiskReserve, Files: files}).Breach(linux.Nearest(dir)); why != "" {
			return why
		}
	}
	return ""
}

// lentPodsDirs returns where lent pods have their emptyDir volumes and their containers' own files, as an agent in a pod sees them too.
func (s *Source) lentPodsDirs() (dirs []string, _ error) {
	if s.cfg.RuntimeDir == "" {
		return nil, nil
	}
	cmdline, _ := os.ReadFile(filepath.Join(s.cfg.proc, strconv.Itoa(s.lastKubelet().PID), "cmdline")) // Without it, the default stands.
	roots := append([]string{defaultRootDir}, flagValues(strings.Split(string(cmdline), "\x00"), "root-dir")...)
	for _, dir := range []string{roots[len(roots)-1], s.cfg.RuntimeDir} {
		dir, err := securejoin.SecureJoin(filepath.Join(s.cfg.proc, "1/root"), dir) // The kernel would take an absolute link from the agent's root.
		if err != nil {
			return nil, err
		}
		if _, err := os.Stat(dir); err == nil { // A default need not be there.
			dirs = append(dirs, dir)
		}
	}
	return dirs, nil
}
