package bucket

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/base/store"
)

// sluggish takes its time over each byte, whatever the context says.
type sluggish struct{ perByte time.Duration }

func (s sluggish) Read(b []byte) (int, error) {
	time.Sleep(s.perByte)
	return copy(b, "x"), nil
}

func (s sluggish) put(_ context.Context, _ string, r io.Reader, size int64) error {
	_, err := io.Copy(io.Discard, io.TeeReader(iotest.OneByteReader(io.LimitReader(r, size)), progress(func() { time.Sleep(s.perByte) })))
	return err
}

func (s sluggish) get(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return io.NopCloser(io.LimitReader(s, 100)), nil
}

func (s sluggish) delete(context.Context, string) error {
	time.Sleep(s.perByte)
	return nil
}

func (s sluggish) list(context.Context, string) ([]string, error) {
	time.Sleep(s.perByte)
	return nil, nil
}

func TestASilentCallIsGivenUpAndASlowOneIsNot(t *testing.T) {
	for perByte, want := range map[time.Duration]error{store.Silence - time.Second: nil, time.Hour: store.ErrSilent} {
		synctest.Test(t, func(t *testing.T) {
			b := watch(sluggish{perByte}, 1)
			for name, call := range map[string]func() error{
				"put":    func() error { return b.Put(t.Context(), "a", strings.NewReader(strings.Repeat("x", 100)), 100) },
				"delete": func() error { return b.Delete(t.Context(), "a") },
				"list": func() error {
					_, err := b.List(t.Context(), "a")
					return err
				},
				"get": func() error {
					r, err := b.Get(t.Context(), "a", 0, 0)
					if err == nil {
						_, err = io.CopyN(io.Discard, r, 100)
					}
					return err
				},
			} {
				began := time.Now()
				if err := call(); !errors.Is(err, want) || err != nil && time.Since(began) != store.Silence {
					t.Errorf("at %v a byte, %s gave %v after %v", perByte, name, err, time.Since(began))
				}
			}
			time.Sleep(200 * time.Hour) // For the calls that were left behind.
		})
	}
}

func TestAWriteThatWasGivenUpNeverAppearsInAFolder(t *testing.T) {
	dir := t.TempDir()
	ctx, giveUp := context.WithCancel(t.Context())
	_ = folder(dir).put(ctx, "a", io.TeeReader(strings.NewReader("late"), progress(giveUp)), 4)
	if _, err := os.Stat(filepath.Join(dir, "a")); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("its file gives %v", err)
	}
}

// hung takes nothing.
type hung struct{ sluggish }

func (hung) put(ctx context.Context, _ string, _ io.Reader, _ int64) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestLargeUploadsWaitInLineOnlyWhileTheStoreMoves(t *testing.T) {
	for m, want := range map[medium]error{hung{}: store.ErrSilent, sluggish{store.Silence / 2}: nil} {
		synctest.Test(t, func(t *testing.T) {
			b, began := watch(m, partSize), time.Now()
			var uploads sync.WaitGroup
			for range 8 {
				uploads.Go(func() {
					if err := b.Put(t.Context(), "a", strings.NewReader("xxxxx"), partSize); !errors.Is(err, want) {
						t.Errorf("%T: got %v", m, err)
					}
				})
			}
			if uploads.Wait(); want != nil && time.Since(began) > 2*store.Silence {
				t.Errorf("the last gave up after %v", time.Since(began))
			}
		})
	}
}
