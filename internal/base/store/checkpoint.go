package store

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/mono"
)

// A kill is reported before its checkpoint is saved, so the next attempt may start first. It waits while the busy mark
// is there, unless the saver's pulse stops changing: then the last attempt's node is gone. It puts its own name in the mark, so a
// node that comes back after all changes nothing. The pulse is another object, or a beat that stood still would take the mark back.
const (
	busyBeat    = 2 * time.Second
	busySilence = 10 * time.Second
	busyPoll    = 200 * time.Millisecond
	mostBeats   = 4 // Under way at once. On a mount that hangs, each keeps a thread.
)

// Attempt is one container's use of a checkpoint.
type Attempt struct {
	Key string
	ID  container.ID
}

func (a Attempt) archive() string { return path.Join("v1/checkpoints", a.Key+archiveExt) }
func (a Attempt) busy() string    { return path.Join("v1/checkpoints", a.Key+".busy") }
func (a Attempt) pulse() string   { return path.Join("v1/checkpoints", a.Key+".pulse") }
func (a Attempt) trial() string   { return path.Join("v1/checkpoints", a.Key+".trial") }

const archiveExt = ".tar"

// IsArchive reports whether an object is a checkpoint. Only the attempt that holds its mark may change it, so a bucket may
// make any earlier Put of it fail.
func IsArchive(name string) bool { return path.Ext(name) == archiveExt }

// Origin tells the checkpoint that an attempt began with from any that is saved later. It is empty if there was none.
type Origin string

// headSize takes in an archive's first entry, and so its idKey.
const headSize = 8 << 10

func originOf(head []byte) Origin {
	sum := sha256.Sum256(head[:min(len(head), headSize)])
	return Origin(hex.EncodeToString(sum[:]))
}

// These errors are not worth another try.
var (
	ErrTooLarge   = errors.New("the checkpoint is over its limit")
	ErrSuperseded = errors.New("a later attempt has taken over the checkpoint")
)

// RestoreCheckpoint waits for any save that is under way, and fills an empty folder with the newest checkpoint, if there
// is one. Once it has succeeded, the caller owes a SaveCheckpoint, a ReleaseCheckpoint or a DiscardCheckpoint.
func (s *Store) RestoreCheckpoint(ctx context.Context, a Attempt, dir string, uid, gid int) (from Origin, _ error) {
	abandoned, err := s.awaitSave(ctx, a)
	if err != nil {
		return "", err
	}
	if err := s.verify(ctx); err != nil { // A mount that has gone has no mark and no checkpoint, and takes a new mark.
		return "", err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return "", OwnDiskError{err}
	}
	defer root.Close()
	archive, err := s.bucket.Get(ctx, a.archive(), 0, 0)
	if err == nil {
		from, err = unpackFrom(root, s.paced(ctx, archive), uid, gid)
		err = errors.Join(err, archive.Close())
	} else if errors.Is(err, fs.ErrNotExist) {
		err = s.verify(ctx)
	}
	if err != nil {
		return "", err
	}
	if err := s.takeMark(ctx, a, abandoned); err != nil {
		return "", err
	}
	return from, s.verify(ctx)
}

func unpackFrom(root *os.Root, archive io.Reader, uid, gid int) (Origin, error) {
	var unread error
	whole := bufio.NewReaderSize(readerFunc(func(b []byte) (n int, _ error) {
		n, unread = archive.Read(b)
		return n, unread
	}), headSize)
	head, err := whole.Peek(headSize)
	if err != nil && !errors.Is(err, io.EOF) {
		return "", err
	}
	from := originOf(head)
	err = unpack(root, whole, uid, gid)
	if _, ofAFile := errors.AsType[syscall.Errno](err); ofAFile && !errors.Is(err, unread) {
		err = OwnDiskError{err}
	}
	return from, err
}

// takeMark fails if the mark is no longer the one that was waited for: the node may have stood still while a later attempt began.
func (s *Store) takeMark(ctx context.Context, a Attempt, abandoned []byte) error {
	mark, err := s.getBytes(ctx, a.busy(), 0, 0)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if !bytes.Equal(mark, abandoned) {
		return errors.New("another attempt has used the checkpoint meanwhile")
	}
	ousted, _ := readMark(abandoned)
	return s.mark(ctx, a, ousted)
}

// mark also names the attempt that was waited for in vain, if any.
func (s *Store) mark(ctx context.Context, a Attempt, ousted container.ID) error {
	return s.putBytes(ctx, a.busy(), []byte(string(a.ID)+" "+rand.Text()+" "+string(ousted)))
}

// readMark finds nobody in a mark of release 0.2.0.
func readMark(mark []byte) (holder, ousted container.ID) {
	first, rest, named := strings.Cut(string(mark), " ")
	if !named {
		return "", ""
	}
	_, last, _ := strings.Cut(rest, " ")
	return container.ID(first), container.ID(last)
}

// KeepMark puts back a running attempt's mark. It may have been removed, or an earlier attempt's node may have stood still just
// before it wrote or deleted its own. A later attempt leaves the same, so the checkpoint must be unchanged or gone, and whether
// there can have been such an attempt is asked last.
func (s *Store) KeepMark(ctx context.Context, a Attempt, from Origin, isLatest func() bool) error {
	mark, err := s.getBytes(ctx, a.busy(), 0, 0)
	if holder, ousted := readMark(mark); err == nil && (holder == "" || holder == a.ID || ousted == a.ID) {
		return nil
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if head, err := s.getBytes(ctx, a.archive(), 0, headSize); !errors.Is(err, fs.ErrNotExist) && (err != nil || originOf(head) != from) {
		return err
	}
	if err := s.verify(ctx); err != nil || !isLatest() {
		return err
	}
	return s.mark(ctx, a, "")
}

// awaitSave returns the mark, if it was left by a node that has fallen silent.
func (s *Store) awaitSave(ctx context.Context, a Attempt) (mark []byte, err error) {
	var last []byte
	var tried time.Time
	for silent, looked := time.Duration(0), time.Now(); silent < s.busySilence; {
		if mark, err = s.getBytes(ctx, a.busy(), 0, 0); errors.Is(err, fs.ErrNotExist) {
			return nil, nil
		} else if err != nil {
			return nil, err
		}
		pulse, err := s.getBytes(ctx, a.pulse(), 0, 0)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, err
		}
		signs := slices.Concat(mark, pulse)                                     // Release 0.2.0 beats in the mark itself.
		silent, looked = silent+min(time.Since(looked), busyBeat/2), time.Now() // A store that pauses holds up the beats too.
		if !bytes.Equal(signs, last) {
			last, silent = signs, 0
		}
		if silent > busyBeat && time.Since(tried) >= busyBeat { // While the store refuses writes, no node can beat.
			tried = time.Now()
			if err := cmp.Or(s.putBytes(ctx, a.trial(), signs), s.bucket.Delete(ctx, a.trial())); err != nil {
				return nil, err
			}
		}
		if err := mono.Sleep(ctx, busyPoll); err != nil {
			return nil, err
		}
	}
	return mark, nil
}

// holds fails unless the busy mark is still the attempt's. One that release 0.2.0 made names nobody, and passes.
func (s *Store) holds(ctx context.Context, a Attempt) error {
	mark, err := s.getBytes(ctx, a.busy(), 0, 0)
	if holder, _ := readMark(mark); errors.Is(err, fs.ErrNotExist) || holder != "" && holder != a.ID {
		return cmp.Or(s.verify(ctx), ErrSuperseded) // A mount that has gone has no mark either.
	}
	return err
}

// SaveCheckpoint replaces a checkpoint with a folder that nothing writes to any more. One whose files hold more than limit
// is refused. So is one for which sound, unless that is nil, fails once its files have been read.
func (s *Store) SaveCheckpoint(ctx context.Context, a Attempt, dir string, limit grant.Bytes, sound func() error) error {
	return s.finish(ctx, a, func() error {
		s.beat(ctx, a) // Tries that fail sooner than a beat must show that this node lives, too.
		return s.putFolder(ctx, a, dir, limit, sound)
	})
}

// finish does an attempt's last work, and removes its mark. It beats until that is gone, or a slow call might remove the next attempt's.
func (s *Store) finish(ctx context.Context, a Attempt, work func() error) error {
	stop := s.KeepBeating(ctx, a)
	defer stop()
	holds := func() error { return s.holds(ctx, a) }
	for _, step := range []func() error{holds, work, holds, func() error { return s.bucket.Delete(ctx, a.busy()) }} {
		if err := step(); err != nil {
			return err
		}
	}
	stop()
	_ = s.bucket.Delete(ctx, a.pulse()) // With no mark, it means nothing.
	return nil
}

// beat reports no failure: a miss only lets the next attempt start from an older checkpoint.
func (s *Store) beat(ctx context.Context, a Attempt) {
	_ = s.putBytes(ctx, a.pulse(), []byte(rand.Text()))
}

// KeepBeating has the next attempt wait, until stop is called or ctx ends. It waits for no call,
// since one that gets no answer lasts longer than the next attempt waits.
func (s *Store) KeepBeating(ctx context.Context, a Attempt) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var beats errgroup.Group
	beats.SetLimit(1 + mostBeats)
	beats.Go(func() error {
		for mono.Sleep(ctx, busyBeat) == nil {
			beats.TryGo(func() error { s.beat(ctx, a); return nil })
		}
		return nil
	})
	return func() {
		cancel()
		_ = beats.Wait() // None fails.
	}
}

func (s *Store) putFolder(ctx context.Context, a Attempt, dir string, limit grant.Bytes, sound func() error) error {
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	listed, err := listFolder(root, limit)
	if err != nil {
		return err
	}
	size := int64(listed.size)
	archive, packed := io.Pipe()
	defer archive.Close()
	go func() { packed.CloseWithError(listed.pack(packed)) }()
	// However long the node stood still on the way, the last byte goes, and the archive appears, only if the checkpoint is still this attempt's.
	stillHeld := readerFunc(func([]byte) (int, error) { return 0, cmp.Or(s.holds(ctx, a), io.EOF) })
	stillSound := readerFunc(func([]byte) (int, error) {
		if sound == nil {
			return 0, io.EOF
		}
		return 0, cmp.Or(sound(), io.EOF)
	})
	return s.bucket.Put(ctx, a.archive(), s.paced(ctx, io.MultiReader(io.LimitReader(archive, size-1), stillSound, stillHeld, archive, stillHeld)), size)
}

// ReleaseCheckpoint lets the next attempt start from the checkpoint as it is.
func (s *Store) ReleaseCheckpoint(ctx context.Context, a Attempt) error {
	return s.finish(ctx, a, func() error { return nil })
}

// DiscardCheckpoint removes the checkpoint of a task that has succeeded.
func (s *Store) DiscardCheckpoint(ctx context.Context, a Attempt) error {
	return s.finish(ctx, a, func() error { return s.bucket.Delete(ctx, a.archive()) })
}
