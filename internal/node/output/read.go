//go:build linux

package output

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/link"
)

// Await returns once a log has something at the query's offset, or is finished, or ctx ends.
func (s *Logs) Await(ctx context.Context, q link.LogQuery) {
	for news := s.newsOf(q); news != nil; news = s.newsOf(q) {
		select {
		case <-news:
		case <-ctx.Done():
			return
		}
	}
}

// newsOf returns nil if there is nothing to wait for.
func (s *Logs) newsOf(q link.LogQuery) <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	log := s.open[q.ID]
	if log == nil {
		return nil
	}
	l := &log.stdout
	if q.Output.Stderr {
		l = &log.stderr
	}
	if q.Output.File == "" && l.announced > q.Offset {
		return nil
	}
	if l.news == nil {
		l.news = make(chan struct{})
	}
	return l.news
}

// announce tells readers how long the stream is.
func (l *stream) announce(end int64) {
	l.store.mu.Lock()
	defer l.store.mu.Unlock()
	l.announced = end
	l.wakeReaders()
}

// wakeReaders needs the lock of the Logs.
func (l *stream) wakeReaders() {
	if l.news != nil {
		close(l.news)
		l.news = nil
	}
}

// Read returns a piece of a container's output, from the query's offset or from the oldest byte that is kept. The id must be a plain file name.
func (s *Logs) Read(q link.LogQuery) (link.LogChunk, error) {
	chunk, err := s.readChunk(q)
	if err == nil {
		chunk.Pool = s.poolOf(q.ID)
	}
	return chunk, err
}

func (s *Logs) readChunk(q link.LogQuery) (link.LogChunk, error) {
	open := s.isOpen(q.ID) // Asked first: a log that was finished before the read has nothing after it.
	chunk, err := link.LogChunk{Offset: max(0, q.Offset)}, error(nil)
	switch {
	case q.Output.File == "":
		chunk, err = readStream(s.streamDir(q.ID, q.Output.Stderr), chunk.Offset, q.Most())
		if open {
			chunk.Written = chunk.Size
		}
	case !open:
		chunk.Data, chunk.Size, err = readAt(s.filePath(q.ID, q.Output.File), chunk.Offset, q.Most())
	}
	chunk.Done = !open && err == nil && chunk.Offset+int64(len(chunk.Data)) >= chunk.Size
	if !open && (chunk.Done || err != nil) { // Asked last, as it may be dropped during the read.
		if lost := s.CheckWhole(q.ID); lost != nil {
			chunk.Done = false
			if len(chunk.Data) > 0 { // The next read fails.
				return chunk, nil
			}
			return chunk, lost
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return chunk, errors.New(container.NotWritten)
	}
	return chunk, err
}

func readStream(dir string, offset int64, most int) (link.LogChunk, error) {
	chunk := link.LogChunk{Offset: offset}
	starts, err := segments(dir)
	if err != nil {
		return chunk, err
	}
	for _, start := range starts {
		from := max(offset, start)
		data, size, err := readAt(segmentPath(dir, start), from-start, most)
		if errors.Is(err, fs.ErrNotExist) {
			continue // It has just been dropped.
		} else if err != nil {
			return chunk, err
		}
		chunk.Size = start + size
		if len(chunk.Data) == 0 {
			chunk.Offset, chunk.Data = from, data
		}
		if len(data) > 0 { // Of a later segment, only the size is wanted.
			most = 0
		}
	}
	return chunk, nil
}

func readAt(path string, offset int64, most int) (data []byte, size int64, _ error) {
	f, err := os.Open(path)
	if err != nil {
		return nil, 0, err
	}
	defer f.Close()
	size, err = f.Seek(0, io.SeekEnd)
	if err != nil || offset >= size {
		return nil, size, err
	}
	data = link.NewBuffer(int(min(size-offset, int64(most))))
	n, err := f.ReadAt(data, offset)
	return data[:n], size, err
}
