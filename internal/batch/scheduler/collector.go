package scheduler

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/client"
	"sublet.example/sublet/client/session"
	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/scheduler/v1"
)

const (
	// MaxKeptOutput bounds what the queue keeps of one task.
	MaxKeptOutput = 256 * grant.MiB
	// collectors is how many tasks' output is read at once.
	collectors = 64
	// pieceSize is stored: a read finds its piece by it.
	pieceSize = 64 << 10
	// piecesAtOnce is how many a collector gathers before it waits for them to be stored.
	piecesAtOnce = 4
	// outputReserve is what output leaves of the scheduler's disk, so that it can't stop the queue. A small disk keeps a third.
	outputReserve = 4 * grant.GiB
)

var errTooMuchOutput = fmt.Errorf("%w: it keeps at most %v of a task", ErrFull, MaxKeptOutput)

// keepCollecting copies output from the nodes into the queue.
func (t *term) keepCollecting() {
	var running errgroup.Group
	running.SetLimit(collectors)
	defer func() { _ = running.Wait() }()
	tick := time.NewTicker(collectRetry)
	defer tick.Stop()
	for t.ctx.Err() == nil {
		var e Exit
		var ok bool
		if t.client.Do(func(now mono.Time, _ *session.Core) { e, ok = t.core.NextExit(now) }); ok {
			running.Go(func() error { t.collect(e); return nil })
			continue
		}
		select {
		case <-t.ctx.Done():
		case <-t.exited:
		case <-tick.C:
		}
	}
}

func (t *term) collect(e Exit) {
	copying, _ := t.copying.LoadOrStore(e.team, new(atomic.Int64))
	if e.copied == nil {
		e.copied = new(copied)
	}
	c := collector{term: t, exit: e, copied: e.copied, copying: copying.(*atomic.Int64)}
	c.copying.Add(int64(c.total))
	defer func() { c.copying.Add(-int64(c.total)) }()
	defer signal(t.exited) // Another retry may go now.
	before, whole := c.total, c.whole
	err := c.readAll()
	e.advanced = c.total > before || c.whole > whole
	if err != nil { // No piece of this try may land after one of the next.
		_ = t.durably(t.ctx, func(mono.Time) {})
	}
	t.client.Do(func(now mono.Time, _ *session.Core) {
		switch {
		case t.ctx.Err() != nil:
		case err == nil:
			t.core.AddPieces(c.pieces)
			t.core.Collected(now, e, c.parts)
		case errors.Is(err, ErrFull):
			t.core.NoRoom(now, e, err)
		case connect.CodeOf(err) == connect.CodeNotFound:
			t.core.Dropped(now, e, err)
		default:
			t.core.Unreachable(now, e, err)
		}
	})
}

// copied is how far the copy of one container's output has come. A try goes on where the last one stopped.
type copied struct {
	whole   int          // How many of its outputs have been read to their end.
	reading *client.Logs // The next one, if that has begun. It is the last of parts.
	parts   []*pb.OutputPart
	pieces  []*pb.Piece // Not yet given to the Core.
	total   grant.Bytes
}

// collector is one try to read a container's output. It is the writer of the last of its parts.
type collector struct {
	*copied
	term    *term
	exit    Exit
	copying *atomic.Int64 // The totals of all its team's collectors.
}

func (c *collector) readAll() error {
	var specs []*container.Spec
	err := c.term.replica.read(func(s *store) (err error) {
		specs, err = s.wholeSpecs([]TaskID{c.exit.Task}, []recipe{c.exit.recipe})
		return err
	})
	if err != nil || specs[0] == nil {
		return fmt.Errorf("task %d has no spec: %w", c.exit.Task, err)
	}
	outputs, files := []container.Output{{}, {Stderr: true}}, specs[0].Outputs
	if job := c.exit.recipe.job; job != 0 {
		files = OutputsOf(files, uint64(c.exit.Task-job))
	}
	for _, file := range files {
		outputs = append(outputs, container.Output{File: file})
	}
	for _, output := range outputs[c.whole:] {
		if output.Stderr && !specs[0].SplitStderr {
			c.parts = append(c.parts, &pb.OutputPart{Stderr: true})
		} else if err := c.read(output); err != nil {
			return err
		}
		c.whole, c.reading = c.whole+1, nil
	}
	return c.checkRoom()
}

func (c *collector) read(output container.Output) error {
	if c.reading == nil {
		c.reading = &client.Logs{ID: c.exit.Container, Output: output}
		c.parts = append(c.parts, &pb.OutputPart{Stderr: output.Stderr, File: output.File})
	}
	c.reading.Brokers = c.term.outputs()
	err := c.reading.Copy(c.term.ctx, c, true)
	part := c.parts[len(c.parts)-1]
	part.Start = c.reading.Dropped
	switch {
	case connect.CodeOf(err) != connect.CodeNotFound:
		return err
	case output.File != "" && strings.Contains(err.Error(), container.NotWritten):
		c.parts = c.parts[:len(c.parts)-1]
	case c.exit.failed: // What there is may tell why.
		part.Cut = true
	default:
		return err
	}
	return nil
}

func (c *collector) Write(data []byte) (int, error) {
	part := c.parts[len(c.parts)-1]
	for rest := data; len(rest) > 0; {
		if part.GetSize()%pieceSize == 0 {
			if err := c.flush(); err != nil {
				return len(data) - len(rest), err
			}
			c.pieces = append(c.pieces, &pb.Piece{Task: uint64(c.exit.Task), Part: uint32(len(c.parts) - 1), Number: uint32(part.GetSize() / pieceSize)})
		}
		piece := c.pieces[len(c.pieces)-1]
		n := min(len(rest), pieceSize-len(piece.GetData()))
		piece.Data, rest = append(piece.Data, rest[:n]...), rest[n:]
		part.Size, c.total = part.GetSize()+int64(n), c.total+grant.Bytes(n)
		c.copying.Add(int64(n))
	}
	return len(data), nil
}

// flush stores the pieces, if there are enough.
func (c *collector) flush() error {
	if len(c.pieces) < piecesAtOnce {
		return nil
	}
	if err := c.checkRoom(); err != nil {
		return err
	}
	defer func() { c.pieces = nil }()
	return c.term.durably(c.term.ctx, func(mono.Time) { c.term.core.AddPieces(c.pieces) })
}

// checkRoom lets a team hold no more than it leaves free, so that there is always room for one that holds less.
func (c *collector) checkRoom() error {
	if c.total > MaxKeptOutput {
		return errTooMuchOutput
	}
	var stored *pb.OutputHeld
	unread := c.term.replica.read(func(s *store) (err error) {
		stored, err = s.outputHeld(teamHeldKey(c.exit.team))
		return err
	})
	free, size, err := c.term.diskSpace(c.term.options.Dir)
	if err := errors.Join(unread, err); err != nil || c.total == 0 {
		return err
	}
	held, room := grant.Bytes(stored.GetBytes()+c.copying.Load()), max(0, free-min(outputReserve, size/3))
	if held > room {
		return fmt.Errorf("%w: team %s would hold %v of output, and may hold no more than the %v that the scheduler's disk has left for all", ErrFull, c.exit.team, held, room)
	}
	return nil
}
