//go:build linux

package exec

import (
	"testing"
	"time"

	"sublet.example/sublet/mono"
)

func TestADeadlineCountsFromTheCommandsStart(t *testing.T) {
	const admitted = mono.Time(time.Hour)
	for name, c := range map[string]struct {
		record
		want time.Duration
	}{
		"during the pull":    {record{Deadline: time.Second}, 0},
		"after it":           {record{Deadline: time.Second, PID: 7, Began: admitted.Add(time.Minute)}, time.Minute + time.Second},
		"without a deadline": {record{PID: 7, Began: admitted.Add(time.Minute)}, 0},
	} {
		c.Started = admitted
		if got := c.deadline(); got != c.want {
			t.Errorf("%s: the agent would stop it %v after its admission, want %v", name, got, c.want)
		}
	}
}
