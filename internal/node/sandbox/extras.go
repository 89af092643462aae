//go:build linux

package sandbox

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
)

// mountProcAndExtras writes the node's own files in their folder. Once /proc is there too, it mounts each over the file that it is to
// cover, if the container has that.
func (p *Plan) mountProcAndExtras() error {
	originals := map[string]string{}
	for at, content := range p.Extras {
		original := filepath.Join(p.ExtrasDir, filepath.Base(at))
		if strings.HasPrefix(at, p.ExtrasDir+"/") {
			original = at // It must work as it is spelled, ".." and all.
		}
		folder, _ := filepath.Split(original)
		if err := errors.Join(os.MkdirAll(folder, 0o755), os.WriteFile(original, content, 0o444)); err != nil {
			return NodeFault(err)
		}
		if at != original {
			originals[at] = original
		}
	}
	covers, err := openGrafts(originals, 0)
	if err != nil {
		return NodeFault(err)
	}
	if err := mountProc(); err != nil {
		return err
	}
	for _, g := range covers {
		if err := g.move(); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return NodeFault(&fs.PathError{Op: "mount", Path: g.at, Err: err})
		}
	}
	return nil
}
