//go:build linux

package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// addExtras writes the node's own files in their folder, and mounts each over the file that it is to cover, if the container has that.
func (p *Plan) addExtras() error {
	for at, content := range p.Extras {
		original := filepath.Join(p.ExtrasDir, filepath.Base(at))
		if err := errors.Join(os.MkdirAll(p.ExtrasDir, 0o755), os.WriteFile(original, content, 0o444)); err != nil {
			return NodeFault(err)
		}
		if at == original {
			continue
		}
		if err := mount(original, at, "", unix.MS_BIND, ""); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return NodeFault(err)
		}
	}
	return nil
}
