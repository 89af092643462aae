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
	places := [][2]string{{p.Checkpoint, scratch.CheckpointDir}}
	if len(p.Layers) == 0 {
		places = append(places, [2]string{"/tmp", scratch.TmpDir}, [2]string{"/var/tmp", scratch.VarTmpDir})
	}
	for _, place := range places {
		if rest, ok := strings.CutPrefix(path, place[0]+"/"); ok && place[0] != "" {
			return filepath.Join(place[1], rest), nil
		}
	}
	switch {
	case len(p.Layers) == 0:
		return "", fmt.Errorf("outputs: %s is not beneath /tmp, where a command with no image writes", path)
	case beneath(path, scratch.KernelFolders):
		return "", fmt.Errorf("outputs: %s is in a folder that ends with the command", path)
	}
	return filepath.Join(scratch.UpperDir, path), nil
}
