package chunks

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/store"
	"sublet.example/sublet/internal/base/store/bucket"
)

var (
	content = []byte("a large input")
	chunk   = container.ChunkOf(content)
)

// leader is a scheduler's term, in which the team "ads" has uploaded the chunk.
type leader struct {
	*Keeper
	t        *testing.T
	dir      string
	named    atomic.Bool
	confirms func() error
}

func (l *leader) NamedChunks() (map[container.Chunk]bool, error) {
	return map[container.Chunk]bool{chunk: l.named.Load()}, nil
}

func (l *leader) ConfirmLead(context.Context) error { return l.confirms() }

func (l *leader) check(errs ...error) {
	l.t.Helper()
	if err := errors.Join(errs...); err != nil {
		l.t.Error(err)
	}
}

func lead(t *testing.T, story func(*leader)) {
	synctest.Test(t, func(t *testing.T) {
		l := &leader{t: t, dir: t.TempDir(), confirms: func() error { return nil }}
		l.Keeper = NewKeeper(bucket.Flags{Store: l.dir}.Open, "pool", l)
		if err := l.Put(t.Context(), "ads", 0, chunk, content); err == nil {
			t.Error("a folder that no agent has used took a chunk, as an empty mount point would")
		}
		l.check(l.opened.Load().Check(t.Context()))
		if err := l.Put(t.Context(), "ads", 0, chunk, content); err == nil {
			t.Error("a folder that no broker has named took a chunk")
		}
		id, err := l.opened.Load().ID(t.Context())
		l.Expect(id)
		l.Expect("")
		l.check(err, l.Put(t.Context(), "ads", 0, chunk, content))
		story(l)
	})
}

func (l *leader) sweepFor(span time.Duration) {
	ctx, cancel := context.WithTimeout(l.t.Context(), span+time.Minute)
	defer cancel()
	l.KeepSweeping(ctx, slog.New(slog.DiscardHandler))
}

func (l *leader) wantRead(when string, want error) {
	l.t.Helper()
	if err := l.opened.Load().ReadChunk(l.t.Context(), store.PlaceOf("pool", "ads", chunk), new(bytes.Buffer)); !errors.Is(err, want) {
		l.t.Errorf("%s, a node's read gives %v, want %v", when, err, want)
	}
}

func submit(k *Keeper, team string) error {
	return k.Require(context.Background(), team, []container.Chunk{chunk})
}

func TestAChunkStaysWhileASpecNamesItAndThenLeavesNothing(t *testing.T) {
	lead(t, func(l *leader) {
		l.sweepFor(Grace)
		l.check(submit(l.Keeper, "ads"))
		l.named.Store(true)
		l.sweepFor(7 * 24 * time.Hour)
		l.wantRead("a week later", nil)
		l.named.Store(false)
		l.sweepFor(Grace + sweepEvery)
		if left, err := os.ReadDir(l.dir + "/v1/inputs/pool"); len(left) > 0 || err != nil {
			t.Errorf("%v is left: %v", left, err)
		}
		if err := submit(l.Keeper, "ads"); !errors.Is(err, ErrMissing) {
			t.Errorf("a submission after that got %v", err)
		}
	})
}

func TestATeamCanUseNoChunkOfAnother(t *testing.T) {
	lead(t, func(l *leader) {
		has, err := l.Has(l.t.Context(), "maps", chunk)
		if refusal := submit(l.Keeper, "maps"); has || err != nil || !errors.Is(refusal, ErrMissing) {
			t.Errorf("it has the chunk: %t, %v, and its submission got %v", has, err, refusal)
		}
		if len(l.uses) != 1 {
			t.Errorf("the scheduler remembers a chunk that is not there: %v", l.uses)
		}
	})
}

func TestASweepDeletesNothingThatASubmissionCountsOn(t *testing.T) {
	for name, meanwhile := range map[string]func(l *leader, successor *Keeper){
		"a successor found it before it was retired": func(l *leader, successor *Keeper) {
			l.check(submit(successor, "ads"))
			l.confirms = func() error { return errors.New("deposed") }
		},
		"a successor came just before the delete": func(l *leader, successor *Keeper) {
			l.confirms = func() error {
				l.check(successor.Put(l.t.Context(), "ads", 0, chunk, content), submit(successor, "ads"))
				return nil
			}
		},
		"this leader found it just before it was retired": func(l *leader, _ *Keeper) {
			l.confirms = func() error {
				l.hold(store.PlaceOf("pool", "ads", chunk), 0)(true)
				return nil
			}
		},
	} {
		lead(t, func(l *leader) {
			next := NewKeeper(l.open, "pool", nil)
			next.Expect(l.expected())
			meanwhile(l, next)
			l.sweepFor(Grace + sweepEvery)
			l.wantRead(name, nil)
		})
	}
}

func TestASweepDeletesNothingOfAnotherCluster(t *testing.T) {
	for _, id := range []string{"", "another"} {
		lead(t, func(l *leader) {
			stranger := &leader{t: l.t, confirms: l.confirms}
			stranger.Keeper = NewKeeper(l.open, "pool", stranger)
			stranger.Expect(id)
			stranger.sweepFor(2 * Grace)
			l.wantRead("after the sweeps of a scheduler that expects the id '"+id+"'", nil)
		})
	}
}

// shortTerms has leaders follow each other every ten minutes.
func (l *leader) shortTerms(span time.Duration) {
	for began := time.Now(); time.Since(began) < span; {
		id := l.expected()
		l.Keeper = NewKeeper(l.open, "pool", l)
		l.Expect(id)
		l.sweepFor(9 * time.Minute)
	}
}

func TestAChunksGraceRunsOnThroughChangesOfLeader(t *testing.T) {
	lead(t, func(l *leader) {
		l.shortTerms(Grace - time.Hour)
		l.check(submit(l.Keeper, "ads"))
		l.shortTerms(Grace)
		l.wantRead("within the grace of its last use", nil)
		l.shortTerms(time.Hour)
		if left, err := os.ReadDir(l.dir + "/v1/inputs/pool"); len(left) > 0 || err != nil {
			t.Errorf("%v is left: %v", left, err)
		}
	})
}

// bottomless is a bucket that takes every write, and keeps none.
type bottomless struct{ store.Bucket }

func (bottomless) Put(context.Context, string, io.Reader, int64) error { return nil }
func (bottomless) List(context.Context, string) ([]string, error)      { return nil, nil }

func TestOneTeamCantFillTheStoreWithInputs(t *testing.T) {
	k, full := NewKeeper(func() (*store.Store, error) { return store.New(bottomless{}), nil }, "pool", nil), make([]byte, container.MaxChunk)
	broken := errors.New("it staged a TiB, and submitted nothing")
	for i := 0; i < 1<<40/container.MaxChunk && broken != nil; i++ {
		if k.Put(t.Context(), "ads", 0, container.ChunkOf(fmt.Append(nil, i)), full) != nil {
			broken = nil
		}
	}
	if broken != nil {
		t.Error(broken)
	}
}

func TestATeamsQuotaOutlastsItsLeaderAndComesBackWithTheSweep(t *testing.T) {
	lead(t, func(l *leader) {
		put := func(team, content string) error {
			l.Quota = 3 * leastCharge
			return l.Put(context.Background(), team, 0, container.ChunkOf([]byte(content)), []byte(content))
		}
		l.check(errors.Join(put("etl", "a"), put("etl", "b")))
		l.shortTerms(time.Hour)
		l.check(errors.Join(put("etl", "c"), put("etl", "a"), put("search", "d")))
		if err := put("etl", "d"); !errors.Is(err, ErrOverQuota) {
			t.Errorf("a fourth chunk: %v", err)
		}
		for range 2 {
			time.Sleep(Grace + time.Minute)
			l.check(l.sweep(context.Background()))
		}
		l.check(errors.Join(put("etl", "d"), put("etl", "e"), put("etl", "f")))
	})
}
