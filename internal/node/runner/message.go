//go:build linux

package runner

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/offload"
)

const (
	// messageFile, in scratch space, is what a container sees at [container.MessagePath].
	messageFile = "message"
	// messageWithin is how long a disk that hangs may hold up an end.
	messageWithin = 2 * time.Second
)

// openMessage makes the container's file for a message, if it is to have one.
func (p *plan) openMessage() ([]graft, error) {
	if !p.Message {
		return nil, nil
	}
	path := filepath.Join(p.Scratch, messageFile)
	if err := os.WriteFile(path, nil, 0o666); err != nil {
		return nil, err
	}
	return openGrafts(map[string]string{container.MessagePath: path}, 0)
}

func (p *plan) attachMessage(message []graft) error {
	for _, g := range message {
		if err := os.WriteFile(g.at, nil, 0); err != nil {
			return err
		}
	}
	return p.attach(message)
}

// withMessage returns an end that says if the container left a message. A reclaim waits for no disk, and so has none.
func (r *Runner) withMessage(t *task, end container.End) container.End {
	if !t.record.Message || !isResult(end) {
		return end
	}
	none, inTime := new(offload.Call[bool]).Try(messageWithin, func() bool {
		info, err := os.Stat(filepath.Join(r.cfg.scratch(t.record.ID), messageFile))
		return errors.Is(err, fs.ErrNotExist) || err == nil && info.Size() == 0 // Its launcher may not have got that far.
	})
	if inTime && none {
		return end
	}
	end.LeftMessage = true
	end.Detail = strings.ToValidUTF8(end.Detail[:min(len(end.Detail), container.MaxDetail-len(container.MessageLeft))], "") + container.MessageLeft
	return end
}

// collectMessage puts the end of the container's message beside its log, as a kubelet keeps the end.
func (r *Runner) collectMessage(t *task) error {
	if !t.record.Message {
		return nil
	}
	f, err := os.Open(filepath.Join(r.cfg.scratch(t.record.ID), messageFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer f.Close()
	size, unsized := f.Seek(0, io.SeekEnd)
	text, err := io.ReadAll(io.NewSectionReader(f, max(0, size-container.MaxMessage), container.MaxMessage))
	if err := cmp.Or(unsized, err); err != nil || len(text) == 0 {
		return err
	}
	return cmp.Or(r.logs.makeFolder(t.record.ID), os.WriteFile(r.logs.filePath(t.record.ID, container.MessagePath), text, 0o600))
}
