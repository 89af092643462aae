package agent

import (
	"math"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/service"
)

func TestANodeExpectsLessOnlyIfEveryServiceHasAWorstSurge(t *testing.T) {
	const gib = grant.GiB
	given := func(percent int64, growth grant.Bytes) link.Brief {
		return link.Brief{Terms: service.Terms{Surge: service.Surge{Kind: service.Given, Surge: grant.Surge{CPUPercent: percent, Growth: growth}}}}
	}
	seen := func(growth grant.Bytes, watched time.Duration) link.Brief {
		return link.Brief{Record: service.Record{Growth: float64(growth), Watched: watched}}
	}
	day, pool := service.LearnFor, grant.Surge{CPUPercent: 80, Growth: 2 * gib}
	for name, c := range map[string]struct {
		large, small        link.Brief // Of 12 cores, and of 4.
		pool                grant.Surge
		learns, unannounced bool
		want                grant.Surge
	}{
		"the default":             {},
		"records alone":           {large: seen(gib, day), small: seen(gib, day)},
		"only the pool":           {pool: pool, want: pool},
		"one has none":            {large: given(60, gib)},
		"both have figures":       {large: given(60, gib), small: given(80, 5*gib), want: grant.Surge{CPUPercent: 65, Growth: 2 * gib}},
		"the pool fills in":       {large: given(60, 6*gib), pool: pool, want: grant.Surge{CPUPercent: 65, Growth: 5 * gib}},
		"one opts out":            {small: link.Brief{Terms: service.Terms{Surge: service.Surge{Kind: service.Any}}}, pool: pool},
		"twice the records":       {large: seen(gib, day), small: seen(gib, day), learns: true, want: grant.Surge{CPUPercent: 90, Growth: 2 * gib}},
		"calm records":            {large: seen(0, day), small: seen(0, day), learns: true, want: grant.Surge{CPUPercent: 90, Growth: gib / 2}},
		"one is new":              {large: seen(gib/2, day), small: seen(0, day-1), learns: true, want: grant.Surge{CPUPercent: 92, Growth: 4 * gib}},
		"a busy record":           {large: link.Brief{Record: service.Record{Load: 0.91, Watched: day}}, small: seen(0, day), learns: true, want: grant.Surge{CPUPercent: 93, Growth: gib / 2}},
		"both are new":            {learns: true},
		"any service may turn up": {large: seen(gib, day), small: seen(gib, day), learns: true, unannounced: true},
	} {
		var r roster
		s := host.Sample{At: 1, Capacity: size(16, 64), Services: []host.Service{
			{Instance: 1, Workload: "large", Request: size(12, 32)}, {Instance: 2, Workload: "small", Request: size(4, 16)},
		}}
		if c.unannounced {
			s.Unannounced = s.Capacity
		}
		r.read(&s)
		c.large.Name, c.small.Name = "large", "small"
		r.brief(s.At, &link.Order{Briefs: []link.Brief{c.large, c.small}, PoolLearns: c.learns})
		if got := r.worstSurge(c.pool, &s); got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestANodeRaisesARecordAtOnceAndItsSuccessorKeepsItsSurgeOnlyForTheSameServices(t *testing.T) {
	s := newStory(t, size(32, 128), size(8, 32))
	s.order(link.Order{Briefed: true, PoolLearns: true, Briefs: []link.Brief{{Name: "shop", Record: service.Record{Watched: service.LearnFor}}}})
	expect := func(when string, growth grant.Bytes) {
		t.Helper()
		if s.run(host.Step); math.Abs(float64(s.host.Armed().Sharing.Surge.Growth-growth)) > 1e6 {
			t.Fatalf("%s: it plans for %+v, want a growth of %v", when, s.host.Armed().Sharing.Surge, growth)
		}
	}
	expect("with a calm record", grant.GiB/2)
	s.silent = true
	s.host.Use.Memory += grant.GiB // In one step, on a request of 8 cores.
	expect("after a surge", 2*10*grant.GiB/8)
	s.restart()
	expect("after a restart", 2*10*grant.GiB/8)
	s.host.Service.Instance++
	expect("beside a newcomer", 0)
}
