//go:build linux

package scratch

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/base/chore"
)

func TestACountRestsForTheServicesAndIsNoRarerForThat(t *testing.T) {
	inShortage(t, map[container.ID]grant.Bytes{"any": 0}, func(t *testing.T, s *shortage) {
		var used time.Duration
		time.Sleep(countEvery)
		defer chore.Pace(func() float64 { return 0 }, func() time.Duration { used += time.Second; return used })()
		began := time.Now()
		if s.Check(s.reading().Free, s.users()); time.Since(began) == 0 || s.restUntil.After(time.Now()) {
			t.Errorf("with no CPU spare it took %v, and the next may come in %v", time.Since(began), time.Until(s.restUntil))
		}
	})
}
