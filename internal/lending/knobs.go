package lending

import "sublet.example/sublet/internal/knob"

var (
	kJoint      = knob.F("JOINT", 0)
	kLook       = knob.F("LOOK", 0.3)
	kLazy       = knob.F("LAZY", 1)
	kPatience   = knob.F("PAT", 0.38)
	kRescue     = knob.F("RESCUE", 0)
	kAhead      = knob.F("AHEAD", 0.3)
	kPlan       = knob.F("PLAN", 1)
	kLag        = knob.F("LAG", 1)
	kHaz        = knob.F("HAZ", 3)
	kPrior      = knob.F("PRIOR", 0)
	kFee        = knob.F("FEE", 30)
	kClose      = knob.F("CLOSE", 12)
	kOverkill   = knob.F("OVERKILL", 1)
	kOwed       = knob.F("OWED", 20.4)
	kPriorS     = knob.F("PRIORS", 60)
	kStretchNow = knob.F("STRETCHNOW", 1.07)
	kRampAhead  = knob.F("RAMPAHEAD", 60)
	kRampS      = knob.F("RAMPS", 2)
	kRampFloor  = knob.F("RAMPFLOOR", 200)
	kRampTau    = knob.F("RAMPTAU", 25)
	kRound      = knob.F("ROUND", 0.5)
)
