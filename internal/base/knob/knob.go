// Package knob reads an experiment's numbers from the variable X, as in X=a=1,b=0.5.
package knob

import (
	"os"
	"strconv"
	"strings"
)

// Get returns one of them, or def.
func Get(name string, def float64) float64 {
	for pair := range strings.SplitSeq(os.Getenv("X"), ",") {
		if text, ok := strings.CutPrefix(pair, name+"="); ok {
			v, _ := strconv.ParseFloat(text, 64)
			return v
		}
	}
	return def
}
