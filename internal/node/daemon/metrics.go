//go:build linux

package daemon

import (
	"github.com/prometheus/client_golang/prometheus"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux"
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("sublet_node_"+name, help, labels, nil)
}

// No label names a service or a container, so the number of series is fixed.
var (
	coresDesc    = describe("cpu_cores", "CPU, from the node's capacity down to what batch uses.", "of")
	memoryDesc   = describe("memory_bytes", "Memory, from the node's capacity down to what batch uses.", "of")
	boundDesc    = describe("bound", "1 for what holds the offer down.", "bound")
	linkedDesc   = describe("linked", "1 while the node has a link to a broker.")
	troubleDesc  = describe("trouble", "1 while the node can't be read or limited, and so lends nothing.")
	holdDesc     = describe("hold_seconds", "The time until the grant takes no new work, unless it is renewed.")
	pressureDesc = describe("cpu_pressure_ratio", "The share of time in which a service waited for a CPU.")
	probeDesc    = describe("probe_ratio", "The worst of the services' probed p99s, as a share of its target. 0 with no probe.")
	servicesDesc = describe("services", "Replicas of services that were found.")
	runningDesc  = describe("containers", "Containers whose processes are not yet gone.")
	waitingDesc  = describe("waiting_containers", "Containers that have had under a third of their CPU over the last minute.")
	startedDesc  = describe("containers_started_total", "Containers that this agent admitted.")
	endedDesc    = describe("containers_ended_total", "Containers that this agent saw end.", "reason")
	repairsDesc  = describe("limit_repairs_total", "Limits that were found changed by another program, and put back.")
	keepersDesc  = describe("keeper_starts_total", "Keepers that this agent had to start.")

	ushersDesc      = describe("ushers", "1 for whose threads the ushers move at this moment.", "moves")
	usherStartsDesc = describe("usher_starts_total", "Times that this agent started the ushers.")
	usherMovesDesc  = describe("usher_moves_total", "Threads that the ushers brought to another core.", "of")
	usherStraysDesc = describe("usher_strays_total", "Moves that did not land where they were aimed.")
	usherMindedDesc = describe("usher_minded_total", "Times that a lent priority had to be taken back.")
)

// Describe implements [prometheus.Collector].
func (w *witness) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(w, out) }

// Collect implements [prometheus.Collector].
func (w *witness) Collect(out chan<- prometheus.Metric) {
	gauge := func(d *prometheus.Desc, v float64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.GaugeValue, v, labels...)
	}
	counter := func(d *prometheus.Desc, v uint64, labels ...string) {
		out <- prometheus.MustNewConstMetric(d, prometheus.CounterValue, float64(v), labels...)
	}
	s := w.status()
	for of, r := range map[string]grant.Resources{
		"capacity": s.Capacity, "services": s.Usage.Services, "requested": s.Usage.Requested, "reserve": s.Usage.Reserve,
		"offer": s.Offer, "target": s.Target, "amount": s.Amount, "allocated": s.Allocated, "limit": s.Usage.Limit, "batch": s.Usage.Batch,
	} {
		gauge(coresDesc, r.CPU.Cores(), of)
		gauge(memoryDesc, float64(r.Memory), of)
	}
	for b := link.BoundIdle; b <= link.BoundSwitchedOff; b++ {
		gauge(boundDesc, oneIf(b == s.Usage.Bound), b.String())
	}
	gauge(linkedDesc, oneIf(s.Linked))
	gauge(troubleDesc, oneIf(s.Trouble != ""))
	gauge(holdDesc, s.HoldLeft.Seconds())
	gauge(pressureDesc, float64(s.Usage.Pressure))
	worst := 0.0
	for _, v := range s.Services {
		if v.P99Target > 0 {
			worst = max(worst, float64(v.P99)/float64(v.P99Target))
		}
	}
	gauge(probeDesc, worst)
	gauge(servicesDesc, float64(len(s.Services)))
	gauge(runningDesc, float64(len(s.Containers)))
	gauge(waitingDesc, float64(s.Usage.Waiting))
	counter(repairsDesc, s.Repairs)
	counter(keepersDesc, w.KeepersStarted())
	for _, moves := range []linux.UsherSetting{linux.UshersAll, linux.UshersBatch, linux.UshersOff} {
		gauge(ushersDesc, oneIf(moves == s.Ushers.Moves), string(moves))
	}
	counter(usherStartsDesc, s.Ushers.Starts)
	counter(usherMovesDesc, uint64(s.Ushers.Counts.Services), "services")
	counter(usherMovesDesc, uint64(s.Ushers.Counts.Batch), "batch")
	counter(usherStraysDesc, uint64(s.Ushers.Counts.Strays))
	counter(usherMindedDesc, uint64(s.Ushers.Counts.Minded))

	var ended container.Tally
	w.mu.Lock()
	started := w.started
	for reason := range ended {
		ended[reason] = w.ended[container.Reason(reason)]
	}
	w.mu.Unlock()
	counter(startedDesc, started)
	for reason := container.Exited; int(reason) < len(ended); reason++ {
		counter(endedDesc, ended[reason], reason.String())
	}
}

func oneIf(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
