package agent

import (
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// fate is when a container was warned, and when it was killed.
type fate struct{ warned, killed mono.Time }

// outlast has some containers run out of a patience of 2 minutes together. It restarts the agent so long into the surge, if ever.
func outlast(t *testing.T, count int, notice, restartAfter time.Duration) map[container.ID]fate {
	s := newStory(t, size(16, 64), size(6, 20))
	s.terms.Sharing = grant.Sharing{Patience: grant.MinPatience}
	s.run(5 * time.Second)
	s.fill(count, container.Spec{Request: size(8/float64(count), 2), Notice: notice})
	s.run(time.Minute)
	s.host.Use.CPU = 14_200
	fates := map[container.ID]fate{}
	for surge := s.host.Now; len(s.host.Kills) < count; {
		if s.run(host.Step); s.host.Now.Sub(surge) > grant.MinPatience {
			t.Fatalf("they outlasted their patience: %+v", s.host.Containers())
		}
		if sharing := s.terms.Sharing; s.host.Now.Sub(surge) == restartAfter {
			s.restart()
			s.relink()
			s.terms.Sharing = sharing
		}
		for _, k := range s.host.Containers() {
			if k.Phase == host.Warned {
				fates[k.ID] = fate{warned: k.Since}
			}
			if k.Phase == host.Dying {
				fates[k.ID] = fate{fates[k.ID].warned, k.Since}
			}
		}
	}
	return fates
}

func TestAKillForPatienceGivesNotice(t *testing.T) {
	for name, c := range map[string]struct {
		count                      int
		notice, want, restartAfter time.Duration
	}{
		"alone":              {1, 5 * time.Second, 5 * time.Second, 0},
		"among others":       {8, 5 * time.Second, 5 * time.Second, 0},
		"with a long notice": {8, time.Hour, 30 * time.Second, 0},
		"across two agents":  {1, 20 * time.Second, 20 * time.Second, 105 * time.Second},
	} {
		killed := map[mono.Time]bool{}
		for id, f := range outlast(t, c.count, c.notice, c.restartAfter) {
			if f.warned == 0 || f.killed.Sub(f.warned) != c.want || killed[f.killed] {
				t.Errorf("%s, %s had %+v; killed with another: %t", name, id, f, killed[f.killed])
			}
			killed[f.killed] = true
		}
	}
}
