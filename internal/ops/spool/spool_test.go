package spool

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"os"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"sublet.example/sublet/grant"
)

func readAll(t *testing.T, s *Spool) (all []byte, _ error) {
	for {
		data, end, err := s.Next(t.Context(), int64(len(all)))
		if all = append(all, data...); end || err != nil {
			return all, err
		}
	}
}

func noise(size int64) io.Reader { return io.LimitReader(rand.NewChaCha8([32]byte{}), size) }

func TestEachAttemptGetsTheSameBytesAndNoFileIsLeft(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", dir)
	for _, size := range []int64{0, 1, inMemory, inMemory + 1, 5_000_003} {
		want, _ := io.ReadAll(noise(size))
		s := New(io.MultiReader(bytes.NewReader(want[:size/3]), iotest.DataErrReader(bytes.NewReader(want[size/3:]))), grant.Bytes(size))
		for range 2 {
			if got, err := readAll(t, s); err != nil || !bytes.Equal(got, want) {
				t.Errorf("%d bytes of %d, or other bytes: %v", len(got), size, err)
			}
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Error(left)
		}
		s.Close()
	}
}

func TestAStreamThatIsCutShortHasNoEnd(t *testing.T) {
	t.Setenv("TMPDIR", t.TempDir()+"/missing")
	for says, s := range map[string]*Spool{
		"is over 1Mi": New(noise(1<<20+1), grant.MiB),
		"TMPDIR":      New(noise(inMemory+1), grant.GiB),
		"broke":       New(io.MultiReader(noise(10), iotest.ErrReader(errors.Join(errors.New("broke"), io.EOF))), grant.GiB),
	} {
		if _, err := readAll(t, s); err == nil || !strings.Contains(err.Error(), says) {
			t.Errorf("%s: %v", says, err)
		}
	}
}

func TestAnEndlessStreamIsReadOnlyAsFarAsItIsWantedAndASilentOneHasNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		endless := &io.LimitedReader{R: rand.NewChaCha8([32]byte{}), N: 1 << 30}
		s := New(endless, grant.GiB)
		defer s.Close()
		if synctest.Wait(); 1<<30-endless.N > inMemory {
			t.Errorf("it read %d bytes", 1<<30-endless.N)
		}
		silent, writer := io.Pipe()
		defer writer.Close()
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if data, end, err := New(silent, grant.GiB).Next(ctx, 0); len(data) > 0 || end || err != nil {
			t.Error(data, end, err)
		}
	})
}
