package lending

import (
	"os"
	"strconv"
)

func knob(name string, v float64) float64 {
	if f, err := strconv.ParseFloat(os.Getenv("T_"+name), 64); err == nil {
		return f
	}
	return v
}

var kBound, kUnseen, kHot, kWhole, kSlow = knob("BOUND", 1), knob("UNSEEN", 0), knob("HOT", 1), knob("WHOLE", 0), knob("SLOW", 1)
var kSurging, kRound, kHurry, kLeast = knob("SURGING", 1), knob("ROUND", 1), knob("HURRY", 1), knob("LEAST", 11)
var kEarly, kLikely = knob("EARLY", 0), knob("LIKELY", 1)
var kGentle = knob("GENTLE", 1)
var kFirst = knob("FIRST", 0.8)
var kP, kI = knob("P", 2.8), knob("I", 2.1)
