package triage

import (
	"math"
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

// story is a broker whose pools ask for so many starts in each period.
type story struct {
	Triage
	now   mono.Time
	signs Signs
	cpu   time.Duration
	cores float64
	asks  map[string]int
	took  map[string]int // In the last period.
}

func newStory() *story {
	s := &story{now: mono.Time(time.Hour), cores: 1, asks: map[string]int{"large": 1000, "small": 20}}
	s.run(2 * time.Minute)
	return s
}

func (s *story) run(d time.Duration) {
	for range d / Period {
		s.now, s.took = s.now.Add(Period), map[string]int{}
		s.cpu += time.Duration(s.cores * float64(Period))
		s.signs.CPU = s.cpu
		s.Observe(s.now, s.signs)
		for pool, n := range s.asks {
			for range n {
				if s.Start(s.now, pool) == 0 {
					s.took[pool]++
				}
			}
		}
	}
}

func (s *story) want(t *testing.T, large, small int, linkWait time.Duration) {
	t.Helper()
	if wait := s.Link(s.now, s.now); s.took["large"] != large || s.took["small"] != small || wait != linkWait {
		t.Errorf("with %+v it took %v, and a link waits %v", s.signs, s.took, wait)
	}
}

func TestDelaysThatDoNotLastShedNothing(t *testing.T) {
	s := newStory()
	for range 100 {
		s.signs = Signs{Delay: time.Minute, Commit: time.Minute}
		s.run((standing - 1) * Period)
		s.want(t, 1000, 20, 0)
		s.signs = Signs{}
		s.run(Period)
	}
	if why, sheds := s.Shedding(s.now); sheds {
		t.Errorf("it says that it sheds: %+v", why)
	}
}

func TestSheddingGoesFromTheBottomAndEndsWithTheDelay(t *testing.T) {
	s := newStory()
	s.signs.Delay = shedLinksAt
	s.run(5 * time.Second)
	s.want(t, 1000, 20, trickleGap)
	s.signs.Delay = shedStartsAt
	s.run(5 * time.Second)
	s.want(t, leastQuota, leastQuota, trickleGap)
	s.signs.Delay = stopLinksAt
	s.run(time.Second)
	if s.Link(s.now, 0) == 0 || !s.Overwhelmed() {
		t.Error("links go on")
	}
	s.signs.Delay = 0
	s.run(3 * time.Second)
	s.want(t, 1000, 20, 0)
}

func TestTheBusiestPoolIsShedFirst(t *testing.T) {
	s := newStory()
	s.signs.Delay = shedStartsAt
	if s.run(time.Second); s.took["large"] > 500 || s.took["small"] != 20 {
		t.Errorf("it took %v", s.took)
	}
}

func TestShedStartsAreToldToReturnNoFasterThanTheyCanBeTaken(t *testing.T) {
	s := newStory()
	s.signs.Commit, s.asks = slowLedgerAt, nil
	s.run(5 * time.Second)
	returning := map[time.Duration]int{}
	for range 100 {
		returning[s.Start(s.now, "p")/Period]++
	}
	for period, n := range returning {
		if n > leastQuota {
			t.Errorf("%d come in period %d", n, period)
		}
	}
	if why, _ := s.Shedding(s.now); !why.SlowLedger {
		t.Errorf("it blames its own CPU: %+v", why)
	}
}

func TestALongLineGoesBeforeStartsOnlyIfItsNodesRunWork(t *testing.T) {
	s := newStory()
	s.signs = Signs{Delay: shedLinksAt, Waiting: 3000}
	s.run(time.Minute)
	s.want(t, 1000, 20, trickleGap)
	s.signs.Returned++
	s.run(Period)
	s.want(t, leastQuota, leastQuota, 0)
}

func TestItSaysHowManyCoresItNeeds(t *testing.T) {
	for name, c := range map[string]struct {
		cores, needed float64
		delay         time.Duration
	}{
		"it lost CPU":      {0.25, 1, 300 * time.Millisecond},
		"it gained work":   {1, headroom, 300 * time.Millisecond},
		"it is far behind": {1, 5, 6 * time.Second},
	} {
		s := newStory()
		s.cores, s.signs.Delay = c.cores, c.delay
		s.run(time.Minute)
		if why, sheds := s.Shedding(s.now); !sheds || math.Abs(why.Used-c.cores) > 0.01 || math.Abs(why.Needed-c.needed) > 0.01 {
			t.Errorf("%s: %+v", name, why)
		}
		s.signs.Delay = 0
		s.run(shownFor)
		if _, sheds := s.Shedding(s.now); sheds {
			t.Errorf("%s: it still sheds", name)
		}
	}
}

func TestInAColdStartEveryNodeGoesBeforeStarts(t *testing.T) {
	s := &story{now: mono.Time(time.Hour), asks: map[string]int{"large": 1000, "small": 20}, signs: Signs{Delay: shedLinksAt, Waiting: 3000}}
	s.run(10 * time.Second)
	s.want(t, leastQuota, leastQuota, 0)
}
