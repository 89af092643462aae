package bench

import (
	"testing"
	"time"
)

func TestOnlyASkewThatIsShownMakesARunVoid(t *testing.T) {
	const ms = time.Millisecond
	for reading, void := range map[[3]time.Duration]bool{
		{100 * ms, 105 * ms, 101 * ms}: false, {100 * ms, 400 * ms, 900 * ms}: false, // The second had a slow reply.
		{100 * ms, 112 * ms, 101 * ms}: true, {100 * ms, 89 * ms, 900 * ms}: true,
	} {
		var s skew
		s.note(reading[0], reading[1], reading[2])
		s.note(time.Second, time.Second, time.Second)
		if err := s.check(10 * ms); (err != nil) != void {
			t.Errorf("%v gave %v", reading, err)
		}
	}
}
