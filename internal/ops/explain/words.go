// Package explain turns what the API and an agent report into what a person wants to know: what is wrong with the
// cluster, why a node lends what it does, and why a container ended. The command line and the console both show
// these, so they can't disagree.
//
// Its text may quote nodes and users. Whoever shows it makes it safe for the medium.
package explain

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"sublet.example/sublet/grant"
)

// Count writes a number with its thousands apart.
func Count[N ~int | ~int64 | ~uint32 | ~uint64](n N) string {
	digits := fmt.Sprintf("%d", n)
	for i := len(digits) - 3; i > 0 && digits[i-1] != '-'; i -= 3 {
		digits = digits[:i] + "," + digits[i:]
	}
	return digits
}

// Plural writes a count of things whose plural ends in s.
func Plural[N ~int | ~int64 | ~uint32 | ~uint64](n N, thing string) string {
	if n == 1 {
		return "1 " + thing
	}
	return Count(n) + " " + thing + "s"
}

// Cores writes an amount of CPU as a Number of cores.
func Cores(cpu grant.MilliCPU) string { return Number(cpu.Cores()) }

// Number keeps about three digits that matter.
func Number(n float64) string {
	switch {
	case math.Abs(n) >= 100:
		return Count(int64(math.Round(n)))
	case math.Abs(n) >= 10:
		return strconv.FormatFloat(math.Round(10*n)/10, 'f', -1, 64)
	default:
		return strconv.FormatFloat(math.Round(100*n)/100, 'f', -1, 64)
	}
}

// Memory writes an amount of memory in the largest unit that suits it.
func Memory(b grant.Bytes) string {
	const tebi = 1024 * grant.GiB
	switch size := max(b, -b); {
	case b == 0:
		return "0"
	case size >= 1024*tebi:
		return fmt.Sprintf("%.2fPi", float64(b)/float64(1024*tebi))
	case size >= tebi:
		return fmt.Sprintf("%.1fTi", float64(b)/float64(tebi))
	default:
		return b.String()
	}
}

// Both writes an amount of CPU and of memory, for a sentence.
func Both(r grant.Resources) string {
	cpu, memory := Cores(r.CPU)+" cores", Memory(r.Memory)
	switch {
	case r.IsZero():
		return "nothing"
	case r.CPU == 0:
		cpu = "no CPU"
	case r.CPU == grant.Core:
		cpu = "1 core"
	}
	if r.Memory == 0 {
		memory = "no memory"
	}
	return cpu + " and " + memory
}

// Percent writes a share, which is 0% of a whole that is zero.
func Percent[N ~int64 | ~float32 | ~float64](part, whole N) string {
	if whole == 0 {
		return "0%"
	}
	return fmt.Sprintf("%.0f%%", 100*float64(part)/float64(whole))
}

// Span writes a length of time in its one or two largest units.
func Span(d time.Duration) string {
	const day = 24 * time.Hour
	switch {
	case d < 10*time.Millisecond:
		return d.Round(100 * time.Microsecond).String()
	case d < time.Second:
		return d.Round(time.Millisecond).String()
	case d < time.Minute:
		return d.Round(time.Second).String()
	case d < time.Hour:
		return strings.Replace(d.Round(time.Second).String(), "m0s", "m", 1)
	case d < 2*day:
		return fmt.Sprintf("%dh%dm", d/time.Hour, d%time.Hour/time.Minute)
	default:
		return fmt.Sprintf("%dd%dh", d/day, d%day/time.Hour)
	}
}
