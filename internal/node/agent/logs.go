package agent

import (
	"context"
	"errors"
	"sync/atomic"

	"sublet.example/sublet/internal/base/chore"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/link/wire"
)

const (
	// maxLogReads bounds the reads of containers' output that one link has under way. Each may hang with the disk, and hold a thread.
	maxLogReads = 16
	// maxLogWaits bounds the queries that wait for output. Any more are answered at once.
	maxLogWaits = 1024
)

var (
	errNoLogs  = errors.New("this node keeps no output")
	errLogBusy = errors.New(link.LogsBusy)
)

// logQueries counts those that a link has under way.
type logQueries struct{ reading, waiting atomic.Int32 }

// answerLog does not block.
func (a *Agent) answerLog(ctx context.Context, s *session, q link.LogQuery) {
	go func() {
		if q.Wait && a.opts.AwaitLog != nil {
			a.awaitLog(ctx, &s.logs, q)
		}
		chunk, err := a.readLog(&s.logs, q)
		if err != nil {
			chunk = link.LogChunk{Error: err.Error()}
		}
		if len(chunk.Data) >= link.UsualLogChunk { // A short one is too little work to wait its turn.
			chore.Yield()
		}
		chunk.Tag = q.Tag
		s.conn.Send(wire.Message{LogChunk: &chunk})
	}()
}

func (a *Agent) awaitLog(ctx context.Context, queries *logQueries, q link.LogQuery) {
	defer queries.waiting.Add(-1)
	if queries.waiting.Add(1) <= maxLogWaits {
		ctx, cancel := context.WithTimeout(ctx, link.LogWait)
		defer cancel()
		a.opts.AwaitLog(ctx, q)
	}
}

func (a *Agent) readLog(queries *logQueries, q link.LogQuery) (link.LogChunk, error) {
	defer queries.reading.Add(-1)
	switch {
	case queries.reading.Add(1) > maxLogReads:
		return link.LogChunk{}, errLogBusy
	case a.opts.Logs == nil:
		return link.LogChunk{}, errNoLogs
	}
	return a.opts.Logs.ReadLog(q)
}
