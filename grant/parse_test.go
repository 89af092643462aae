package grant

import "testing"

func TestParseBytes(t *testing.T) {
	for text, want := range map[string]Bytes{
		"0": 0, "1.5Gi": 1536 * MiB, "2G": 2e9, "64Ki": 64 * KiB, "1073741824": GiB, "1e9": 1e9,
		"4GiB": 4 * GiB, "4GB": 4e9, "2 Gi": 2 * GiB, "512mb": 512e6, "4gib": 4 * GiB, "64K": 64e3, "4096B": 4096,
	} {
		if got, err := ParseBytes(text); got != want || err != nil {
			t.Errorf("%s: got %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "512", "0.5", "-1Gi", "NaN", "InfGi", "Inf Gi", "512m", "2iB", "2GBB", "1,5Gi", "2000Ti"} {
		if got, err := ParseBytes(text); err == nil {
			t.Errorf("%q was read as %d", text, got)
		}
	}
}

func TestParseCPU(t *testing.T) {
	for text, want := range map[string]MilliCPU{"0": 0, "2": 2000, ".5": 500, "500m": 500, "1500 m": 1500, "1.001": 1001} {
		if got, err := ParseCPU(text); got != want || err != nil {
			t.Errorf("%s: got %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "m", "-1", "NaN", "Inf m", "0.5m", "500M", "0,5", "2Gi", "1e9"} {
		if got, err := ParseCPU(text); err == nil {
			t.Errorf("%q was read as %d", text, got)
		}
	}
}
