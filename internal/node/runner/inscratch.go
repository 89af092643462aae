//go:build linux

package runner

import (
	"fmt"
	"path/filepath"
	"strings"

	"sublet.example/sublet/internal/node/scratch"
)

// inScratch returns where in scratch space a container's file is, unless a link leads it elsewhere.
func (p *plan) inScratch(path string) (string, error) {
	path = p.absolute(path)
	places := [][2]string{{p.Checkpoint, checkpointDir}}
	if len(p.Layers) == 0 {
		places = append(places, [2]string{"/tmp", tmpDir}, [2]string{"/var/tmp", tmpDir})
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
	return filepath.Join(upperDir, path), nil
}
