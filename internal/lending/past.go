package lending

import (
	"math"
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

const (
	slotSeconds = 300
	daySlots    = 24 * 60 * 60 / slotSeconds
	hourMinutes = 60
)

// habitSpan, in lives of a container, is how far back a repeated peak counts.
var habitSpan = tune("HABIT", 12)

// past is the node's own history, at three scales: recent peaks, the last hour by minute, and the day by five minutes.
type past struct {
	available    minute  // The cores that batch could have had.
	availableNow float64 // The same, over the last seconds.
	ramp         ramp
	life         float64 // The mean age of running containers, in seconds.
	troughs      swings  // Of the negated minute's mean of available.
	memoryPeaks  swings

	recent   load              // Use, with CPU smoothed over the squeeze that a container rides out.
	hour     [hourMinutes]load // The peak of recent in each minute, newest first.
	minuteAt mono.Time
	day      [daySlots]load // The peak of recent at each time of day, as earlier days had it. Zero if never seen.
	slot     int
	slotPeak load
	lookedAt mono.Time
}

func (p *past) add(s *host.Sample, used load, demand, available float64, age time.Duration) {
	capacity := loadOf(s.Capacity)
	if !p.available.begun {
		p.recent, p.availableNow, p.slot, p.minuteAt = used, available, slotOf(s.Unix), s.At
	}
	p.available.add(available, available)
	p.ramp.add(demand, capacity.cpu)
	ease(&p.availableNow, available, 1, 8)
	p.availableNow = min(p.availableNow, available+capacity.cpu/16)
	if age > 0 {
		ease(&p.life, age.Seconds(), 1, 120)
	}
	p.troughs.add(s.At, -p.available.mean(), capacity.cpu/10)
	p.memoryPeaks.add(s.At, used.memory, capacity.memory/64)

	ease(&p.recent.cpu, used.cpu, 1, 15)
	p.recent.memory = used.memory
	if s.At.Sub(p.minuteAt) >= time.Minute {
		copy(p.hour[1:], p.hour[:])
		p.hour[0], p.minuteAt = load{}, s.At
	}
	p.hour[0] = p.hour[0].max(p.recent)
	if slot := slotOf(s.Unix); slot != p.slot {
		// A peak is believed at once and forgotten over days.
		old := p.day[p.slot]
		p.day[p.slot] = p.slotPeak.max(load{(old.cpu + p.slotPeak.cpu) / 2, (old.memory + p.slotPeak.memory) / 2})
		p.slot, p.slotPeak = slot, load{}
	}
	p.slotPeak = p.slotPeak.max(p.recent)
}

func slotOf(unix int64) int { return int((unix/slotSeconds%daySlots + daySlots) % daySlots) }

func (p *past) habit() time.Duration {
	return time.Duration(min(max(habitSpan*p.life, 300), 3600) * float64(time.Second))
}

// cpuCeiling returns the most CPU that batch can hold and still get through the dips that keep returning.
func (p *past) cpuCeiling(now mono.Time, capacity float64, b batch) float64 {
	h, ok := p.troughs.recurring(now, p.habit(), capacity/10)
	if !ok {
		return capacity
	}
	const lag = 40 // A minute's mean bottoms out this many seconds after the squeeze begins.
	return drained(stretchPeak*-h.level, b.size.cpu, (h.calm-lag)/max(p.life, 1))
}

// memoryRise returns how far the services' memory is below a peak that keeps returning, and the lives of a
// container until then.
func (p *past) memoryRise(now mono.Time, used, capacity float64) (rise, lives float64, ok bool) {
	h, ok := p.memoryPeaks.recurring(now, p.habit(), capacity/16)
	return h.level - used, h.calm / max(p.life, 1), ok
}

// outlook works out, every few seconds, how much of the offer should last.
func (p *past) outlook(s *host.Sample, used load, d *Decision) {
	if s.At.Sub(p.lookedAt) < 5*time.Second {
		return
	}
	p.lookedAt = s.At
	capacity := loadOf(s.Capacity)
	capacity.memory -= (s.MemoryFloor + d.Usage.Reserve.Memory).GiB()
	lasting := func(minutes int, shown grant.Resources) grant.Resources {
		peak := p.expected(minutes, load{max(p.recent.cpu, used.cpu+min(minuteLen*p.ramp.rate, capacity.cpu/2)), used.memory})
		old := loadOf(shown)
		return load{
			coarse(capacity.cpu-peak.cpu, old.cpu, grain(capacity.cpu/32)),
			coarse(capacity.memory-peak.memory, old.memory, grain(capacity.memory/32)),
		}.resources()
	}
	o := &d.Outlook
	o.Minute = lasting(1, o.Minute)
	o.TenMinutes = lasting(10, o.TenMinutes).Min(o.Minute)
	o.Hour = lasting(hourMinutes, o.Hour).Min(o.TenMinutes)
}

// expected returns the peak of the coming minutes: that of as many past ones, or today's use plus the rise that
// earlier days had from this time on.
func (p *past) expected(minutes int, now load) load {
	peak := now
	for _, m := range p.hour[:min(minutes+1, hourMinutes)] {
		peak = peak.max(m)
	}
	then := p.day[p.slot]
	for i := 1; then != (load{}) && i <= (minutes*60+slotSeconds-1)/slotSeconds; i++ {
		next := p.day[(p.slot+i)%daySlots]
		peak = peak.max(load{now.cpu + next.cpu - then.cpu, now.memory + next.memory - then.memory})
	}
	return peak
}

// coarse keeps the old figure unless the new one is below it, or two steps above.
func coarse(v, old, step float64) float64 {
	if v >= old && v < old+2*step {
		return old
	}
	return math.Max(0, floorTo(v, step))
}
