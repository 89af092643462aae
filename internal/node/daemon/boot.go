//go:build linux

package daemon

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

// bootFile, in the state folder, is left by agents of 0.2.0. Nothing reads it.
const bootFile = "boot"

// bootOf returns what tells this machine from a clone with the same machine id. Clones in containers share a kernel, but
// not a parent cgroup.
func bootOf(scope linux.Scope) (string, error) {
	kernel, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", err
	}
	var parent unix.Stat_t
	if err := unix.Stat(scope.Parent.Dirs[cgroup.CPU], &parent); err != nil {
		return "", fmt.Errorf("the cgroup %v: %w", scope.Parent, err)
	}
	sum := sha256.Sum256(fmt.Append(kernel, parent.Ino))
	return hex.EncodeToString(sum[:16]), nil
}
