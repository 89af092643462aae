package grant

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"unicode"
)

var byteUnits = map[string]float64{
	"": 1, "k": 1e3, "m": 1e6, "g": 1e9, "t": 1e12, "ki": 1 << 10, "mi": 1 << 20, "gi": 1 << 30, "ti": 1 << 40,
}

// ParseBytes reads an amount of memory, such as 768Mi, 1.5 GiB or 2GB. As in Kubernetes, a unit with an i is a power
// of 1024, and one without is a power of 1000. It refuses a small number with no unit, since a bare 64 was not meant
// as bytes, and the unit m, which is mebibytes to Docker and thousandths of a byte to Kubernetes.
func ParseBytes(s string) (Bytes, error) {
	n, suffix, ok := splitQuantity(s)
	unit, known := byteUnits[strings.TrimSuffix(strings.ToLower(suffix), "b")]
	inRange := (n == 0 || n*unit >= float64(MiB) || suffix != "") && n*unit <= 1<<50
	if !ok || !known || !inRange || suffix == "m" {
		return 0, fmt.Errorf("%.60q is not an amount of memory, such as 768Mi or 2Gi", s)
	}
	return Bytes(n * unit), nil
}

// ParseCPU reads cores, such as 2 or 0.5, or thousandths of one, such as 500m. It rounds to a thousandth.
func ParseCPU(s string) (MilliCPU, error) {
	const most = 1e6 * Core
	n, suffix, ok := splitQuantity(s)
	if suffix == "" {
		n *= float64(Core)
	}
	if !ok || suffix != "" && (suffix != "m" || n != math.Trunc(n)) || n > float64(most) {
		return 0, fmt.Errorf("%.60q is not a number of cores, such as 2, 0.5 or 500m", s)
	}
	return MilliCPU(math.Round(n)), nil
}

// splitQuantity reads a number that is not negative, and returns the letters after it.
func splitQuantity(s string) (n float64, suffix string, ok bool) {
	s = strings.TrimSpace(s)
	digits := strings.TrimRightFunc(s, unicode.IsLetter)
	n, err := strconv.ParseFloat(strings.TrimSpace(digits), 64)
	return n, s[len(digits):], err == nil && n >= 0
}
