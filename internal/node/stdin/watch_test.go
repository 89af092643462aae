package stdin

import (
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

func TestOnlyAnIdleContainerWithNoWriterIsAbandoned(t *testing.T) {
	const never = 24 * time.Hour
	for _, c := range []struct{ writerUntil, busyUntil, want time.Duration }{
		{0, 0, AbandonedAfter},
		{time.Hour, 0, time.Hour + AbandonedAfter},
		{0, time.Hour, time.Hour + AbandonedAfter},
		{never, 0, never},
		{0, never, never},
	} {
		var w Watch
		var at time.Duration
		for ; at < never; at += LookEvery {
			timers := at / 1000
			if w.Abandoned(mono.Time(1).Add(at), max(0, at-c.writerUntil), min(at, c.busyUntil)/10+timers) {
				break
			}
		}
		if at != c.want {
			t.Errorf("%+v: abandoned at %v", c, at)
		}
	}
}
