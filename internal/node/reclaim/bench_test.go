package reclaim

import (
	"testing"

	"sublet.example/sublet/grant"
)

// An agent runs the model several times at each step, and that is a third of what that costs.
func BenchmarkModel(b *testing.B) {
	t := Tolerance{Budget: 2.5, MostForOne: 1.25, MostForAll: 10, Cores: 32, fastest: 32 * AnySurge.Growth}
	var pages []Pages
	for i := range 20 {
		pages = append(pages, Pages{Request: grant.Bytes(1+i*7%4) * grant.GiB}.Filled(0.93))
	}
	var r Model
	for b.Loop() {
		r.Fits(pages, &t, 64*grant.GiB)
	}
}
