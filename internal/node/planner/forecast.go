package planner

import (
	"time"

	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/mono"
)

const (
	slotSeconds = 300
	daySlots    = 24 * 60 * 60 / slotSeconds
	hourMinutes = 60
)

// forecast makes the outlook from the last hour, by minute, and from earlier days, by five minutes. It never
// touches the offer, so a day that is unlike the last costs only some good advice.
type forecast struct {
	hour     [hourMinutes]load // The peak use in each minute, newest first.
	minuteAt mono.Time
	day      [daySlots]load // The peak use at each time of day, as earlier days had it. Zero if never seen.
	slot     int
	slotPeak load
	lookedAt mono.Time
}

func (f *forecast) eachSecond(s *host.Sample, used load, ramp float64, d *Decision) {
	slot := int((s.Unix/slotSeconds%daySlots + daySlots) % daySlots)
	if f.minuteAt == 0 {
		f.slot, f.minuteAt = slot, s.At
	}
	if s.At.Sub(f.minuteAt) >= time.Minute {
		copy(f.hour[1:], f.hour[:])
		f.hour[0], f.minuteAt = load{}, s.At
	}
	if slot != f.slot {
		// A peak is believed at once and forgotten over days.
		old := f.day[f.slot]
		f.day[f.slot] = f.slotPeak.max(load{(old.cpu + f.slotPeak.cpu) / 2, (old.memory + f.slotPeak.memory) / 2})
		f.slot, f.slotPeak = slot, load{}
	}
	f.hour[0], f.slotPeak = f.hour[0].max(used), f.slotPeak.max(used)
	f.outlook(s, used, ramp, d)
}

// outlook works out, every few seconds, how much of the offer should last.
func (f *forecast) outlook(s *host.Sample, used load, ramp float64, d *Decision) {
	if s.At.Sub(f.lookedAt) < 5*time.Second {
		return
	}
	f.lookedAt = s.At
	capacity := loadOf(s.Capacity)
	capacity.cpu -= capacity.cpu / 50 // A second's mean hides its highest step.
	capacity.memory -= (s.MemoryFloor + d.Usage.Reserve.Memory).GiB()
	lasting := func(minutes int, shown grant.Resources) grant.Resources {
		peak := f.expected(minutes, load{used.cpu + min(minuteLen*ramp, capacity.cpu/2), used.memory})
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

// expected returns the peak of the coming minutes: that of three times as many past ones, or today's use plus the rise that
// earlier days had from this time on.
func (f *forecast) expected(minutes int, now load) load {
	peak := now
	for _, m := range f.hour[:min(3*minutes+2, hourMinutes)] {
		peak = peak.max(m)
	}
	then := f.day[f.slot]
	for i := 1; then != (load{}) && i <= (minutes*60+slotSeconds-1)/slotSeconds; i++ {
		next := f.day[(f.slot+i)%daySlots]
		peak = peak.max(load{now.cpu + next.cpu - then.cpu, now.memory + next.memory - then.memory})
	}
	return peak
}

// coarse keeps the old figure unless the new one is below it, or two steps above.
func coarse(v, old, step float64) float64 {
	if v >= old && v < old+2*step {
		return old
	}
	return floorTo(v, step)
}
