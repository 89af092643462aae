//go:build linux

package sandbox

import (
	"fmt"
	"path/filepath"
	"strings"

	"sublet.example/sublet/internal/node/scratch"
)

// InScratch returns where in scratch space a container's file is, unless a link leads it elsewhere.
func (p *Plan) InScratch(path string) (string, error) {
	path = p.Absolute(path)
	if beneath(path, p.MountTargets()) {
		return "", fmt.Errorf("outputs: %s is in a mount, and so stays on the node", path)
	}
	switch rest, saved := strings.CutPrefix(path, p.Checkpoint+"/"); {
	case saved && p.Checkpoint != "":
		return filepath.Join(scratch.CheckpointDir, rest), nil
	case len(p.Layers) == 0 && !beneath(filepath.Dir(path), []string{"/tmp", "/var/tmp"}):
		return "", fmt.Errorf("outputs: %s is not beneath /tmp, where a command with no image writes", path)
	case beneath(path, scratch.KernelFolders):
		return "", fmt.Errorf("outputs: %s is in a folder that ends with the command", path)
	}
	return filepath.Join(scratch.UpperDir, path), nil
}
