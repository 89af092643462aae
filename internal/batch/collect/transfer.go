package collect

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"connectrpc.com/connect"

	"sublet.example/sublet/client"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/batch/queue"
	"sublet.example/sublet/internal/batch/queue/store"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// MaxKeptOutput bounds what the queue keeps of one task.
	MaxKeptOutput = 256 * grant.MiB
	// DiskReserve is what output leaves of the scheduler's disk, so that it can't stop the queue. A small disk keeps a third.
	DiskReserve = 4 * grant.GiB
	// piecesAtOnce is how many pieces a transfer gathers before it waits for them to be stored.
	piecesAtOnce = 16
	readAhead    = 2 * piecesAtOnce * store.PieceSize
	// shortOutput is the most that a first try keeps. It is stored together with its task's end.
	shortOutput = store.PieceSize - 1
	// Long output may delay the queue's other changes by about saveDelay. So many bytes of it are being stored at once.
	saveDelay               = 100 * time.Millisecond
	leastSaving, mostSaving = 2 * store.PieceSize, 16 << 20
)

var (
	errTooLong       = errors.New("it is too long for a first try")
	errTooMuchOutput = fmt.Errorf("%w: it keeps at most %v of a task", queue.ErrFull, MaxKeptOutput)
)

// transfer is the copy of one container's outputs, one after another. A try goes on where the last one stopped.
type transfer struct {
	collector *Collector
	exit      queue.Exit

	outputs []container.Output
	whole   int          // How many of the outputs have been read to their end.
	reading *client.Logs // The next one, if that has begun. It is the last of parts.
	parts   []*pb.OutputPart
	pieces  []*pb.Piece // Not yet given to the Core.
	total   grant.Bytes
}

func (t *transfer) readAll(ctx context.Context) error {
	var specs []*container.Spec
	err := t.collector.options.Queue.Read(func(s *store.Store) (err error) {
		specs, err = s.Specs(t.exit.Recipe)
		return err
	})
	if err != nil || specs[0] == nil {
		return fmt.Errorf("task %d has no spec: %w", t.exit.Task, err)
	}
	outputs, files := []container.Output{{}, {Stderr: true}}, specs[0].Outputs
	if t.exit.Recipe.Job != 0 {
		files = queue.OutputsOfTask(t.exit.Recipe.Job, files, t.exit.Recipe.Index)
	}
	for _, file := range files {
		outputs = append(outputs, container.Output{File: file})
	}
	t.outputs = outputs
	for _, output := range outputs[t.whole:] {
		if output.Stderr && !specs[0].SplitStderr {
			t.parts = append(t.parts, &pb.OutputPart{Stderr: true})
		} else if err := t.read(ctx, output); err != nil {
			return err
		}
		t.whole, t.reading = t.whole+1, nil
	}
	if t.exit.Long {
		return t.flush(ctx)
	}
	return t.checkRoom()
}

func (t *transfer) read(ctx context.Context, output container.Output) error {
	if t.reading == nil {
		t.reading = &client.Logs{ID: t.exit.Container, Output: output, ReadAhead: shortOutput + 1}
		if t.exit.Long {
			t.reading.ReadAhead = readAhead
		}
		t.parts = append(t.parts, &pb.OutputPart{Stderr: output.Stderr, File: output.File})
	}
	t.reading.Brokers = t.collector.options.Brokers()
	err := t.reading.Copy(ctx, partWriter{ctx, t}, true)
	part := t.parts[len(t.parts)-1]
	part.Start = t.reading.Dropped
	switch {
	case connect.CodeOf(err) != connect.CodeNotFound:
		return err
	case output.File != "" && strings.Contains(err.Error(), container.NotWritten):
		t.parts = t.parts[:len(t.parts)-1]
	case t.exit.Failed: // What there is may tell why.
		part.Cut = true
	default:
		return err
	}
	return nil
}

// partsSoFar ends a transfer that its node has left unfinished. Each output that was not read whole is marked so.
func (t *transfer) partsSoFar() []*pb.OutputPart {
	for i, output := range t.outputs[t.whole:] {
		if i > 0 || t.reading == nil {
			t.parts = append(t.parts, &pb.OutputPart{Stderr: output.Stderr, File: output.File})
		}
		part := t.parts[len(t.parts)-1]
		part.Cut, part.RestOnNode = true, true
	}
	return t.parts
}

// partWriter cuts what it is given into the pieces of a transfer's last part.
type partWriter struct {
	ctx context.Context
	*transfer
}

func (w partWriter) Write(data []byte) (int, error) {
	part := w.parts[len(w.parts)-1]
	for rest := data; len(rest) > 0; {
		if part.GetSize()%store.PieceSize == 0 {
			if err := w.flushIfMany(w.ctx); err != nil {
				return len(data) - len(rest), err
			}
			w.pieces = append(w.pieces, &pb.Piece{Task: uint64(w.exit.Task), Part: uint32(len(w.parts) - 1), Number: uint32(part.GetSize() / store.PieceSize)})
		}
		piece := w.pieces[len(w.pieces)-1]
		n := min(len(rest), store.PieceSize-len(piece.GetData()))
		piece.Data, rest = append(piece.Data, rest[:n]...), rest[n:]
		part.Size, w.total = part.GetSize()+int64(n), w.total+grant.Bytes(n)
		w.collector.count(w.exit.Team, grant.Bytes(n))
	}
	if !w.exit.Long && w.total > shortOutput {
		return len(data), errTooLong
	}
	return len(data), nil
}

func (t *transfer) flushIfMany(ctx context.Context) error {
	if len(t.pieces) < piecesAtOnce {
		return nil
	}
	return t.flush(ctx)
}

// flush stores the pieces.
func (t *transfer) flush(ctx context.Context) error {
	err := t.checkRoom()
	for err == nil && len(t.pieces) > 0 {
		err = t.collector.saving.Use(ctx, len(t.pieces)*store.PieceSize, func(allowed int) (int, error) {
			n := allowed / store.PieceSize
			return n * store.PieceSize, t.collector.options.Queue.Save(ctx, func(core *queue.Core) {
				core.AddPieces(t.pieces[:n])
				t.pieces = t.pieces[n:]
			})
		})
	}
	return err
}

// checkRoom lets a team hold no more than it leaves free, so that there is always room for one that holds less.
func (t *transfer) checkRoom() error {
	if t.total > MaxKeptOutput {
		return errTooMuchOutput
	}
	var stored grant.Bytes
	unread := t.collector.options.Queue.Read(func(s *store.Store) (err error) {
		stored, err = s.OutputHeldBy(t.exit.Team)
		return err
	})
	free, size, err := t.collector.options.DiskSpace()
	if err := errors.Join(unread, err); err != nil || t.total == 0 {
		return err
	}
	held, room := stored+t.collector.count(t.exit.Team, 0), max(0, free-min(DiskReserve, size/3))
	if held > room {
		return fmt.Errorf("%w: team %s would hold %v of output, and may hold no more than the %v that the scheduler's disk has left for all",
			queue.ErrFull, t.exit.Team, held, room)
	}
	return nil
}
