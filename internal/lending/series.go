package lending

import (
	"math"
	"time"

	"sublet.example/sublet/mono"
)

const minuteLen = 60

// minute holds one value for each of the last 60 seconds.
type minute struct {
	values [minuteLen]float32
	next   int
	sum    float64
	begun  bool
}

// add records the newest second. The first call fills the seconds before it with before.
func (m *minute) add(v, before float64) {
	if !m.begun {
		for i := range m.values {
			m.values[i] = float32(before)
		}
		m.sum, m.begun = float64(float32(before))*minuteLen, true
	}
	m.sum += float64(float32(v)) - float64(m.values[m.next])
	m.values[m.next] = float32(v)
	m.next = (m.next + 1) % minuteLen
}

// ago returns the value of n seconds before the newest.
func (m *minute) ago(n int) float64 {
	i := m.next - 1 - n
	if i < 0 {
		i += minuteLen
	}
	return float64(m.values[i])
}

func (m *minute) mean() float64 { return m.sum / minuteLen }

type peak struct {
	at    mono.Time
	level float64
}

// swings remembers a signal's last peaks. A peak counts once the signal has risen to it and fallen from it, each by
// more than a given height, so noise makes none.
type swings struct {
	peaks   [12]peak // Newest first.
	extreme peak     // The highest point of the present rise, or the lowest of the present fall.
	rising  bool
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
	level float64
	calm  float64 // The seconds until it should next begin to bite, going by the shortest recent gap.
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
	for _, p := range peaks {
		switch {
		case p.level < second-height:
			continue
		case newest == 0:
			newest = p.at
		default:
			gap, gaps = min(gap, later.Sub(p.at)), gaps+1
		}
		later = p.at
	}
	trust := tune_trust * gaps / (gaps + 0.5) // One gap is no rhythm yet.
	return habit{second, max(0, trust*gap.Seconds()-now.Sub(newest).Seconds())}, true
}

var tune_trust, tune_z = tune("TRUST", 0.9), tune("Z", 1.4)

// drained returns the most that batch may hold now, for containers ending by themselves to bring it down to room
// within so many of their lives. size is one container's.
func drained(room, size, lives float64) float64 {
	if lives <= 0 || room <= 0 {
		return room
	}
	// Solve held*stay + z*sqrt(held*size*stay*(1-stay)) = room: the mean of the survivors, and their binomial spread.
	stay := math.Exp(-min(lives, 3))
	spread := tune_z * math.Sqrt(size*stay*(1-stay))
	root := (math.Sqrt(spread*spread+4*stay*room) - spread) / (2 * stay)
	return max(room, root*root)
}

// grain returns the largest power of two that is no more than size.
func grain(size float64) float64 {
	_, exp := math.Frexp(size)
	return math.Ldexp(1, exp-1)
}

func floorTo(v, step float64) float64 { return max(0, math.Floor(v/step)*step) }
