package adapter

import (
	"fmt"
	"testing"
	"time"

	"sublet.example/sublet/internal/base/knownbug"
)

// After each error the scheduler waits at most 8 s, and then filters every Node again.
func TestAPodThatIsTiedToAFullNodeWaitsAtNoCostToTheScheduler(t *testing.T) {
	w := newLentPool(t, 0, 9)
	w.submit("tied")
	w.update("tied", func(f *lentFacts) { f.gated = false })
	var broken error
	for tries := 1; tries <= 10; tries++ {
		if _, err := w.core.choose(w.now, w, "tied", "", []string{"0"}); err == nil {
			break
		} else if tries > 1 {
			broken = fmt.Errorf("it was sent back %d times: %w", tries, err)
		}
		w.pass(8 * time.Second)
	}
	knownbug.Shows(t, "tied-pods-are-retried", "sent back 10 times: no node that suits", broken)
}
