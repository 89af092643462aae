package adapter

import (
	"github.com/prometheus/client_golang/prometheus"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/mono"
)

var (
	activeDesc  = prometheus.NewDesc("sublet_kube_active", "1 if this adapter is placing its pool's pods.", nil, nil)
	podsDesc    = prometheus.NewDesc("sublet_kube_pods", "Pods that are not finished in Kubernetes.", []string{"state"}, nil)
	backlogDesc = prometheus.NewDesc("sublet_kube_backlog", "Pods that wait for a call to the API server.", nil, nil)
	totalDesc   = prometheus.NewDesc("sublet_kube_containers_total", "What became of this session's containers.", []string{"event"}, nil)
)

// Describe implements [prometheus.Collector].
func (a *Adapter) Describe(out chan<- *prometheus.Desc) {
	for _, d := range []*prometheus.Desc{activeDesc, podsDesc, backlogDesc, totalDesc} {
		out <- d
	}
}

// Collect implements [prometheus.Collector].
func (a *Adapter) Collect(out chan<- prometheus.Metric) {
	var active, backlog float64
	var stages [ended + 1]float64
	var total counts
	a.client.Do(func(mono.Time, *session.Core) {
		if t := a.term; t != nil && t.core.settled {
			active, backlog, total = 1, float64(t.queue.Len()), t.core.counts
			for _, p := range t.core.pods {
				stages[min(p.stage, ended)]++
			}
		}
	})
	out <- prometheus.MustNewConstMetric(activeDesc, prometheus.GaugeValue, active)
	out <- prometheus.MustNewConstMetric(backlogDesc, prometheus.GaugeValue, backlog)
	for i, state := range [len(stages)]string{"unprepared", "queued", "offered", "starting", "running", "ended"} {
		out <- prometheus.MustNewConstMetric(podsDesc, prometheus.GaugeValue, stages[i], state)
	}
	for name, n := range map[string]uint64{"started": total.started, "refused": total.refused, "ended": total.ended, "disrupted": total.disrupted} {
		out <- prometheus.MustNewConstMetric(totalDesc, prometheus.CounterValue, float64(n), name)
	}
}
