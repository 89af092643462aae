//go:build linux

package kubelet

import (
	"bytes"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/node/proc"
	"sublet.example/sublet/internal/node/rundir"
)

// lastOutput is how much is read from the end of each of a killed pod's logs.
const lastOutput = 256 << 10

// OutputElsewhere returns an error that says where to look, if an id is that of a pod which has not been killed.
func (l Layout) OutputElsewhere(id container.ID) error {
	if admitted := rundir.CheckID(id) == nil && l.folder(id).Has(recordFile); !admitted {
		return nil
	}
	if m, ended := l.folder(id).Mark(rundir.Ended); ended && m.End.Reason != container.Exited {
		return nil
	}
	return fmt.Errorf("%s is a lent pod, whose output Sublet keeps only after a kill: use kubectl logs", id)
}

// heldLogs keeps a pod's logs open, so that they can be read after the kubelet has removed them. It is safe for concurrent use.
type heldLogs struct {
	mu    sync.Mutex
	files map[string]*os.File // By their paths in the pod's log folder: CONTAINER/RESTARTS.log.
	taken bool
}

// open adds the logs that are there now. One that can't be opened has just been rotated or removed.
func (h *heldLogs) open(logDir string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	dir := proc.OnHost(logDir)
	if h.taken || logDir == "" {
		return
	}
	if h.files == nil {
		h.files = map[string]*os.File{}
	}
	names, _ := fs.Glob(os.DirFS(dir), "*/*.log")
	for _, name := range names {
		if f, err := os.Open(filepath.Join(dir, name)); err == nil {
			_ = h.files[name].Close() // A nil file only says so.
			h.files[name] = f
		}
	}
}

// take returns the end of each log under a heading, and closes them.
func (h *heldLogs) take() (text []byte) {
	h.mu.Lock()
	defer h.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(h.files)) {
		text = appendTail(fmt.Appendf(text, "==> %s <==\n", name), h.files[name])
		_ = h.files[name].Close()
	}
	h.files, h.taken = nil, true
	return text
}

// appendTail decodes the end of a log in the CRI's format. Each line has a time, a stream, F for a full line or P for a part, and the text.
func appendTail(text []byte, log *os.File) []byte {
	size, err := log.Seek(0, io.SeekEnd)
	var tail []byte
	if err == nil {
		tail, err = io.ReadAll(io.NewSectionReader(log, max(0, size-lastOutput), lastOutput))
	}
	if err != nil {
		return fmt.Appendf(text, "[the log can't be read: %v]\n", err)
	}
	if size > lastOutput {
		_, tail, _ = bytes.Cut(tail, []byte("\n"))
		text = append(text, "[earlier output is left out]\n"...)
	}
	for line := range bytes.Lines(tail) {
		if fields := bytes.SplitN(line, []byte(" "), 4); len(fields) == 4 && string(fields[2]) == "P" {
			text = append(text, bytes.TrimSuffix(fields[3], []byte("\n"))...)
		} else if len(fields) == 4 {
			text = append(text, fields[3]...)
		}
	}
	if !bytes.HasSuffix(text, []byte("\n")) {
		text = append(text, '\n')
	}
	return text
}
