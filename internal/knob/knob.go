// Package knob reads experiments' settings from the environment.
package knob

import (
	"os"
	"strconv"
)

// F returns T_NAME, or else usual.
func F(name string, usual float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv("T_"+name), 64); err == nil {
		return v
	}
	return usual
}
