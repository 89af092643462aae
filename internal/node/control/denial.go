//go:build linux

package control

import (
	"time"

	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

// unseenShare is the most of a container's shortfall that counts as denied, though it was not seen trying to run.
const unseenShare = 0.25

// denial is the time at full speed that a container wanted and did not get. The zero value has counted none.
//
// Whether it wants to run is only sampled, and one that waits for a lock of a squeezed neighbour looks asleep. So the
// samples only say whether it was hungry, and its counter says by how much it fell short.
type denial struct {
	seen      tally // While it was seen trying to run.
	shortfall tally // At all times.
	readAt    mono.Time
	cpu       time.Duration // Its counter then.

	waitingSince mono.Time // As in [host.Container].
}

// report fills in what a container was denied, and since when it has been waiting.
func (d *denial) report(now mono.Time, k *host.Container) {
	k.Denied = d.lastMinute(now)
	d.waitingSince = host.WaitingSince(now, k, d.waitingSince, d.since)
	k.WaitingSince = d.waitingSince
}

// read takes in the container's counter.
func (d *denial) read(now mono.Time, cpu time.Duration, fullSpeed float64) {
	if d.readAt != 0 {
		d.shortfall.add(now, now.Sub(d.readAt).Seconds()-(cpu-d.cpu).Seconds()/fullSpeed)
	}
	d.readAt, d.cpu = now, cpu
}

func (d *denial) lastMinute(now mono.Time) time.Duration {
	return min(d.shortfall.lastMinute(now), time.Duration(float64(d.seen.lastMinute(now))/(1-unseenShare)))
}

// since returns the seconds denied from the start of the second that was so many before the last mark.
func (d *denial) since(ago int) float64 {
	return min(d.shortfall.since(int64(ago)), d.seen.since(int64(ago))/(1-unseenShare))
}

// neededSpeed is the most that the container needs from now on, for any minute of its life that has begun to give it a third.
func (d *denial) neededSpeed(now mono.Time, age time.Duration) (speed float64) {
	const allowed = 37.5 // Seconds of a minute. The envelope evicts at 38.9.
	d.seen.mark(now)
	d.shortfall.mark(now)
	for ago := 1; ago <= min(56, int(age/time.Second)); ago++ {
		speed = max(speed, 1-(allowed-d.since(ago))/float64(60-ago))
	}
	return speed
}

// tally counts seconds, and knows how many came in the last minute.
type tally struct {
	total float64
	// marks holds total as each of the last seconds began, by the second's number.
	marks  [64]float64
	second int64 // The newest of them.
}

func (d *tally) add(now mono.Time, seconds float64) {
	d.mark(now)
	d.total += seconds
}

func (d *tally) mark(now mono.Time) {
	second := int64(now) / int64(time.Second)
	for d.second = max(d.second, second-int64(len(d.marks))); d.second < second; {
		d.second++
		d.marks[d.second%int64(len(d.marks))] = d.total
	}
}

// since returns what was counted from the start of the second that was so many before the last mark.
func (d *tally) since(ago int64) float64 {
	return d.total - d.marks[(d.second+int64(len(d.marks))-ago)%int64(len(d.marks))]
}

// lastMinute returns what was counted in the minute until now. A small container gets its CPU in bursts, so one that is
// about to leave the minute is left out already.
func (d *tally) lastMinute(now mono.Time) time.Duration {
	if d.second == 0 { // Nothing was ever counted.
		return 0
	}
	d.mark(now)
	part := (time.Duration(now) % time.Second).Seconds()
	most := max(0, (1-part)*d.since(60)+part*d.since(59))
	for _, ago := range []int64{59, 58} {
		most = max(most, d.since(ago)*60/(float64(ago)+part))
	}
	return time.Duration(most * float64(time.Second))
}
