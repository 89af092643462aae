//go:build linux

package stdin

import (
	"encoding/binary"
	"errors"
	"io"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/mono"
)

// writer is an agent's hold on one input, for the length of one call.
//
// An agent may die between a write to a pipe and its note of that, and the next could not tell how much the command had
// been given. So bytes go first into a stage, a second pipe that nobody else reads, whose content can be counted. They
// leave it by splice(2), which moves each byte exactly once.
type writer struct {
	pipe, stageOut, stageIn, stateFile int

	state state
}

// state is written whole, by one system call.
type state struct {
	Taken int64 // How many bytes have entered the stage.
	// Staging means that Taken leaves out what is in the stage now. Invariant: nothing leaves the stage meanwhile.
	Staging bool
	HeardAt mono.Time
}

func (w *writer) files() files { return files{w.pipe, w.stageOut, w.stageIn, w.stateFile} }

// open returns the kind of the carrier's first message, and a writer if that is forAgent.
func open(carrier int) (kind byte, _ *writer, _ error) {
	kind, got, err := receive(carrier, unix.MSG_PEEK)
	if kind != forAgent {
		got.close()
		return kind, nil, err
	}
	w := &writer{pipe: got[0], stageOut: got[1], stageIn: got[2], stateFile: got[3]}
	if err := w.load(); err != nil {
		got.close()
		return 0, nil, err
	}
	return kind, w, nil
}

// Write gives an input what there is room for of a chunk, without waiting for its command. No other Write of that input may be under way.
func Write(carrier int, chunk *link.InputChunk) (link.InputAck, error) {
	kind, w, err := open(carrier)
	if w == nil {
		return link.InputAck{Full: kind == forCommand, Closed: kind == 0}, err
	}
	defer w.files().close()
	full, err := w.write(chunk)
	switch {
	case errors.Is(err, unix.EPIPE):
		return link.InputAck{Closed: true}, nil
	case err != nil:
		return link.InputAck{}, err
	case chunk.End && !full && w.state.Taken == chunk.Offset+int64(len(chunk.Data)):
		_, last, err := receive(carrier, 0)
		last.close()
		return link.InputAck{Closed: true}, err
	}
	return link.InputAck{NextOffset: w.state.Taken, Full: full}, nil
}

// write reports whether anything is left in the stage.
func (w *writer) write(chunk *link.InputChunk) (full bool, _ error) {
	if err := w.settle(); err != nil {
		return false, err
	}
	full, err := w.deliver()
	had := w.state.Taken - chunk.Offset
	if err != nil || full || had < 0 || had >= int64(len(chunk.Data)) {
		return full, err
	}
	if err := w.stage(chunk.Data[had:]); err != nil {
		return false, err
	}
	if err := w.settle(); err != nil {
		return false, err
	}
	return w.deliver()
}

// stage needs an empty stage, and takes as much as fits.
func (w *writer) stage(data []byte) error {
	w.state.Staging = true
	if err := w.save(); err != nil {
		return err
	}
	_, err := unix.Write(w.stageIn, data)
	return os.NewSyscallError("write", err)
}

// settle counts what this agent has staged, or one that died.
func (w *writer) settle() error {
	if w.state.Staging {
		staged, err := unread(w.stageOut)
		if err != nil {
			return err
		}
		w.state.Taken, w.state.Staging = w.state.Taken+int64(staged), false
	}
	return w.heard()
}

// deliver moves what fits from the stage to the command's pipe, and reports whether any is left.
func (w *writer) deliver() (full bool, _ error) {
	staged, err := unread(w.stageOut)
	if err != nil || staged == 0 {
		return false, err
	}
	moved, err := unix.Splice(w.stageOut, nil, w.pipe, nil, staged, unix.SPLICE_F_NONBLOCK)
	if errors.Is(err, unix.EAGAIN) {
		return true, nil
	}
	return int(moved) < staged, os.NewSyscallError("splice", err)
}

// Neglect returns for how long an input has had no Write. It is zero unless the command would wait if it read that now.
func Neglect(carrier int, now mono.Time) (time.Duration, error) {
	_, w, err := open(carrier)
	if w == nil {
		return 0, err
	}
	defer w.files().close()
	waiting, err := unread(w.pipe)
	if err != nil || waiting > 0 {
		return 0, err
	}
	return now.Sub(w.state.HeardAt), nil
}

func unread(pipe int) (int, error) {
	n, err := unix.IoctlGetUint32(pipe, unix.TIOCINQ) // FIONREAD
	return int(n), os.NewSyscallError("ioctl", err)
}

func (w *writer) heard() error {
	w.state.HeardAt = mono.Now()
	return w.save()
}

func (w *writer) save() error {
	encoded, err := binary.Append(nil, binary.LittleEndian, &w.state)
	if err != nil {
		return err
	}
	n, err := unix.Pwrite(w.stateFile, encoded, 0)
	if err == nil && n < len(encoded) {
		return io.ErrShortWrite
	}
	return os.NewSyscallError("pwrite", err)
}

func (w *writer) load() error {
	encoded := make([]byte, binary.Size(&w.state))
	n, err := unix.Pread(w.stateFile, encoded, 0)
	if err != nil {
		return os.NewSyscallError("pread", err)
	}
	_, err = binary.Decode(encoded[:n], binary.LittleEndian, &w.state)
	return err
}
