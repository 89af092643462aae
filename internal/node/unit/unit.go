// Package unit has the two quantities of CPU that the node's rule calculates with, so that the compiler keeps them apart from
// each other, and from shares and seconds.
package unit

import (
	"time"

	"sublet.example/sublet/grant"
)

// Cores is a rate of CPU use.
type Cores float64

// CoreSeconds is an amount of CPU time, which any number of cores may work on.
type CoreSeconds float64

// CoresOf converts a request or a limit.
func CoresOf(m grant.MilliCPU) Cores { return Cores(m.Cores()) }

// Rate returns the cores that used so much CPU time within a span.
func Rate(used, span time.Duration) Cores { return Cores(float64(used) / float64(span)) }

// Milli converts c to a request or a limit, which is never negative.
func (c Cores) Milli() grant.MilliCPU { return grant.MilliCPU(max(0, c) * Cores(grant.Core)) }

// Times multiplies c by a plain number.
func (c Cores) Times(factor float64) Cores { return c * Cores(factor) }

// ShareOf returns the part of a whole that c is.
func (c Cores) ShareOf(whole Cores) float64 { return float64(c / whole) }

// For returns the work that c does in a span.
func (c Cores) For(span time.Duration) CoreSeconds { return CoreSeconds(float64(c) * span.Seconds()) }

// Times multiplies w by a plain number.
func (w CoreSeconds) Times(factor float64) CoreSeconds { return w * CoreSeconds(factor) }

// On returns how long w takes on so many cores, which must be more than zero.
func (w CoreSeconds) On(cores Cores) time.Duration { return Duration(float64(w) / float64(cores)) }

// Duration converts a number of seconds.
func Duration(seconds float64) time.Duration { return time.Duration(seconds * float64(time.Second)) }
