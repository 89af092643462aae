package grant

import (
	"cmp"
	"fmt"
	"strconv"
)

// MilliCPU is thousandths of a core.
type MilliCPU int64

// Core is one whole core.
const Core MilliCPU = 1000

// Cores returns c in cores.
func (c MilliCPU) Cores() float64 { return float64(c) / float64(Core) }

func (c MilliCPU) String() string { return strconv.FormatFloat(c.Cores(), 'f', -1, 64) }

// Bytes is an amount of memory.
type Bytes int64

// Binary units of memory.
const (
	KiB Bytes = 1 << (10 * (iota + 1))
	MiB
	GiB
)

// GiB returns b in gibibytes.
func (b Bytes) GiB() float64 { return float64(b) / float64(GiB) }

func (b Bytes) String() string {
	if -GiB < b && b < GiB {
		return fmt.Sprintf("%dMi", b/MiB)
	}
	return fmt.Sprintf("%.1fGi", b.GiB())
}

// Resources is an amount of CPU and of memory. Its operations treat the two separately.
type Resources struct {
	CPU    MilliCPU
	Memory Bytes
}

// Add returns r plus o.
func (r Resources) Add(o Resources) Resources { return Resources{r.CPU + o.CPU, r.Memory + o.Memory} }

// Sub returns r less o, which may be negative.
func (r Resources) Sub(o Resources) Resources { return Resources{r.CPU - o.CPU, r.Memory - o.Memory} }

// Min returns the lesser CPU and the lesser memory.
func (r Resources) Min(o Resources) Resources {
	return Resources{min(r.CPU, o.CPU), min(r.Memory, o.Memory)}
}

// Max returns the greater CPU and the greater memory.
func (r Resources) Max(o Resources) Resources {
	return Resources{max(r.CPU, o.CPU), max(r.Memory, o.Memory)}
}

// Beyond returns how far r exceeds o, never below zero.
func (r Resources) Beyond(o Resources) Resources { return r.Sub(o).Max(Resources{}) }

// Scale returns r times f, rounded toward zero.
func (r Resources) Scale(f float64) Resources {
	return Resources{MilliCPU(float64(r.CPU) * f), Bytes(float64(r.Memory) * f)}
}

// Fits reports whether neither part of r exceeds limit.
func (r Resources) Fits(limit Resources) bool { return r.CPU <= limit.CPU && r.Memory <= limit.Memory }

// IsZero reports whether r holds nothing.
func (r Resources) IsZero() bool { return r == Resources{} }

func (r Resources) String() string { return fmt.Sprintf("%v cores, %v", r.CPU, r.Memory) }

// Total caps the sum of the requests of a pool's unfinished containers. A part that is zero is not capped.
type Total Resources

// Limit returns r, lowered to the total.
func (t Total) Limit(r Resources) Resources {
	return r.Min(Resources{cmp.Or(t.CPU, r.CPU), cmp.Or(t.Memory, r.Memory)})
}

// Admits reports whether a sum of requests is within the total.
func (t Total) Admits(sum Resources) bool { return t.Limit(sum) == sum }
