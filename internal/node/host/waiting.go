package host

import (
	"math"
	"time"

	"sublet.example/sublet/mono"
)

const (
	// DeniedAge is how old [Container.Denied] may be. It can leap by that much.
	DeniedAge = time.Second
	// MostDenied is the [Container.Denied] beyond which a container may have had under a third of its request.
	MostDenied = 40*time.Second - DeniedAge
)

// WaitingSince returns a container's next [Container.WaitingSince], given its last. A host keeps that, so that it outlives the agent.
// denied returns the seconds at full speed that it was denied in so many of the last.
func WaitingSince(now mono.Time, k *Container, last mono.Time, denied func(seconds int) float64) mono.Time {
	switch {
	case k.Denied < 2*time.Minute/3-2*Step: // It has had a good minute, however long ago the count was made.
		return 0
	case last != 0:
		return last
	}
	return max(k.Started, now.Add(-behindFor(denied)))
}

// behindFor returns the part of the last minute, up to now, in which a container has fallen furthest behind a third of its request.
// Of those that the count can't tell apart, it takes the longest.
func behindFor(denied func(seconds int) float64) (part time.Duration) {
	const blur = 0.5 // Seconds.
	furthest := math.Inf(-1)
	for seconds := 1; seconds <= 60; seconds++ {
		if behind := denied(seconds) - float64(seconds)*2/3; behind > furthest-blur {
			furthest, part = max(furthest, behind), time.Duration(seconds)*time.Second
		}
	}
	return part
}

// Waiting reports whether the container has had under a third of the CPU that it wanted over the last minute.
func (c *Container) Waiting() bool { return c.Phase < Dying && c.WaitingSince != 0 }
