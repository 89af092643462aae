package lending

import "sublet.example/sublet/internal/knob"

var (
	worthShare  = knob.F("WORTH", 0.15)
	kIrr        = knob.F("IRR", 0.3)
	kDip        = knob.F("DIPPING", 1)
	kMW         = knob.F("MW", 1.1)
	kKth        = knob.F("KTH", 1)
	kUnsure     = knob.F("UNSURE", 0.5)
	kCalm       = knob.F("CALM", 2)
	turnEvery   = knob.F("TURN", 170)
	kSlack      = knob.F("SLACK", 0.15)
	kHole       = knob.F("HOLE", 0)
	kMLag       = knob.F("MLAG", 0.7)
	kRise       = knob.F("RISE", 1)
	kEarly      = knob.F("EARLY", 0.5)
	kRate       = knob.F("RATE", 1)
	kMean       = knob.F("MEAN", 1)
	kLevel      = knob.F("LEVEL", 0)
	kLag        = knob.F("LAG", 40)
	drainWidths = knob.F("W", 2)
	stretchPeak = knob.F("STRETCH", 2.8)
)
