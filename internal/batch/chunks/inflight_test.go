package chunks

import (
	"bytes"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/mono"
)

// slowBucket is in memory. A write lands at once, and is answered after a delay.
type slowBucket struct {
	objects sync.Map
	delays  chan time.Duration // For the next writes.
}

func (b *slowBucket) Put(ctx context.Context, name string, r io.Reader, _ int64) error {
	data, err := io.ReadAll(r)
	b.objects.Store(name, data)
	select {
	case delay := <-b.delays:
		return mono.Sleep(ctx, delay)
	default:
		return err
	}
}

func (b *slowBucket) Get(_ context.Context, name string, _, _ int64) (io.ReadCloser, error) {
	data, found := b.objects.Load(name)
	if !found {
		return nil, fs.ErrNotExist
	}
	return io.NopCloser(bytes.NewReader(data.([]byte))), nil
}

func (b *slowBucket) Delete(_ context.Context, name string) error {
	b.objects.Delete(name)
	return nil
}

func (b *slowBucket) List(_ context.Context, dir string) (names []string, _ error) {
	for name := range b.objects.Range {
		if rest, beneath := strings.CutPrefix(name.(string), dir+"/"); beneath {
			first, _, _ := strings.Cut(rest, "/")
			names = append(names, first)
		}
	}
	slices.Sort(names)
	return slices.Compact(names), nil
}

// hangUp has upload 1 send "a", whose write takes a while, and hang up after meanwhile. It returns how much longer the call took.
func (l *leader) hangUp(write time.Duration, meanwhile func()) (time.Duration, error) {
	b := &slowBucket{delays: make(chan time.Duration, 1)}
	s := store.New(b)
	l.check(s.Check(l.t.Context()))
	id, err := s.ID(l.t.Context())
	l.check(err)
	l.Keeper = NewKeeper(func() (*store.Store, error) { return s, nil }, "pool", l)
	l.Expect(id)
	l.Quota = 2 * leastCharge

	b.delays <- write
	ctx, cancel := context.WithCancel(l.t.Context())
	result := make(chan error)
	go func() { result <- l.Put(ctx, "ads", 1, chunkOf('a'), []byte("a")) }()
	synctest.Wait()
	meanwhile()
	began := time.Now()
	cancel()
	err = <-result
	return time.Since(began), err
}

func TestARefusedUploadLosesAChunkThatWasOnItsWayWhenItsClientHungUp(t *testing.T) {
	lead(t, func(l *leader) {
		if _, err := l.hangUp(time.Second, func() { l.wantRefused(1, "bc") }); !errors.Is(err, ErrOverQuota) {
			l.t.Error(err)
		}
		l.wantStored("ab", false)
		l.check(l.upload(2, "de"))
	})
}

func TestAWriteOutlastsItsClientOnlyAfterARefusalAndNotForLong(t *testing.T) {
	lead(t, func(l *leader) {
		if took, err := l.hangUp(time.Hour, func() {}); took != 0 || !errors.Is(err, context.Canceled) {
			l.t.Errorf("with no refusal it took %v: %v", took, err)
		}
		if took, err := l.hangUp(time.Hour, func() { l.wantRefused(1, "bc") }); took != undoWithin || !errors.Is(err, ErrOverQuota) {
			l.t.Errorf("after a refusal it took %v: %v", took, err)
		}
	})
}
