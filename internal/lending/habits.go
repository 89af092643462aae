package lending

import (
	"math"
	"slices"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/host"
	"sublet.example/sublet/mono"
)

const (
	// habitLives is how far back a repeated peak counts, in lives of a container.
	habitLives = 12
	// stretchPeak is the most that containers are slowed through a recurring dip, just inside the promised third.
	// drainWidths is the margin for containers that end later than expected, in standard deviations.
)

// habits is what the node's last minutes and hour say about its next ones: the peaks that keep returning, and a ramp.
type habits struct {
	available    minute  // The cores that batch could have had.
	availableNow float64 // The same, over the last seconds.
	ramp         ramp
	pace         float64
	life         float64 // The mean age of running containers, in seconds.
	// held and exited are recent core-seconds of batch, and the cores of the containers that ended by themselves.
	held, exited float64
	countedAt    mono.Time
	troughs      swings // Of the negated minute's mean of available.
	memoryPeaks  swings
}

func (h *habits) add(s *host.Sample, m *second, memory, now float64, b batch) {
	if !h.available.begun {
		h.availableNow = m.available
	}
	h.available.add(m.available, m.available)
	ease(&h.availableNow, m.available, 1, 8)
	h.availableNow = min(h.availableNow, m.available+m.capacity/16)
	if kRise > 0 {
		h.availableNow = max(h.availableNow, now-m.capacity/16)
	}
	h.ramp.add(m.demand, m.capacity)
	if b.age > 0 {
		const keep = 1 - 1.0/1200
		ease(&h.life, b.age.Seconds(), 1, 120)
		h.held, h.exited = h.held*keep+b.held.cpu, h.exited*keep
	}
	h.troughs.cpu = true
	h.troughs.add(s.At, -h.available.mean(), m.capacity/10)
	if w := &h.troughs; kEarly > 0 && w.rising && -h.available.mean() < w.extreme.level && h.availableNow > -w.extreme.level+kEarly*m.capacity/10 && s.At.Sub(w.extreme.at) > 3*time.Second {
		copy(w.peaks[1:], w.peaks[:])
		w.peaks[0] = w.extreme
		w.extreme, w.rising = peak{s.At, -h.available.mean()}, false
	}
	h.memoryPeaks.add(s.At, memory, s.Capacity.Memory.GiB()/64)
}

// countExits notes the containers that have ended by themselves since the last call.
func (h *habits) countExits(now mono.Time, containers []host.Container) {
	for i := range containers {
		if k := &containers[i]; k.Phase == host.Gone && k.Since > h.countedAt && k.End.Reason == container.Exited {
			h.exited += k.Request.CPU.Cores()
		}
	}
	h.countedAt = now
}

// lives returns so many seconds in lives of a container. Ages alone would read short on a node that kills often.
func (h *habits) lives(seconds float64) float64 {
	if kRate > 0 {
		return seconds * kRate * h.exited / max(h.held, 1)
	}
	return seconds * min(1/max(h.life, 1), h.exited/max(h.held, 1))
}

func (h *habits) span() time.Duration {
	return min(max(time.Duration(habitLives*h.life)*time.Second, 5*time.Minute), time.Hour)
}

// cpuCeiling returns the most CPU that batch can hold and still get through the dips that keep returning.
func (h *habits) cpuCeiling(now mono.Time, capacity float64, b batch) float64 {
	dip, ok := h.troughs.recurring(now, h.span(), capacity/10)
	if !ok {
		return capacity
	}
	lag := kLag // A minute's mean bottoms out this many seconds after the squeeze begins.
	return drained(stretchPeak*-dip.level, b.size.cpu, h.lives(dip.calm-lag), drainWidths)
}

// memoryRise returns how far the services' memory is below a peak that keeps returning, and the lives of a
// container until then.
func (h *habits) memoryRise(now mono.Time, used, capacity float64) (rise, lives float64, ok bool) {
	top, ok := h.memoryPeaks.recurring(now, h.span(), capacity/16)
	return top.level - used, h.lives(top.calm * kMLag), ok
}

type peak struct {
	at    mono.Time
	level float64
}

// swings remembers a signal's last peaks. A peak counts once the signal has risen to it and fallen from it, each by
// more than a given height, so noise makes none.
type swings struct {
	peaks       [12]peak // Newest first.
	extreme     peak     // The highest point of the present rise, or the lowest of the present fall.
	rising, cpu bool
}

func (w *swings) add(now mono.Time, v, height float64) {
	switch {
	case w.extreme.at == 0, w.rising && v >= w.extreme.level, !w.rising && v <= w.extreme.level:
		w.extreme = peak{now, v}
	case math.Abs(v-w.extreme.level) > height:
		if w.rising {
			copy(w.peaks[1:], w.peaks[:])
			w.peaks[0] = w.extreme
		}
		w.extreme, w.rising = peak{now, v}, !w.rising
	}
}

// recent returns the peaks within span of now.
func (w *swings) recent(now mono.Time, span time.Duration) []peak {
	n := 0
	for n < len(w.peaks) && w.peaks[n].at != 0 && now.Sub(w.peaks[n].at) <= span {
		n++
	}
	return w.peaks[:n]
}

// habit is a peak that keeps returning.
type habit struct {
	regular bool
	level   float64
	calm    float64 // The seconds until it should next begin to bite, going by the shortest recent gap.
}

// recurring returns the highest level that two separate peaks reached within span. One peak is an event, and no
// reason to lend less once it has passed; two are a habit. Peaks within height of that level set its rhythm.
func (w *swings) recurring(now mono.Time, span time.Duration, height float64) (habit, bool) {
	peaks := w.recent(now, span)
	if len(peaks) < 2 {
		return habit{}, false
	}
	first, second := math.Inf(-1), math.Inf(-1)
	for _, p := range peaks {
		first, second = max(first, p.level), max(second, min(first, p.level))
	}
	var newest, later mono.Time
	gap, gaps := span, 0.0
	var sum, longest, levels float64
	for _, p := range peaks {
		switch {
		case p.level < second-height:
			continue
		case newest == 0:
			newest = p.at
		default:
			gap, gaps = min(gap, later.Sub(p.at)), gaps+1
		}
		if later != 0 {
			sum += later.Sub(p.at).Seconds()
			longest = max(longest, later.Sub(p.at).Seconds())
		}
		levels += p.level
		later = p.at
	}
	if gaps >= 3 && longest < 1.4*gap.Seconds() {
		second += kLevel * (levels/(gaps+1) - second)
		if kMean > 0 {
			return habit{true, second, max(0, sum/gaps-now.Sub(newest).Seconds())}, true
		}
	}
	if kIrr > 0 && len(peaks) >= 5 && (gaps < 3 || longest >= 1.4*gap.Seconds()) && height*kIrr > 0 {
		var l [12]float64
		for i, p := range peaks {
			l[i] = p.level
		}
		slices.Sort(l[:len(peaks)])
		if median := l[len(peaks)/2]; median < second-height*kIrr && w.cpu {
			second = median
		}
	}
	trust := 0.9 * gaps / (gaps + 0.5) // One gap is no rhythm yet.
	return habit{false, second, max(0, trust*gap.Seconds()-now.Sub(newest).Seconds())}, true
}

// drained returns the most that batch may hold now, for containers ending by themselves to bring it down to room
// within so many of their lives. size is one container's.
func drained(room, size, lives, drainWidths float64) float64 {
	if lives <= 0 || room <= 0 {
		return room
	}
	// Solve held*stay + drainWidths*sqrt(held*size*stay*(1-stay)) = room: the mean of the survivors, and their binomial spread.
	stay := math.Exp(-min(lives, 3))
	spread := drainWidths * math.Sqrt(size*stay*(1-stay))
	root := (math.Sqrt(spread*spread+4*stay*room) - spread) / (2 * stay)
	return max(room, root*root)
}
