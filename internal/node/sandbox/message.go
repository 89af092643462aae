//go:build linux

package sandbox

import (
	"os"
	"path/filepath"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/scratch"
)

// openMessage makes the container's file for a message, if it is to have one.
func (p *Plan) openMessage() ([]graft, error) {
	if !p.Message {
		return nil, nil
	}
	path := filepath.Join(p.Scratch, scratch.MessageFile)
	if err := os.WriteFile(path, nil, 0o666); err != nil {
		return nil, err
	}
	return openGrafts(map[string]string{container.MessagePath: path}, 0)
}

func (p *Plan) attachMessage(message []graft) error {
	for _, g := range message {
		if err := os.WriteFile(g.at, nil, 0); err != nil {
			return err
		}
	}
	return p.attach(message)
}
