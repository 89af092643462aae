package placement

import "sublet.example/sublet/internal/knob"

var (
	kSteady     = knob.F("STEADY", 0)
	leanLines   = knob.F("LEAN", 0.6)
	mostRisk    = knob.F("RISK", 0.5)
	passedLines = knob.F("PL", 0.5)
	kUseless    = knob.F("USELESS", 0.8)
	kChoosy     = knob.F("CHOOSY", 3)
	kAll        = knob.F("ALL", 0)
	kForget     = knob.F("FORGET", 7200)
	kLoss       = knob.F("LOSS", 1)
	kHalf       = knob.F("HALF", 0.05)
	kPrior      = knob.F("PRIOR", 300)
	kBig        = knob.F("BIG", 0)
	kPassed     = knob.F("PASSED", 8)
)
