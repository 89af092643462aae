package main

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"os"
	"slices"
	"sync"
)

// blockSize bounds how much of a later attempt's output is held back to be compared.
const blockSize = 64 << 20

var errMixed = errors.New("its output follows that of an attempt that was killed, which differs; 'sublet logs' gives the last one's alone")

// attempts writes the output of a task's containers to one file, so that it ends up with only the last one's.
//
// While an attempt repeats what is out already, that is not written again. If it differs, a regular file is cut back
// to the start of that block and written anew. A pipe or a terminal can't take anything back, and then gets the new
// attempt from there too, which is an error.
//
// Nothing is written after a write has failed, so the file never has a gap or a repeat. Flush returns that error.
type attempts struct {
	file   *os.File
	failed func(error) // If set, it is told at once of the write that fails.

	mu      sync.Mutex
	blocks  []block  // Of the newest attempt that has reached the file. All but the last are full.
	same    int      // How many of them the present attempt has given.
	held    []byte   // What it has given of the next.
	end     int64    // The size of a regular file, unless another program has written to it.
	notices []notice // Those that went to the same file.
	mixed   bool     // An earlier attempt's output is in the file for good.
	err     error
}

type block struct {
	at   int64 // Where it starts in a regular file.
	size int
	sum  hash.Hash
}

type notice struct {
	at   int64
	text string
}

// Restart comes before each attempt.
func (a *attempts) Restart() { a.same, a.held = 0, nil }

func (a *attempts) Write(data []byte) (int, error) {
	a.mu.Lock()
	defer a.mu.Unlock()
	rest := data
	for len(rest) > 0 && a.same < len(a.blocks) {
		next := a.blocks[a.same]
		n := min(len(rest), next.size-len(a.held))
		if a.held, rest = append(a.held, rest[:n]...), rest[n:]; len(a.held) < next.size {
			break
		}
		if sum := sha256.Sum256(a.held); bytes.Equal(sum[:], next.sum.Sum(nil)) {
			a.same, a.held = a.same+1, a.held[:0]
		} else {
			a.replace()
		}
	}
	a.pass(rest)
	return len(data), nil
}

// Flush comes after the last attempt.
func (a *attempts) Flush() error {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.same < len(a.blocks) {
		a.replace()
	}
	if a.err == nil && a.mixed && !isNull(a.file) {
		return errMixed
	}
	return a.err
}

// notify keeps track of a notice that goes to the same file, as with 2>&1, so that it is not taken for another writer's line.
func (a *attempts) notify(text string) {
	if _, regular := a.size(); !regular || !sameFile(a.file, os.Stderr) {
		notify(text) // Without the lock, which a write to a full pipe holds.
		return
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	a.interject(text)
}

func (a *attempts) interject(text string) {
	a.notices, a.end = append(a.notices, notice{a.end, text}), a.end+int64(len(noticeLine(text)))
	notify(text)
}

// replace puts what is held in place of the block that it differs from, and of all after that.
func (a *attempts) replace() {
	at, held := a.blocks[a.same].at, a.held
	a.blocks, a.held = a.blocks[:a.same], nil
	switch size, regular := a.size(); {
	case a.err != nil:
	case !regular || size != a.end: // Another writer's lines must stay.
		a.mixed = true
		notify("the task's output differs from that of its last attempt, which is above it")
	default:
		_, err := a.file.Seek(at, io.SeekStart)
		a.fail(cmp.Or(err, a.file.Truncate(at)))
		notices := a.notices
		a.end, a.notices = at, nil
		for _, n := range slices.DeleteFunc(notices, func(n notice) bool { return n.at < at }) {
			a.interject(n.text)
		}
	}
	a.pass(held)
}

// pass writes what no earlier attempt has.
func (a *attempts) pass(data []byte) {
	for len(data) > 0 && a.err == nil {
		if len(a.blocks) == 0 {
			a.end, _ = a.size()
		}
		if len(a.blocks) == 0 || a.blocks[len(a.blocks)-1].size == blockSize {
			a.blocks, a.same = append(a.blocks, block{at: a.end, sum: sha256.New()}), a.same+1
		}
		last := &a.blocks[len(a.blocks)-1]
		n, err := a.file.Write(data[:min(len(data), blockSize-last.size)])
		last.sum.Write(data[:n])
		last.size, a.end, data = last.size+n, a.end+int64(n), data[n:]
		a.fail(err)
	}
}

func (a *attempts) fail(err error) {
	if a.err = err; err != nil && a.failed != nil {
		a.failed(err)
	}
}

func (a *attempts) size() (size int64, regular bool) {
	info, err := a.file.Stat()
	if err != nil {
		return 0, false
	}
	return info.Size(), info.Mode().IsRegular()
}
