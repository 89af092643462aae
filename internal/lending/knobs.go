package lending
import ("os";"strconv")
func knob(name string, v float64) float64 {
	if f, err := strconv.ParseFloat(os.Getenv("T_"+name), 64); err == nil { return f }
	return v
}
var kExp, kLeast = knob("EXP",1), knob("LEAST",11)
var kGain, kBrink, kHot, kLate, kMuff, kWary, kRound, kBrinkHot, kNoLate = knob("GAIN",1), knob("BRINK",0), knob("HOT",2.8), knob("LATE",1), knob("MUFF",0), knob("WARY",0), knob("ROUND",1.8), knob("BHOT",2.8), knob("NOLATE",0)
