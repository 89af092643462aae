package bench

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"time"

	"sublet.example/sublet/internal/base/tick"
)

// skew is the furthest that this part's clock is known to have been from the centre's.
type skew struct {
	worst, at time.Duration
	readings  int
}

// note takes a reading of the centre's clock that was made between two of this one's. A slow reply widens that span, and so never
// passes for skew.
func (s *skew) note(asked, theirs, answered time.Duration) {
	if s.readings++; max(asked-theirs, theirs-answered) > s.worst {
		s.worst, s.at = max(asked-theirs, theirs-answered), asked
	}
}

// check fails if the judge, which compares this part's times with the scheduler's, could take the skew for a broken promise.
func (s *skew) check(allowed time.Duration) error {
	if s.worst > allowed {
		return fmt.Errorf("the run is void: at %v its clock was %v from part 0's, which is over --clock-error %v",
			s.at.Round(time.Second), s.worst.Round(time.Microsecond), allowed)
	}
	return nil
}

// watchClock reads the centre's clock each second, until its result is called. Only a part with nodes has times that are judged.
func (c courier) watchClock(ctx context.Context) (check func() error) {
	if len(c.plan.nodesOf(c.scenario, c.index)) == 0 {
		return func() error { return nil }
	}
	ctx, stop := context.WithCancel(ctx)
	var s skew
	done := make(chan struct{})
	go func() {
		defer close(done)
		tick.Every(ctx, time.Second, func() {
			var reply strings.Builder
			asked := c.now()
			err := c.call(ctx, http.MethodGet, timeResult, nil, &reply)
			if theirs, unread := time.ParseDuration(reply.String()); err == nil && unread == nil { // The centre may not be up yet.
				s.note(asked, theirs, c.now())
			}
		})
	}()
	return func() error {
		stop()
		<-done
		c.say("in %d readings, this part's clock was shown to be up to %v from part 0's", s.readings, s.worst.Round(time.Microsecond))
		return s.check(c.head.ClockError)
	}
}
