//go:build linux

package control

import (
	"math"
	"testing"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

func TestATallyCoversTheLastMinute(t *testing.T) {
	var d tally
	now := mono.Time(3 * time.Second) // Soon after a boot.
	for _, phase := range []struct {
		lasts time.Duration
		share float64
		want  time.Duration
	}{
		{20 * time.Second, 0.5, 10 * time.Second},
		{50500 * time.Millisecond, 0.2, 14850 * time.Millisecond},
		{30 * time.Second, 0, 6 * time.Second},
		{time.Hour, 0, 0},
	} {
		for range phase.lasts / host.Step {
			if now = now.Add(host.Step); phase.share > 0 {
				d.add(now, phase.share*host.Step.Seconds())
			}
		}
		if got := d.lastMinute(now); got < phase.want-host.Step || got > phase.want*104/100 {
			t.Errorf("after %v at %.1f: %v, want %v", phase.lasts, phase.share, got, phase.want)
		}
	}
}

func TestABurstThatIsAboutToLeaveTheMinuteNoLongerCounts(t *testing.T) {
	var d tally
	now := mono.Time(time.Hour)
	d.add(now, -2)
	for range 59 * time.Second / host.Step {
		now = now.Add(host.Step)
		d.add(now, 0.068)
	}
	if got := d.lastMinute(now); got < 40*time.Second {
		t.Errorf("it was denied %v", got)
	}
}

func TestAHungryContainerIsDeniedAllThatItFellShort(t *testing.T) {
	const request, speed = 50 * grant.Core / 1000, 0.32
	for _, c := range []struct {
		name         string
		unseen, want time.Duration
	}{
		{"always seen trying", 0, 40800 * time.Millisecond},
		{"behind a lock for a while", 4 * time.Second, 40800 * time.Millisecond},
		{"asleep for half of the time", 30 * time.Second, 27200 * time.Millisecond},
		{"asleep", time.Minute, 0},
	} {
		var d denial
		began := mono.Time(time.Hour)
		d.read(began, 0, request.Cores())
		for age := host.Step; age <= time.Minute; age += host.Step {
			d.read(began.Add(age), time.Duration(float64(age)*speed*request.Cores()), request.Cores())
			if age <= time.Minute-c.unseen {
				d.seen.add(began.Add(age), (1-speed)*host.Step.Seconds())
			}
		}
		if got := d.lastMinute(began.Add(time.Minute)); (got - c.want).Abs() > 2*host.Step {
			t.Errorf("%s: it was denied %v, want %v", c.name, got, c.want)
		}
	}
}

func TestASlowContainerNeedsHelpOnlyWhileHelpCanStillSaveItsMinute(t *testing.T) {
	for _, c := range []struct{ speed, behindAfter float64 }{{0.4, 0}, {0.3, 30}, {0.2, 18}, {0, 10}} {
		var d denial
		began, behindAfter := mono.Time(time.Hour), 0.0
		d.read(began, 0, 1)
		for age := host.Step; age <= 3*time.Minute && behindAfter == 0; age += host.Step {
			d.read(began.Add(age), time.Duration(float64(age)*c.speed), 1)
			if d.seen.add(began.Add(age), (1-c.speed)*host.Step.Seconds()); d.neededSpeed(began.Add(age), age) > catchUpSpeed {
				behindAfter = age.Seconds()
			}
		}
		if math.Abs(behindAfter-c.behindAfter) > 5 {
			t.Errorf("at a speed of %v it was behind after %v s, want about %v", c.speed, behindAfter, c.behindAfter)
		}
		if had := behindAfter*c.speed + (60-behindAfter)*catchUpSpeed; had < 21.1 {
			t.Errorf("at a speed of %v, and then %v, it gets %.1f s of its minute", c.speed, catchUpSpeed, had)
		}
	}
}
