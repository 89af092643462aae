//go:build linux

package sandbox

import (
	"fmt"
	"path/filepath"
	"slices"

	securejoin "github.com/cyphar/filepath-securejoin"

	"sublet.example/sublet/container"
)

// dropCovered leaves out what a read-only folder of the spec's has in a place that a later folder reaches through a link of
// the image's, such as /var/run. Each stands for a mount, and the later one hides the other. No scheduler can see that.
func (p *Plan) dropCovered() error {
	var kept []container.File
	var sealed []string // The read-only folders so far.
	var places []string // Of each in kept: where it lands if it is in one of those, or else empty.
	for _, f := range p.Files {
		named := filepath.Join("/", f.Path)
		inSealed := beneath(named, sealed)
		if !f.Folder && !inSealed {
			kept, places = append(kept, f), append(places, "")
			continue
		}
		place, err := securejoin.SecureJoin("/", named)
		if err != nil {
			return fmt.Errorf("files: %w", err)
		}
		for i := len(kept) - 1; f.Folder && i >= 0; i-- {
			if beneath(places[i], []string{place}) && !beneath(filepath.Join("/", kept[i].Path), []string{named}) {
				kept, places = slices.Delete(kept, i, i+1), slices.Delete(places, i, i+1)
			}
		}
		if f.Folder {
			if place = ""; f.ReadOnly {
				sealed = append(sealed, named)
			}
		}
		kept, places = append(kept, f), append(places, place)
	}
	p.Files = kept
	return nil
}
