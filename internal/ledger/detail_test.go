package ledger

import "testing"

func FuzzADetailComesBackAsItWas(f *testing.F) {
	for _, text := range []string{"", "0", "no digits", "checkout-12 grew by 3.05Gi in 100 ms", "é\xff09"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		if got := packDetail(text).String(); got != text {
			t.Fatalf("%q came back as %q", text, got)
		}
	})
}

func TestDetailsThatDifferInTheirNumbersShareTheirWords(t *testing.T) {
	if a, b := packDetail("it grew by 3.1Gi"), packDetail("it grew by 7.0Gi"); a.pattern != b.pattern {
		t.Fatalf("%q and %q", a.pattern.Value(), b.pattern.Value())
	}
}
