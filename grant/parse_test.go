package grant

import "testing"

func TestParseBytes(t *testing.T) {
	for text, want := range map[string]Bytes{"0": 0, "1.5Gi": 1536 * MiB, "2G": 2e9, "64Ki": 64 * KiB, "1073741824": GiB} {
		if got, err := ParseBytes(text); got != want || err != nil {
			t.Errorf("%s: got %d, %v", text, got, err)
		}
	}
	for _, text := range []string{"", "512", "0.5", "-1Gi", "NaN", "InfGi", "2GB", "2 Gi", "1,5Gi", "2000Ti"} {
		if got, err := ParseBytes(text); err == nil {
			t.Errorf("%q was read as %d", text, got)
		}
	}
}
