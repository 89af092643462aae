package placement

import "sublet.example/sublet/internal/knob"

var (
	kA      = knob.F("A", 1)
	kB      = knob.F("B", 0.5)
	kC      = knob.F("C", 0)
	kGain   = knob.F("GAIN", 3)
	kNear   = knob.F("NEAR", 3)
	kW      = knob.F("W", 0.5)
	kTau    = knob.F("TAU", 0)
	kMetric = knob.F("METRIC", 2)
	kPassed = knob.F("PASSED", 1)
	kClamp  = knob.F("CLAMP", 2)
)
