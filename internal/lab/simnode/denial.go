package simnode

import (
	"time"

	"sublet.example/sublet/internal/node/host"
)

// denial is the time at full speed that a container has wanted and not got, in each of the last 60 seconds.
type denial struct {
	countedAt time.Duration
	odometer  float64      // The batch's, then.
	seconds   *[60]float32 // Nil until it is first denied anything.
}

// countDenial brings a live container's count up to now. It comes before each pause and each end of one.
func (m *Machine) countDenial(i int) {
	b := &m.batch
	d := &b.lives[i].denial
	denied := seconds(m.now - d.countedAt)
	if !b.list[i].Paused {
		denied -= b.odometer - d.odometer
	}
	if d.countedAt, d.odometer = m.now, b.odometer; denied < 1e-6 {
		return
	}
	if d.seconds == nil {
		d.seconds = new([60]float32)
	}
	d.seconds[b.second] += float32(denied)
	b.list[i].Squeezed += duration(denied)
}

// readContainers refreshes what a host reads of each container once a second.
func (m *Machine) readContainers() {
	b := &m.batch
	next := (b.second + 1) % 60
	for i := range b.lives {
		if b.lives[i].stage > working {
			continue
		}
		b.list[i].CPU = b.progress(i)
		if m.countDenial(i); b.lives[i].denial.seconds != nil {
			var sum float32
			for _, denied := range b.lives[i].denial.seconds {
				sum += denied
			}
			k, d := &b.list[i], &b.lives[i].denial
			k.Denied = duration(float64(sum))
			k.WaitingSince = host.WaitingSince(m.Now(), k, k.WaitingSince, func(seconds int) (denied float64) {
				for ago := range seconds {
					denied += float64(d.seconds[(b.second+60-ago)%60])
				}
				return denied
			})
			d.seconds[next] = 0
		}
	}
	b.second = next
}
