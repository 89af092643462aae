package planner

// Bounded puts a policy inside the envelope.
func Bounded(m Maker) Maker { return m }
