//go:build linux

// Package stdin is a container's streamed standard input. Its command reads an ordinary pipe, and sees the end of that only
// once the writer has asked for it, however often agents die in between.
//
// A pipe ends when its last write end closes, so no agent may have the only one, and a process that outlives agents can't
// be made to close its own. So the write end is parked: it waits as an unread SCM_RIGHTS message in a socket, the carrier,
// which such processes hold. Any agent can peek at the message to write, and receives it to end the input.
//
// Nothing is kept in a file, and all of it goes with the last process that holds the carrier.
package stdin

import (
	"errors"
	"fmt"
	"os"

	"golang.org/x/sys/unix"
)

// pipeSize holds two of the largest chunks, so that a command can read one while the next is on its way.
const pipeSize = 512 << 10

// The carrier's two messages, in order. Each is this one byte, and some files.
const (
	forCommand byte = iota + 1 // The pipe's read end.
	forAgent                   // The files of a writer.
)

// New returns the carrier of a new input.
func New() (carrier *os.File, _ error) {
	var made files
	defer func() { made.close() }()
	var pipe, stage [2]int
	for _, ends := range [][]int{pipe[:], stage[:]} {
		if err := unix.Pipe2(ends, unix.O_CLOEXEC); err != nil {
			return nil, os.NewSyscallError("pipe2", err)
		}
		made = append(made, ends...)
		_, _ = unix.FcntlInt(uintptr(ends[1]), unix.F_SETPIPE_SZ, pipeSize) // A smaller one is only slower.
	}
	state, err := unix.MemfdCreate("stdin", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	made = append(made, state)
	sockets, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_SEQPACKET|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, os.NewSyscallError("socketpair", err)
	}
	made = append(made, sockets[1])
	w := writer{pipe: pipe[1], stageOut: stage[0], stageIn: stage[1], stateFile: state}
	err = errors.Join(
		unix.Fchmod(pipe[0], 0o444), // So that the command's user can open /dev/stdin.
		unix.SetNonblock(stage[1], true),
		w.heard(),
		unix.Sendmsg(sockets[1], []byte{forCommand}, unix.UnixRights(pipe[0]), nil, 0),
		unix.Sendmsg(sockets[1], []byte{forAgent}, unix.UnixRights(w.files()...), nil, 0),
	)
	if err != nil {
		made = append(made, sockets[0])
		return nil, fmt.Errorf("making a pipe for its input: %w", err)
	}
	return os.NewFile(uintptr(sockets[0]), "stdin"), nil
}

// Take makes the pipe this process's standard input. The launcher calls it, once.
func Take(carrier int) error {
	kind, got, err := receive(carrier, 0)
	defer got.close()
	switch {
	case err != nil:
		return err
	case kind != forCommand:
		return errors.New("the pipe for its input is gone")
	}
	return os.NewSyscallError("dup3", unix.Dup3(got[0], unix.Stdin, 0))
}

// receive returns a carrier's first message, or zero if it has none left.
func receive(carrier, flags int) (kind byte, _ files, _ error) {
	var text [1]byte
	control := make([]byte, unix.CmsgSpace(4*len(new(writer).files())))
	n, controlSize, got, _, err := unix.Recvmsg(carrier, text[:], control, flags|unix.MSG_DONTWAIT|unix.MSG_CMSG_CLOEXEC)
	if err != nil || n == 0 {
		return 0, nil, os.NewSyscallError("recvmsg", err)
	}
	var fds files
	messages, err := unix.ParseSocketControlMessage(control[:controlSize])
	if err == nil && len(messages) == 1 {
		fds, err = unix.ParseUnixRights(&messages[0])
	}
	if err != nil || len(fds) == 0 || got&unix.MSG_CTRUNC != 0 {
		fds.close()
		return 0, nil, errors.Join(errors.New("recvmsg: too many open files"), err)
	}
	return text[0], fds, nil
}

type files []int

func (f files) close() {
	for _, fd := range f {
		_ = unix.Close(fd) // Pipes and memory have nothing to flush.
	}
}
