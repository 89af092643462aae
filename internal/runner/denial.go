//go:build linux

package runner

import (
	"time"

	"sublet.example/sublet/mono"
)

// denial counts the seconds at full speed that a container wanted and did not get. The zero value has counted none.
type denial struct {
	total float64
	// marks holds total as each of the last seconds began, by the second's number.
	marks  [64]float64
	second int64 // The newest of them.
}

func (d *denial) add(now mono.Time, seconds float64) {
	d.mark(now)
	d.total += seconds
}

func (d *denial) mark(now mono.Time) {
	second := int64(now) / int64(time.Second)
	for d.second = max(d.second, second-int64(len(d.marks))); d.second < second; {
		d.second++
		d.marks[d.second%int64(len(d.marks))] = d.total
	}
}

// lastMinute returns what was counted in the minute until now. A small container gets its CPU in bursts, so one that is
// about to leave the minute is left out already.
func (d *denial) lastMinute(now mono.Time) time.Duration {
	if d.second == 0 { // Nothing was ever counted.
		return 0
	}
	d.mark(now)
	at := func(ago int64) float64 { return d.marks[(d.second+int64(len(d.marks))-ago)%int64(len(d.marks))] }
	part := (time.Duration(now) % time.Second).Seconds()
	most := max(0, d.total-at(60)-part*(at(59)-at(60)))
	for _, ago := range []int64{59, 58} {
		most = max(most, (d.total-at(ago))*60/(float64(ago)+part))
	}
	return time.Duration(most * float64(time.Second))
}
