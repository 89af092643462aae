package host

import "time"

// Waiting reports whether the container has had under a third of the CPU that it wanted over the last minute.
func (c *Container) Waiting() bool { return c.Phase < Dying && c.Denied > 2*time.Minute/3 }
