//go:build linux

package daemon

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/node/cgroup"
	"sublet.example/sublet/internal/node/linux"
)

// bootFile, in the state folder, names the boot in which an agent last started.
const bootFile = "boot"

// boots returns what tells this machine from a clone with the same machine id, and what its disk last ran in. Clones
// in containers share a kernel, but not a parent cgroup.
func boots(scope linux.Scope, stateDir string) (boot, earlier string, err error) {
	kernel, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return "", "", err
	}
	var parent unix.Stat_t
	if err := unix.Stat(scope.Parent.Dirs[cgroup.CPU], &parent); err != nil {
		return "", "", fmt.Errorf("the cgroup %v: %w", scope.Parent, err)
	}
	sum := sha256.Sum256(fmt.Append(kernel, parent.Ino))
	boot, path := hex.EncodeToString(sum[:16]), filepath.Join(stateDir, bootFile)
	// Without this file, or with a torn one, a reboot only waits until the earlier boot is reported lost.
	saved, _ := os.ReadFile(path)
	if _, err := hex.DecodeString(string(saved)); err == nil && len(saved) == len(boot) {
		earlier = string(saved)
	}
	if earlier != boot {
		_ = renameio.WriteFile(path, []byte(boot), 0o600)
	}
	return boot, earlier, nil
}
