package planner

import "encoding/json"

// historyFormat is the version of the saved history. Another version, or damage, is a cold start: history only ever
// shapes how much is offered, never whether a promise holds.
const historyFormat = 1

// savedLoad is cores and GiB.
type savedLoad [2]float32

// saved is the part of a lender that is worth keeping across a restart. It holds no monotonic times, so it outlives a reboot.
type saved struct {
	Format    int                  `json:"format"`
	Workloads map[string]savedLoad `json:"workloads"`
	Hour      []savedLoad          `json:"hour"`
	Day       []savedLoad          `json:"day"`
	Life      float64              `json:"life"`
	Passing   float64              `json:"passing"`
	Dips      []float32            `json:"dips,omitempty"`
}

func (l load) saved() savedLoad { return savedLoad{float32(l.cpu), float32(l.memory)} }

func (l savedLoad) load() load { return load{float64(l[0]), float64(l[1])}.max(load{}) }

func (p *lender) History() []byte {
	s := saved{Format: historyFormat, Workloads: map[string]savedLoad{}, Life: p.habits.life, Passing: p.dips.passing}
	s.Dips = p.dips.lengths
	for name, l := range p.meter.workloads {
		s.Workloads[name] = l.saved()
	}
	for _, l := range p.forecast.hour {
		s.Hour = append(s.Hour, l.saved())
	}
	for _, l := range p.forecast.day {
		s.Day = append(s.Day, l.saved())
	}
	b, err := json.Marshal(s)
	if err != nil {
		return nil
	}
	return b
}

func (p *lender) restore(history []byte) {
	var s saved
	if json.Unmarshal(history, &s) != nil || s.Format != historyFormat || len(s.Hour) != hourMinutes || len(s.Day) != daySlots {
		return
	}
	for name, l := range s.Workloads {
		p.meter.workloads[name] = l.load()
	}
	for i, l := range s.Hour {
		p.forecast.hour[i] = l.load()
	}
	for i, l := range s.Day {
		p.forecast.day[i] = l.load()
	}
	for _, length := range s.Dips {
		p.dips.remember(min(max(0, length), float32(lastingDip.Seconds())))
	}
	p.habits.life, p.dips.passing = max(0, s.Life), s.Passing
}
