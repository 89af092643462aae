package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"os"
)

// mostHeld bounds how much of a later attempt's output is held back to be compared.
const mostHeld = 64 << 20

var errMixed = errors.New("its output follows that of an attempt that was killed, which differs; 'sublet logs' gives the last one's alone")

// attempts writes the output of a task's containers to one file, so that it ends up with only the last one's.
//
// While an attempt repeats what is out already, that is not written again. If it differs, a regular file is cut back
// and written anew. A pipe or a terminal can't take anything back, and then gets the whole of the new attempt too,
// which is an error.
type attempts struct {
	file    *os.File
	written int64     // Of the newest attempt that has reached the file.
	sum     hash.Hash // Of those bytes.
	from    int64     // Where they start in a regular file.
	again   bool      // A later attempt has yet to pass them.
	held    []byte    // What it has given so far.
	mixed   bool      // An earlier attempt's output is in the file for good.
}

// Restart comes before each attempt.
func (a *attempts) Restart() { a.again, a.held = a.written > 0, nil }

func (a *attempts) Write(data []byte) (int, error) {
	if !a.again {
		return a.pass(data)
	}
	if a.held = append(a.held, data...); int64(len(a.held)) < a.written && a.written <= mostHeld {
		return len(data), nil
	}
	return len(data), a.release()
}

// Flush comes after the last attempt.
func (a *attempts) Flush() error {
	if err := a.release(); err != nil || !a.mixed || a.discarded() {
		return err
	}
	return errMixed
}

func (a *attempts) discarded() bool {
	info, err := a.file.Stat()
	null, noNull := os.Stat(os.DevNull)
	return err == nil && noNull == nil && os.SameFile(info, null)
}

// release writes what is held.
func (a *attempts) release() error {
	if !a.again {
		return nil
	}
	held := a.held
	a.again, a.held = false, nil
	if int64(len(held)) >= a.written {
		if sum := sha256.Sum256(held[:a.written]); bytes.Equal(sum[:], a.sum.Sum(nil)) {
			_, err := a.pass(held[a.written:])
			return err
		}
	}
	if size, regular := a.size(); !regular || size != a.from+a.written { // Another writer's lines must stay.
		a.mixed = true
		notify("the task's output differs from that of its last attempt, which is above it")
	} else if err := a.file.Truncate(a.from); err != nil {
		return err
	} else if _, err := a.file.Seek(a.from, io.SeekStart); err != nil {
		return err
	}
	a.written = 0
	_, err := a.pass(held)
	return err
}

func (a *attempts) pass(data []byte) (int, error) {
	if a.written == 0 {
		a.from, _ = a.size()
		a.sum = sha256.New()
	}
	n, err := a.file.Write(data)
	a.written += int64(n)
	a.sum.Write(data[:n])
	return n, err
}

func (a *attempts) size() (size int64, regular bool) {
	info, err := a.file.Stat()
	if err != nil {
		return 0, false
	}
	return info.Size(), info.Mode().IsRegular()
}
