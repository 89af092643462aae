package adapter

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"time"

	"sublet.example/sublet/client"
	"sublet.example/sublet/mono"
)

// The API server ends its own reply cleanly however ours ends, and kubectl then exits 0. So once a reply has begun,
// only its text can say that something is missing.
const remarkFormat = "\n[sublet: this log is not whole: %v]\n"

// maxTail bounds the bytes that are kept to find a log's last lines.
const maxTail = 1 << 20

// logRetry is the pause before a read that failed is made again.
const logRetry = 500 * time.Millisecond

// sendLog answers a query, with a remark wherever output is missing. ended says that the container has.
func sendLog(ctx context.Context, logs *client.Logs, ended bool, query logQuery, out *logWriter, patience time.Duration) (err error) {
	defer func() {
		if err != nil && out.began && !errors.Is(err, errEnough) {
			_, _ = fmt.Fprintf(out, remarkFormat, cmp.Or(context.Cause(ctx), err)) // If this fails, the caller is gone or has had enough.
		}
	}()
	out.left = query.limit
	text := &holeMarker{to: out, logs: logs}
	read := func(follow bool) error {
		if ended {
			return logs.CopyToEnd(ctx, text)
		}
		return logs.Copy(ctx, text, follow)
	}
	if query.tail >= 0 {
		last := &tail{lines: query.tail}
		text.to = last
		if err := read(false); err != nil {
			return err
		}
		if err := last.send(out); err != nil || !query.follow {
			return err
		}
		text.to = out
	}
	for {
		err := read(query.follow)
		if _, outage := errors.AsType[*client.OutageError](err); !outage || !out.began || time.Since(out.wroteAt) > patience {
			return err
		}
		if err := mono.Sleep(ctx, logRetry); err != nil {
			return err
		}
	}
}

// holeMarker puts a remark where the node has dropped output.
type holeMarker struct {
	to     io.Writer
	logs   *client.Logs
	marked int64
}

func (h *holeMarker) Write(b []byte) (int, error) {
	if hole := h.logs.Dropped - h.marked; hole > 0 {
		h.marked += hole
		if _, err := fmt.Fprintf(h.to, remarkFormat, fmt.Sprintf("the node has dropped %d bytes here", hole)); err != nil {
			return 0, err
		}
	}
	return h.to.Write(b)
}

var errEnough = errors.New("the caller's limit is reached")

// logWriter sends each piece at once, up to a limit.
type logWriter struct {
	w     http.ResponseWriter
	left  int64
	began bool
	// wroteAt is when the node last answered, since an answer with no bytes is written too.
	wroteAt time.Time
}

func (l *logWriter) Write(b []byte) (int, error) {
	l.began = true
	defer func() { l.wroteAt = time.Now() }()
	n, err := l.w.Write(b[:max(0, min(int64(len(b)), l.left))])
	if l.left -= int64(n); err != nil {
		return n, err
	} else if l.left <= 0 {
		return n, errEnough
	}
	return n, http.NewResponseController(l.w).Flush()
}

// tail keeps the last lines of what is written to it, within maxTail.
type tail struct {
	lines int64
	text  []byte
	cut   bool // maxTail has taken some of those lines.
}

func (t *tail) Write(b []byte) (int, error) {
	t.text = append(t.text, b...)
	from := len(t.text)
	for n := t.lines; n > 0 && from > 0; n-- {
		from = bytes.LastIndexByte(t.text[:from-1], '\n') + 1
	}
	t.cut = t.cut && from == 0 || from < len(t.text)-maxTail
	t.text = t.text[max(from, len(t.text)-maxTail):]
	return len(b), nil
}

func (t *tail) send(w io.Writer) error {
	if t.cut {
		if _, err := fmt.Fprintf(w, remarkFormat, fmt.Sprintf("--tail gives at most %d bytes", maxTail)); err != nil {
			return err
		}
	}
	_, err := w.Write(t.text)
	return err
}
