package history

import (
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"time"
)

// Saved is a history on disk, open for reading.
type Saved struct {
	Run    *Run
	Faults []Fault
	files  []*savedFile
}

type savedFile struct {
	*os.File
	info   os.FileInfo
	blocks []block // Of chunks, and not yet read.
}

type block struct {
	header [headerSize]byte
	offset int64 // Of the body.
	// from is the earliest time in this block or any later one of its file.
	from time.Duration
}

func (b *block) size() int64 { return int64(binary.LittleEndian.Uint32(b.header[9:])) }

// Open opens the files of one run, which may be spread over several folders.
func Open(dirs ...string) (*Saved, error) {
	h := &Saved{}
	for _, dir := range dirs {
		if err := h.openDir(dir); err != nil {
			h.Close()
			return nil, err
		}
	}
	if h.Run == nil {
		h.Close()
		return nil, fmt.Errorf("no history in %q", dirs)
	}
	return h, nil
}

// Close releases the files.
func (h *Saved) Close() {
	for _, f := range h.files {
		_ = f.Close() // Only read from.
	}
}

func (h *Saved) openDir(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return fmt.Errorf("open history: %w", err)
	}
	before := len(h.files)
	for _, entry := range entries {
		if !strings.HasSuffix(entry.Name(), Extension) {
			continue
		}
		path := filepath.Join(dir, entry.Name())
		if err := h.openFile(path); err != nil {
			return fmt.Errorf("history %q: %w", path, err)
		}
	}
	if len(h.files) == before {
		return fmt.Errorf("%q holds no %s file", dir, Extension)
	}
	return nil
}

// openFile reads a file's run and faults, and lists its other blocks.
func (h *Saved) openFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	f := &savedFile{File: file}
	h.files = append(h.files, f)
	info, err := file.Stat()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(h.files, func(o *savedFile) bool { return os.SameFile(o.info, info) }) {
		return errors.New("it is named twice")
	}
	f.info = info
	if info.Size() == 0 {
		return nil // Its process was killed before it recorded anything.
	}
	start := make([]byte, len(magic))
	if _, err := file.ReadAt(start, 0); err != nil || !slices.Contains(magics, string(start)) {
		return fmt.Errorf("it does not start with %q", magic)
	}
	for at := int64(len(magic)); at+headerSize <= info.Size(); {
		b := block{offset: at + headerSize}
		if _, err := file.ReadAt(b.header[:], at); err != nil {
			return err
		}
		if (blockKind(b.header[0]) == runBlock) != (at == int64(len(magic))) {
			return errDamaged
		}
		if at = b.offset + b.size(); at > info.Size() {
			break
		}
		if err := h.take(f, b); err != nil {
			return err
		}
	}
	for i := len(f.blocks) - 2; i >= 0; i-- {
		f.blocks[i].from = min(f.blocks[i].from, f.blocks[i+1].from)
	}
	return nil
}

func (h *Saved) take(f *savedFile, b block) error {
	switch blockKind(b.header[0]) {
	case chunkBlock:
		b.from = time.Duration(binary.LittleEndian.Uint64(b.header[1:]))
		f.blocks = append(f.blocks, b)
		return nil
	case faultBlock:
		h.Faults = append(h.Faults, Fault{})
		return f.readJSON(&b, &h.Faults[len(h.Faults)-1])
	case runBlock:
		var run Run
		if err := f.readJSON(&b, &run); err != nil {
			return err
		}
		if h.Run != nil && !reflect.DeepEqual(h.Run, &run) {
			return errors.New("it is from another run than the files before it")
		}
		h.Run = &run
		return run.Validate()
	}
	return errDamaged
}

func (f *savedFile) read(b *block) ([]byte, error) {
	body := make([]byte, b.size())
	if _, err := f.ReadAt(body, b.offset); err != nil {
		return nil, err
	}
	if checksum(b.header[:headerSize-4], body) != binary.LittleEndian.Uint32(b.header[headerSize-4:]) {
		return nil, fmt.Errorf("the block at byte %d fails its checksum", b.offset-headerSize)
	}
	return body, nil
}

func (f *savedFile) readJSON(b *block, into any) error {
	body, err := f.read(b)
	if err != nil {
		return err
	}
	return json.Unmarshal(body, into)
}
