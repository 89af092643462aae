//go:build linux

package kubelet

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/sys/unix"
)

// unread has, by their streams' names, the FIFOs through which a shim passes a container's output to the runtime. The shim closes
// them at the container's exit, which drops what the runtime has not read, unless they are open here too.
type unread map[string]*os.File

func holdUnread(shim int, id string) (unread, error) {
	u := unread{}
	links, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", shim)) // The pattern is good.
	for _, link := range links {
		path, _ := os.Readlink(link) // It may have been closed.
		stream, isOwn := strings.CutPrefix(filepath.Base(path), id+"-")
		if !isOwn || stream != "stdout" && stream != "stderr" || u[stream] != nil {
			continue
		}
		fifo, err := os.OpenFile(link, os.O_RDONLY|unix.O_NONBLOCK, 0)
		if err != nil {
			u.close()
			return nil, err
		}
		u[stream] = fifo
	}
	if len(u) == 0 {
		return nil, errors.New("its shim has no FIFO for its output")
	}
	return u, nil
}

func (u unread) close() {
	for _, fifo := range u {
		_ = fifo.Close() // It was only read.
	}
}

// finishLog adds what is left in the FIFOs that the shim has closed to the newest log in a folder, in the CRI's format.
func (u unread) finishLog(dir string) error {
	var entries []byte
	for _, stream := range slices.Sorted(maps.Keys(u)) {
		if !hungUp(u[stream]) {
			continue
		}
		text, err := io.ReadAll(u[stream])
		if err != nil {
			return err
		}
		for line := range bytes.Lines(text) {
			entries = fmt.Appendf(entries, "%s %s F %s\n", time.Now().Format(time.RFC3339Nano), stream, bytes.TrimSuffix(line, []byte("\n")))
		}
	}
	logs, _ := fs.Glob(os.DirFS(dir), "*.log") // RESTARTS.log. A pod that is gone has none.
	if len(entries) == 0 || len(logs) == 0 {
		return nil
	}
	newest := slices.MaxFunc(logs, func(a, b string) int { return cmp.Or(len(a)-len(b), cmp.Compare(a, b)) })
	log, err := os.OpenFile(filepath.Join(dir, newest), os.O_WRONLY|os.O_APPEND|unix.O_NOFOLLOW, 0)
	if err != nil {
		return err
	}
	_, err = log.Write(entries)
	return errors.Join(err, log.Close())
}

func hungUp(fifo *os.File) bool {
	for poll := []unix.PollFd{{Fd: int32(fifo.Fd())}}; ; {
		if _, err := unix.Poll(poll, 0); !errors.Is(err, unix.EINTR) {
			return poll[0].Revents&unix.POLLHUP != 0
		}
	}
}
