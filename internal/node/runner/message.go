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
	// messageCut stands for the start of a message that is too long for a detail.
	messageCut = "[cut] "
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

// withMessage returns an end's detail, and after it whatever the container left in its file. A reclaim waits for no disk, and so has none.
func (r *Runner) withMessage(t *task, end container.End) string {
	if !t.record.Message || !isResult(end) {
		return end.Detail
	}
	before := end.Detail
	if before != "" {
		before += "; "
	}
	path, unread := filepath.Join(r.cfg.scratch(t.record.ID), messageFile), "[its message could not be read]"
	message, inTime := new(offload.Call[string]).Try(messageWithin, func() string {
		text, err := readLast(path, container.MaxDetail-len(before))
		if err != nil && !errors.Is(err, fs.ErrNotExist) { // Its launcher may not have got that far.
			return unread
		}
		return text
	})
	if !inTime {
		message = unread
	}
	if message == "" {
		return end.Detail
	}
	return container.Clip(before + message)
}

// readLast keeps the end of a file, as a kubelet does, within so many bytes.
func readLast(path string, most int) (string, error) {
	f, err := os.Open(path)
	if err != nil {
		return "", err
	}
	defer f.Close()
	size, unsized := f.Seek(0, io.SeekEnd)
	mark, length := "", size
	if size > int64(max(0, most)) {
		mark, length = messageCut, int64(max(0, most-len(messageCut)))
	}
	text, err := io.ReadAll(io.NewSectionReader(f, size-length, length))
	return mark + strings.ToValidUTF8(string(text), ""), cmp.Or(unsized, err)
}
