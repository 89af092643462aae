package store

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// A kill is reported before its checkpoint is saved, so the next attempt may start first. It waits while the busy mark
// is there, unless that stops changing: then the last attempt's node is gone.
const (
	busyBeat    = 2 * time.Second
	busySilence = 10 * time.Second
	busyPoll    = 200 * time.Millisecond
)

func archiveName(key string) string { return path.Join("v1/checkpoints", key+".tar") }
func busyName(key string) string    { return path.Join("v1/checkpoints", key+".busy") }

// RestoreCheckpoint waits for any save that is under way, and fills an empty folder with the newest checkpoint, if there
// is one. Once it has succeeded, the caller owes a SaveCheckpoint or a ReleaseCheckpoint.
func (s *Store) RestoreCheckpoint(ctx context.Context, key, dir string, uid, gid int) error {
	if err := s.awaitSave(ctx, key); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	archive, err := s.bucket.Get(ctx, archiveName(key), 0, 0)
	if err == nil {
		err = errors.Join(unpack(root, s.paced(ctx, archive), uid, gid), archive.Close())
	} else if errors.Is(err, fs.ErrNotExist) {
		err = nil
	}
	if err != nil {
		return err
	}
	return s.markBusy(ctx, key)
}

func (s *Store) awaitSave(ctx context.Context, key string) error {
	var last []byte
	for changed := time.Now(); time.Since(changed) < s.busySilence; {
		mark, err := s.getBytes(ctx, busyName(key), 0, 0)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		if !bytes.Equal(mark, last) {
			last, changed = mark, time.Now()
		}
		if err := mono.Sleep(ctx, busyPoll); err != nil {
			return err
		}
	}
	return nil
}

func (s *Store) markBusy(ctx context.Context, key string) error {
	return s.putBytes(ctx, busyName(key), []byte(rand.Text()))
}

// SaveCheckpoint replaces a checkpoint with a folder that nothing writes to any more. One whose files are longer than
// limit in all, holes included, is refused.
func (s *Store) SaveCheckpoint(ctx context.Context, key, dir string, limit grant.Bytes) error {
	saving, saved := context.WithCancel(ctx)
	quiet := make(chan struct{})
	go func() {
		defer close(quiet)
		for mono.Sleep(saving, busyBeat) == nil {
			_ = s.markBusy(ctx, key) // A miss only lets the next attempt start from an older checkpoint.
		}
	}()
	err := s.putFolder(ctx, archiveName(key), dir, limit)
	saved()
	<-quiet
	if err != nil {
		return err
	}
	return s.ReleaseCheckpoint(ctx, key)
}

func (s *Store) putFolder(ctx context.Context, name, dir string, limit grant.Bytes) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	headers, size, err := listFolder(root, limit)
	if err != nil {
		return err
	}
	archive, packed := io.Pipe()
	defer archive.Close()
	go func() { packed.CloseWithError(pack(root, headers, packed)) }()
	return s.bucket.Put(ctx, name, s.paced(ctx, archive), size)
}

// ReleaseCheckpoint lets the next attempt start from the checkpoint as it is.
func (s *Store) ReleaseCheckpoint(ctx context.Context, key string) error {
	return s.bucket.Delete(ctx, busyName(key))
}

// DiscardCheckpoint removes the checkpoint of a task that has succeeded.
func (s *Store) DiscardCheckpoint(ctx context.Context, key string) error {
	return errors.Join(s.bucket.Delete(ctx, archiveName(key)), s.ReleaseCheckpoint(ctx, key))
}
