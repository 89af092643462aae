//go:build linux

package daemon

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

// bootFile, in the state folder, names the boot that an agent of 0.2.0 last gave. One of 0.3.0 that has been busy ever since still gives that.
const bootFile = "boot"

const bootBytes = 16

// identify returns what tells this node from a clone with the same machine id: the Boot and Part of its Hello. Clones in containers
// share a kernel, but not a parent cgroup. Where a node is part of a machine, an idle agent removes that as it stops, so the boot goes
// by the cgroup above, which a clone may share. It can't share the run folder, which the agent has locked.
func identify(scope linux.Scope, stateDir, runDir string) (boot, part string, err error) {
	parent := scope.Parent.Dirs[cgroup.CPU]
	if boot, err = bootIn(parent); err != nil || scope.CPUs == "" {
		return boot, "", err
	}
	var run unix.Stat_t
	if err := unix.Stat(runDir, &run); err != nil {
		return "", "", fmt.Errorf("the run folder %s: %w", runDir, err)
	}
	// An upgrade must not change the boot under running containers: their node would be taken for a clone.
	if earlierBoot(stateDir) != boot {
		boot, err = bootIn(filepath.Dir(parent))
	}
	return boot, fmt.Sprintf("%x.%x", run.Dev, run.Ino), err
}

// earlierBoot returns what is in bootFile, or nothing if that is missing or torn.
func earlierBoot(stateDir string) string {
	given, _ := os.ReadFile(filepath.Join(stateDir, bootFile))
	if digest, err := hex.DecodeString(string(given)); err != nil || len(digest) != bootBytes {
		return ""
	}
	return string(given)
}

func bootIn(group string) (string, error) {
	kernel, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	var stat unix.Stat_t
	if err := unix.Stat(group, &stat); err != nil {
		return "", fmt.Errorf("the cgroup %s: %w", group, err)
	}
	sum := sha256.Sum256(fmt.Append(kernel, stat.Ino))
	return hex.EncodeToString(sum[:bootBytes]), nil
}
