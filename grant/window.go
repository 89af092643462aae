package grant

import (
	"cmp"
	"fmt"
	"math"
	"strings"
	"time"
)

// Window is a time for which a pool's calendar, or an override, lowers the cap on each of its nodes.
type Window struct {
	Name string // The policy's. It may be empty.
	// From and Until are in Unix seconds, on a broker's clock. From is zero once it has begun. Until is zero if it has no end,
	// as with the pool's own cap, which comes back when a higher one ends.
	From, Until int64
	Cap         Cap
	// Gap is zero unless the window comes back each week. It is then the longest that the calendar ever stays at its highest cap.
	Gap time.Duration
}

// Cap is the most that a node may lend: for each resource, the lesser of an amount and a share of the node's capacity.
type Cap struct {
	Most                  Resources
	CPUShare, MemoryShare float64
}

// NoCap bounds nothing. Each of its parts stands for a part that is not set.
var NoCap = Cap{Resources{CPU: math.MaxInt64, Memory: math.MaxInt64}, MaxOvercommit, MaxOvercommit}

// On returns the cap of a node with some capacity.
func (c Cap) On(capacity Resources) Resources {
	return c.Most.Min(Resources{
		CPU:    MilliCPU(math.Round(c.CPUShare * float64(capacity.CPU))),
		Memory: Bytes(math.Round(min(1, c.MemoryShare) * float64(capacity.Memory))), // Only CPU is overcommitted.
	})
}

// Over returns the cap of a grant's node. A broker of 0.5.0 gives no capacity, and a share then bounds nothing unless it is zero.
func (c Cap) Over(g *Grant) Resources {
	return c.On(cmp.Or(g.Capacity, Resources{CPU: 1 << 50, Memory: 1 << 60}))
}

// String gives the parts that are set, as in "4 cores and 50% of its memory".
func (c Cap) String() string {
	if c.Most.CPU == 0 || c.Most.Memory == 0 || c.CPUShare == 0 || c.MemoryShare == 0 {
		return "nothing"
	}
	var parts []string
	add := func(set bool, format string, value any) {
		if set {
			parts = append(parts, fmt.Sprintf(format, value))
		}
	}
	add(c.Most.CPU != NoCap.Most.CPU, "%v cores", c.Most.CPU)
	add(c.CPUShare != NoCap.CPUShare, "%.4g%% of its CPU", 100*c.CPUShare)
	add(c.Most.Memory != NoCap.Most.Memory, "%v", c.Most.Memory)
	add(c.MemoryShare != NoCap.MemoryShare, "%.4g%% of its memory", 100*c.MemoryShare)
	return "at most " + strings.Join(parts, " and ")
}

// String says what holds, and when.
func (w Window) String() string {
	text := fmt.Sprintf("each node lends %v", w.Cap)
	moment := func(at int64) string { return time.Unix(at, 0).UTC().Format(time.DateTime) }
	if w.From != 0 {
		text += " from " + moment(w.From)
	}
	if w.Until != 0 {
		text += " until " + moment(w.Until)
	}
	if w.From != 0 || w.Until != 0 {
		text += " UTC"
	}
	if w.Name != "" {
		text += fmt.Sprintf(" (%q)", w.Name)
	}
	return text
}
