package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"sublet.example/sublet/api/apipb"
	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/archive"
	"sublet.example/sublet/internal/ops/spool"
	"sublet.example/sublet/internal/ops/terminal"
	"sublet.example/sublet/mono"
)

const (
	// maxStreamedInput bounds the temporary file.
	maxStreamedInput = 4 * grant.GiB
	// inputGrace is how long run waits for a pipe to end before it submits. Input that is whole by then, and fits, goes in
	// the spec, where it needs neither this process nor a node that can stream.
	inputGrace = 20 * time.Millisecond
	// detachGrace is how long a pipe has to show that it is empty, before --detach refuses it.
	detachGrace = time.Second
)

var errDetachedPipe = errors.New("--detach: standard input has data, or may get some; add --stdin - to send it with the task, or -n to leave it unread")

// inputError is why a task can't be given its input. It has not been given an end of that either.
type inputError struct{ error }

// runInput is the file that becomes a task's standard input.
type runInput struct {
	file  *os.File
	named bool  // By --stdin, and not merely inherited.
	left  int64 // How much a regular file has after its position. Negative for any other.
	rest  io.Reader
}

// openInput returns nil if the task is to have none.
func (c *runCmd) openInput(ctx context.Context, files []input) (*runInput, error) {
	in := &runInput{file: os.Stdin, named: c.Stdin != nil, left: -1}
	switch {
	case in.named && *c.Stdin != "-":
		var err error
		in.file, err = untilInterrupted(ctx, func() (*os.File, error) { return os.Open(*c.Stdin) }) // A named pipe waits for its writer.
		if err != nil {
			return nil, err
		}
	case !in.named && (c.NoStdin || countPiped(files) > 0 || terminal.Is(os.Stdin) || isNull(os.Stdin)): // nohup opens that only for writing.
		return nil, nil
	}
	in.rest = in.file
	info, err := in.file.Stat()
	if err != nil || !info.Mode().IsRegular() {
		return in, err
	}
	// The position stays where it is, so that `while read ...; do sublet run ...; done <list` sees every line.
	at, err := in.file.Seek(0, io.SeekCurrent)
	in.left, in.rest = max(0, info.Size()-at), io.NewSectionReader(in.file, at, math.MaxInt64-at)
	in.rest = io.MultiReader(in.rest, endIfUnchanged{in.file, info})
	return in, err
}

// endIfUnchanged follows a file's content. What was read of one that has changed may be a mix of two versions.
type endIfUnchanged steadyFile

func (f endIfUnchanged) Read([]byte) (int, error) {
	return 0, cmp.Or(archive.CheckUnchanged(f.file, f.file.Name(), f.opened.Size(), f.opened.ModTime()), io.EOF)
}

// addTo puts the input in a spec if it can. Otherwise it sets StreamStdin, and returns what to stream.
func (in *runInput) addTo(ctx context.Context, spec *container.Spec, detach bool) (*spool.Spool, error) {
	stored := *spec
	if in.left < 0 { // The task gets a pipe too, which no new open of /dev/stdin starts again.
		stored.Labels = map[string]string{container.StdinLabel: container.StdinPipe}
		maps.Copy(stored.Labels, spec.Labels)
	}
	room := max(0, apipb.MaxSpecBytes-apipb.SpecSize(&stored))
	grace := inputGrace
	if detach && in.named {
		grace = math.MaxInt64
	} else if detach {
		grace = detachGrace
	}
	var whole bool
	head, err := untilInterrupted(ctx, func() (head []byte, err error) {
		head, whole, err = in.readFor(grace, room+1)
		if whole && in.left < 0 && (len(head) > 0 || detach) {
			_ = mono.Sleep(ctx, client.SignalLag)
		}
		return head, err
	})
	switch {
	case err != nil:
		return nil, err
	case detach && !in.named && in.left < 0 && (len(head) > 0 || !whole): // It may be meant for the task, or for the loop that starts tasks.
		return nil, errDetachedPipe
	case whole:
		if spec.Stdin = head; len(head) > 0 {
			spec.Labels = stored.Labels
		}
		return nil, nil
	case detach:
		return nil, fmt.Errorf("--detach: standard input must fit the task's %v; have the task fetch it, or add -n", grant.Bytes(apipb.MaxSpecBytes))
	case in.left > int64(maxStreamedInput):
		return nil, fmt.Errorf("standard input: %w", spool.TooLarge(maxStreamedInput))
	}
	if in.left < 0 {
		in.rest = client.WithholdEnd(ctx, in.rest)
	}
	spec.StreamStdin = true
	return spool.New(io.MultiReader(bytes.NewReader(head), in.rest), maxStreamedInput), nil
}

// readFor reads up to most bytes, for as long as they are there or come within grace.
func (in *runInput) readFor(grace time.Duration, most int) (head []byte, whole bool, _ error) {
	buffer := make([]byte, min(most, container.MaxInputChunk))
	for began := time.Now(); len(head) < most; {
		wait := min(max(0, grace-time.Since(began)).Milliseconds(), math.MaxInt32)
		ready, err := unix.Poll([]unix.PollFd{{Fd: int32(in.file.Fd()), Events: unix.POLLIN}}, int(wait))
		if errors.Is(err, unix.EINTR) {
			continue
		} else if err != nil || ready == 0 {
			return head, false, os.NewSyscallError("poll", err)
		}
		n, err := in.rest.Read(buffer[:min(len(buffer), most-len(head))])
		if head = append(head, buffer[:n]...); errors.Is(err, io.EOF) {
			return head, true, nil
		} else if err != nil {
			return nil, false, err
		}
	}
	return head, false, nil
}

// feedFrom returns a [scheduler.Attachment]'s Feed, which calls giveUp if a container can't have its input.
func feedFrom(source *spool.Spool, to *client.Inputs, notify func(string), giveUp func(error)) func(context.Context, container.ID) {
	return func(ctx context.Context, id container.ID) {
		err := client.SendInput(ctx, to, id, source, func(why error) { notify(fmt.Sprint("still trying: ", why)) })
		if err != nil && ctx.Err() == nil {
			giveUp(inputError{fmt.Errorf("standard input: %w", err)})
		}
	}
}
