package queue

// longQueue is how many waiting tasks make up a large part of the heap.
const longQueue = 100_000

// MemoryLimit returns what the process needs for a long queue, with a fair margin, or zero for a short one. Waiting tasks
// make no garbage, so it would be a waste to let the heap grow to two and a half times their size.
func (c *Core) MemoryLimit() int64 {
	const least, base, perTask, perShape, perContainer, step = 640 << 20, 256 << 20, 224, 512, 2048, 16 << 20
	containers := c.inPhase[starting] + c.inPhase[running] + c.inPhase[collecting]
	if waiting := c.tasks.len() - containers; waiting < longQueue || waiting < 4*containers {
		return 0
	}
	return max(least, base+perTask*int64(c.tasks.len())+perShape*int64(c.placer.Shapes())+perContainer*int64(containers)) / step * step
}
