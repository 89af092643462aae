// Package share keeps those who fill a bound from shutting others out. Up to the bound, whoever comes first is served.
// Past it lies a reserve of a quarter as much, of which each holder may have a sixty-fourth of what is left.
package share

import "sync"

const (
	reserveOneIn = 4
	partOneIn    = 64
)

// Fits reports whether a holder may have more, when it has held of the total.
func Fits(bound, total, held, more int64) bool {
	return total+more <= bound || held+more <= (bound+bound/reserveOneIn-total)/partOneIn
}

// Bound counts what each holder has. It is safe for concurrent use.
type Bound struct {
	bound int64

	mu    sync.Mutex
	total int64
	held  map[string]int64
}

// New returns a Bound of which nothing is held.
func New(bound int64) *Bound { return &Bound{bound: bound, held: map[string]int64{}} }

// TryTake takes n for a holder if that [Fits].
func (b *Bound) TryTake(holder string, n int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !Fits(b.bound, b.total, b.held[holder], n) {
		return false
	}
	b.total, b.held[holder] = b.total+n, b.held[holder]+n
	return true
}

// Release gives back what was taken.
func (b *Bound) Release(holder string, n int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.total, b.held[holder] = b.total-n, b.held[holder]-n; b.held[holder] == 0 {
		delete(b.held, holder)
	}
}
