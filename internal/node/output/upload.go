//go:build linux

package output

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"os"
	"slices"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/link"
)

// Putter is the part of a store that takes output.
type Putter interface {
	PutOutput(ctx context.Context, id container.ID, pool string, parts []link.LogPart) error
}

// Upload makes one try to copy a sealed log, with those of its files that are there, to a store.
func (s *Logs) Upload(ctx context.Context, to Putter, id container.ID, pool string, files Files) error {
	outputs := []container.Output{{}, {Stderr: true}}
	if files.Message {
		outputs = append(outputs, container.Output{File: container.MessagePath})
	}
	for _, name := range slices.Sorted(maps.Keys(files.Named)) {
		outputs = append(outputs, container.Output{File: name})
	}
	parts, release, err := s.parts(id, outputs)
	defer release()
	if err != nil {
		return store.OwnDiskError{Err: err}
	}
	return to.PutOutput(ctx, id, pool, parts)
}

// parts opens those of a finished log's outputs that are there. Call release, also after an error.
func (s *Logs) parts(id container.ID, outputs []container.Output) (parts []link.LogPart, release func(), err error) {
	var files []*os.File
	release = func() {
		for _, f := range files {
			_ = f.Close()
		}
	}
	for _, output := range outputs {
		part, paths := link.LogPart{Output: output}, []string{s.filePath(id, output.File)}
		if output.File == "" {
			starts, err := segments(s.streamDir(id, output.Stderr))
			if err != nil {
				return nil, release, err
			}
			paths = nil
			for _, start := range slices.Backward(starts) {
				part.Start, paths = start, slices.Insert(paths, 0, segmentPath(s.streamDir(id, output.Stderr), start))
			}
		} else if _, err := os.Stat(paths[0]); errors.Is(err, fs.ErrNotExist) {
			continue
		}
		var pieces []io.Reader
		for _, path := range paths {
			f, err := os.Open(path)
			if err != nil {
				return nil, release, err
			}
			files, pieces = append(files, f), append(pieces, f)
			info, err := f.Stat()
			if err != nil {
				return nil, release, err
			}
			part.Size += info.Size()
		}
		part.Data = io.MultiReader(pieces...)
		parts = append(parts, part)
	}
	return parts, release, nil
}
