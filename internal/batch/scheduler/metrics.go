package scheduler

import (
	"github.com/prometheus/client_golang/prometheus"

	"sublet.example/sublet/client/session"
	"sublet.example/sublet/mono"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("sublet_scheduler_"+name, help, labels, nil)
}

var (
	activeDesc     = describe("active", "1 while this scheduler holds the pool's session and may place work.")
	replicaDesc    = describe("replica_healthy", "1 while this scheduler leads the queue's replicas, or follows their leader with a copy of its own.")
	gapDesc        = describe("queue_gap", "1 if this process has found that the pool was last run from another queue, or a newer copy of this one.")
	tasksDesc      = describe("tasks", "Unfinished tasks.", "state")
	finishedDesc   = describe("tasks_finished_total", "Tasks that became final.", "state")
	killsDesc      = describe("kills_total", "Containers that were disrupted, so that their tasks ran again.")
	refusalsDesc   = describe("refusals_total", "Requests that were refused.")
	unansweredDesc = describe("unanswered_requests", "Requests whose outcome is not yet known.")
	specBytesDesc  = describe("spec_bytes", "The size of the unfinished tasks' specs.")
)

// Describe makes a Scheduler a Prometheus collector.
func (s *Scheduler) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(s, out) }

// Collect makes a Scheduler a Prometheus collector.
func (s *Scheduler) Collect(out chan<- prometheus.Metric) {
	var active, unanswered int
	s.Do(func(_ mono.Time, core *session.Core) {
		active, unanswered = oneIf(core.CaughtUp()), core.Unanswered()
	})
	send := func(desc *prometheus.Desc, kind prometheus.ValueType, value int, labels ...string) {
		out <- prometheus.MustNewConstMetric(desc, kind, float64(value), labels...)
	}
	counts := s.Counts()
	send(activeDesc, prometheus.GaugeValue, active)
	send(replicaDesc, prometheus.GaugeValue, oneIf(s.standing().GetProblem() == ""))
	send(gapDesc, prometheus.GaugeValue, oneIf(s.gap.Load()))
	send(unansweredDesc, prometheus.GaugeValue, unanswered)
	send(specBytesDesc, prometheus.GaugeValue, int(counts.SpecBytes))
	send(tasksDesc, prometheus.GaugeValue, counts.BackingOff, "backing_off")
	send(killsDesc, prometheus.CounterValue, counts.Kills)
	send(refusalsDesc, prometheus.CounterValue, counts.Refusals)
	for state := Queued; state <= Cancelled; state++ {
		if state.Final() {
			send(finishedDesc, prometheus.CounterValue, counts.ByState[state], state.String())
		} else {
			send(tasksDesc, prometheus.GaugeValue, counts.ByState[state], state.String())
		}
	}
}

func oneIf(condition bool) int {
	if condition {
		return 1
	}
	return 0
}
