package host

import (
	"cmp"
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
func WaitingSince(now mono.Time, k *Container, last mono.Time) mono.Time {
	if k.Denied < 2*time.Minute/3-2*Step { // It has had a good minute, however long ago the count was made.
		return 0
	}
	return cmp.Or(last, max(k.Started, now.Add(-time.Minute))) // It may have begun to fall behind as that minute did.
}

// Waiting reports whether the container has had under a third of the CPU that it wanted over the last minute.
func (c *Container) Waiting() bool { return c.Phase < Dying && c.WaitingSince != 0 }
