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

// bootFile, in the state folder, names the boot that an agent of 0.2.0 last gave.
const bootFile = "boot"

const bootBytes = 16

// bootOf returns what tells this machine from a clone with the same machine id. Clones in containers share a kernel, but
// not a parent cgroup. Where a node is part of a machine, an agent that stops may remove that, so it goes by the one above.
func bootOf(scope linux.Scope, stateDir string) (string, error) {
	parent := scope.Parent.Dirs[cgroup.CPU]
	boot, err := bootIn(parent)
	// An upgrade must not change the boot under running containers: their node would be taken for a clone.
	if err != nil || scope.CPUs == "" || earlierBoot(stateDir) == boot {
		return boot, err
	}
	return bootIn(filepath.Dir(parent))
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
