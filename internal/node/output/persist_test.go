//go:build linux

package output

import (
	"context"
	"errors"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"sublet.example/sublet/internal/base/store"
)

func TestTheStoreIsGivenAMinuteOfFailuresHoweverLongATryTakes(t *testing.T) {
	for name, c := range map[string]struct {
		takes       time.Duration
		fails       error
		times       int
		want        error
		least, most time.Duration
	}{
		"one unanswered request":     {store.Silence, store.ErrSilent, 1, nil, store.Silence, 31 * time.Second},
		"a long transfer that's cut": {time.Hour, io.ErrUnexpectedEOF, 1, nil, time.Hour, time.Hour + time.Second},
		"a store that hangs":         {store.Silence, store.ErrSilent, 1000, store.ErrSilent, time.Minute, 61 * time.Second},
		"a store that refuses":       {0, io.ErrClosedPipe, 1000, io.ErrClosedPipe, time.Minute, 65 * time.Second},
		"a damaged checkpoint":       {0, store.ErrDamaged, 1000, store.ErrDamaged, 0, 0},
		"a later attempt":            {0, store.ErrSuperseded, 1000, store.ErrSuperseded, 0, 0},
	} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			err := Persist(t.Context(), func(context.Context) error {
				if c.times--; c.times < 0 {
					return nil
				}
				time.Sleep(c.takes)
				return c.fails
			})
			if took := time.Since(began); !errors.Is(err, c.want) || took < c.least || took > c.most {
				t.Errorf("%s: %v after %v", name, err, took)
			}
		})
	}
}
