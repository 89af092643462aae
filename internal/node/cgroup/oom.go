//go:build linux

package cgroup

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"sync"

	"golang.org/x/sys/unix"
)

// OOM is what the kernel's out-of-memory killer did to a group.
type OOM uint8

// The outcomes.
const (
	NoOOM        OOM = iota
	OwnLimit         // It killed in the group because the group passed its own cap.
	FromAbove        // It killed in the group because an ancestor, or the machine, ran out.
	Unexplained      // It killed in the group, and v1 has no record of why.
	LoweredLimit     // It killed in the group at its own cap, which the node had lowered.
	Uncounted        // Its count of kills could not be read.
)

// OOMWatch tells a group's own shortages from those of its ancestors. On v2 the kernel keeps that count. On v1 it
// only signals a group and all beneath it alike, so a group's own are those that its parent did not hear.
// It is safe for concurrent use.
type OOMWatch struct {
	group  Group
	parent *OOMWatch
	before uint64 // The parent's count when this watch began.

	mu    sync.Mutex
	event int // An eventfd, or -1.
	heard uint64
}

// CountOOM returns a watch that holds no file. On v1 it can't explain a kill.
func (g Group) CountOOM() *OOMWatch { return &OOMWatch{group: g, event: -1} }

// WatchOOM starts watching g. Pass the watch of g's parent, or nil for a watch that only serves as a parent.
func (g Group) WatchOOM(parent *OOMWatch) (*OOMWatch, error) {
	w := g.CountOOM()
	w.parent, w.before = parent, parent.count()
	if g.V2 {
		return w, nil
	}
	var control file
	if err := control.open(g.path(Memory, "memory.oom_control", "")); err != nil {
		return nil, err
	}
	defer control.close()
	var err error
	if w.event, err = unix.Eventfd(0, unix.EFD_CLOEXEC|unix.EFD_NONBLOCK); err != nil {
		return nil, fmt.Errorf("eventfd: %w", err)
	}
	if err := write(g.path(Memory, "cgroup.event_control", ""), fmt.Sprintf("%d %d", w.event, control.fd)); err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

func (w *OOMWatch) count() uint64 {
	if w == nil {
		return 0
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	var buf [8]byte
	if n, _ := unix.Read(w.event, buf[:]); n == len(buf) {
		w.heard += binary.NativeEndian.Uint64(buf[:])
	}
	return w.heard
}

// Outcome returns what has happened so far. Nothing has happened to a group that is not there.
func (w *OOMWatch) Outcome() OOM {
	g := w.group
	switch kills, err := readKey(g.path(Memory, "memory.oom_control", "memory.events"), "oom_kill"); {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return Uncounted
	case kills == 0:
		return NoOOM
	}
	var own int64
	if g.V2 {
		own, _ = readKey(g.path(Memory, "", "memory.events"), "oom")
	} else if heard := w.count(); heard > 0 {
		own = int64(heard) - int64(w.parent.count()-w.before)
	} else { // The kill came before this watch began, or the whole machine ran out. That it has been at its cap proves nothing: file cache does that.
		return Unexplained
	}
	if own > 0 {
		return OwnLimit
	}
	return FromAbove
}

// Close ends the watch.
func (w *OOMWatch) Close() {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.event >= 0 {
		_ = unix.Close(w.event) // Nothing was written.
		w.event = -1
	}
}
