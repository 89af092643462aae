//go:build linux

package record

// Zone is the brokers and the schedulers that fail together. A fault of one zone may cost a pause, and excuses nothing else.
const Zone Role = "zone"

// The harms that leave a zone half working.
const (
	CutLink   Harm = "cut-link"      // Between it and one other zone.
	DropLarge Harm = "large-packets" // They are lost, as with a wrong MTU.
	Lose      Harm = "loss"          // Of one packet in ten.
	Delay     Harm = "delay"
	SlowDisk  Harm = "slow-disk"
)

// The suites whose faults strike a zone at a time.
const (
	Zones     Suite = "zones"      // The audit's own scheduler places the work.
	ZoneTasks Suite = "zone-tasks" // Sublet's does.
)

// Zoned reports whether the suite's servers are in zones.
func (s Suite) Zoned() bool { return s == Zones || s == ZoneTasks }
