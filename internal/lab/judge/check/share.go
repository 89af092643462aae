package check

import (
	"slices"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/judge/history"
)

const fullSpeed = 1_000_000 // In millionths.

// share is how much of its request one container has had, with its pauses, in a pool that overcommits CPU.
type share struct {
	second int64         // The sum of this second's speeds, in millionths.
	paused time.Duration // In its whole life, up to the last step.
	// seconds counts those that have ended. A container makes no progress in its first step, so its first second is left out.
	seconds int
	got     [60]int64 // Its speed in each second of the last minute, with the newest last.
	// credited is the same, with full speed for each second in which it was owed nothing. A minute that is short even so
	// was short while the node was calm, so a brief spike of load does not excuse it.
	credited [60]int64

	work    int64         // The sum of each second's speed, but for those in which the rule kept it under its minimum share.
	held    time.Duration // For how long it has been under its minimum share, once a whole minute shows that.
	starved latch
}

// step takes the node's speed in a step, and for how long the container has been paused in all.
func (s *share) step(speed int64, paused time.Duration) {
	s.second += max(0, speed-int64(fullSpeed*(paused-s.paused)/history.StepLength))
	s.paused = paused
}

func (s *share) endSecond(owed, withheld bool) {
	speed, last := s.second/int64(stepsPerSecond), len(s.got)-1
	s.second, s.seconds = 0, s.seconds+1
	copy(s.got[:], s.got[1:])
	copy(s.credited[:], s.credited[1:])
	s.got[last], s.credited[last] = speed, fullSpeed
	if !withheld || speed >= leastSpeed {
		s.work += speed
	}
	if owed {
		s.credited[last] = speed
	}
	switch {
	case !s.hasMinute() || !underMinShare(s.got[:]):
		s.held = 0
	case s.held == 0:
		s.held = s.sinceOnset()
	default:
		s.held += time.Second
	}
}

// earned returns how much a patience that grows has grown: by five times the container's work at full speed, or by the time
// that it ran before it was held.
func (s *share) earned(patience time.Duration) time.Duration {
	work := time.Duration(s.work) * (time.Second / fullSpeed)
	return min(max(5*work, time.Duration(s.seconds)*time.Second-s.held), grant.MaxPatience-patience)
}

func (s *share) hasMinute() bool { return s.seconds > len(s.got) }

// sinceOnset returns the part of the last minute, up to now, in which the container has fallen furthest behind its minimum share.
func (s *share) sinceOnset() (since time.Duration) {
	var behind, furthest int64
	for i, speed := range slices.Backward(s.got[:]) {
		if behind += leastSpeed - speed; behind > furthest {
			furthest, since = behind, time.Duration(len(s.got)-i)*time.Second
		}
	}
	return since
}

func (s *share) shortWhenOwed() bool { return s.hasMinute() && underMinShare(s.credited[:]) }

// stillHeld reports whether the container was short over the last minute, and has not begun to catch up.
func (s *share) stillHeld() bool {
	return s.held > RestoreWithin && slices.Max(s.got[len(s.got)-reactionSteps/stepsPerSecond:]) < leastSpeed
}

func underMinShare(speeds []int64) bool {
	var sum int64
	for _, speed := range speeds {
		sum += speed
	}
	return sum < leastSpeed*int64(len(speeds))
}
