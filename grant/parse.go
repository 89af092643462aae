package grant

import (
	"fmt"
	"strconv"
	"strings"
)

var byteUnits = map[string]float64{
	"": 1, "k": 1e3, "M": 1e6, "G": 1e9, "T": 1e12, "Ki": 1 << 10, "Mi": 1 << 20, "Gi": 1 << 30, "Ti": 1 << 40,
}

// ParseBytes reads an amount of memory as Kubernetes writes it, such as 768Mi, 1.5Gi or 2G. It refuses a
// small number with no unit: a bare 64 was not meant as bytes.
func ParseBytes(s string) (Bytes, error) {
	digits := strings.TrimRight(s, "kKMGTi")
	unit, known := byteUnits[s[len(digits):]]
	n, err := strconv.ParseFloat(digits, 64)
	if inRange := (n == 0 || n*unit >= float64(MiB) || n > 0 && unit > 1) && n*unit <= 1<<50; !known || err != nil || !inRange {
		return 0, fmt.Errorf("%.60q is not an amount of memory, such as 768Mi or 2Gi", s)
	}
	return Bytes(n * unit), nil
}
