package member

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"sublet.example/sublet/internal/raftlog"
)

// Ready returns nil while the member leads or is in touch with a leader.
func (m *Member) Ready() error {
	if s := m.Standing(); !s.InTouch() {
		return fmt.Errorf("the ledger's member is %s, and in touch with no leader: %s", s.Phase, s.Waiting)
	}
	return nil
}

// Collectors returns the member's metrics.
func (m *Member) Collectors() []prometheus.Collector {
	gauge := func(name, help string, labels prometheus.Labels, read func(raftlog.Standing) float64) prometheus.Collector {
		options := prometheus.GaugeOpts{Namespace: "sublet", Subsystem: "ledger", Name: name, Help: help, ConstLabels: labels}
		return prometheus.NewGaugeFunc(options, func() float64 { return read(m.Standing()) })
	}
	all := []prometheus.Collector{
		gauge("in_touch", "1 while this member leads, or is in touch with a leader.", nil,
			func(s raftlog.Standing) float64 { return one(s.InTouch()) }),
		gauge("applied_index", "The last entry that this member has applied.", nil, func(s raftlog.Standing) float64 { return float64(s.Applied) }),
	}
	for _, phase := range []raftlog.Phase{raftlog.Starting, raftlog.CatchingUp, raftlog.Following, raftlog.Leading} {
		all = append(all, gauge("phase", "1 for what this member is doing.", prometheus.Labels{"phase": string(phase)},
			func(s raftlog.Standing) float64 { return one(s.Phase == phase) }))
	}
	return append(all, raftlog.Collectors("ledger", m.Standing)...)
}

func one(is bool) float64 {
	if is {
		return 1
	}
	return 0
}
