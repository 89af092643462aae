package server

import (
	"maps"
	"strconv"
	"strings"

	"github.com/prometheus/client_golang/prometheus"

	"sublet.example/sublet/api"
	"sublet.example/sublet/container"
	"sublet.example/sublet/internal/base/metrics"
	"sublet.example/sublet/internal/broker"
	"sublet.example/sublet/mono"
	pb "sublet.example/sublet/proto/sublet/v1"
)

// No label here comes from a caller or a node: each is a pool of the policy, or one of a fixed list. The names of services do,
// so only so many have metrics.

const prefix = "sublet_broker_"

// instruments are the metrics that the shell counts as it goes. The rest are read from the core at each scrape.
type instruments struct {
	handshakes, calls, turnedAway *prometheus.CounterVec
	moves, shedStarts             prometheus.Counter
	placeSeconds, commitSeconds   prometheus.Histogram
}

func newInstruments() *instruments {
	counters := func(name, help string, labels ...string) *prometheus.CounterVec {
		return prometheus.NewCounterVec(prometheus.CounterOpts{Name: prefix + name, Help: help}, labels)
	}
	seconds := func(name, help string) prometheus.Histogram {
		buckets := []float64{.001, .0025, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5}
		return prometheus.NewHistogram(prometheus.HistogramOpts{Name: prefix + name, Help: help, Buckets: buckets})
	}
	return &instruments{
		handshakes: counters("handshakes_total", "TLS handshakes: done, failed, deferred to later, or dropped because the broker was crowded.", "result"),
		calls:      counters("calls_total", "API calls that have finished.", "procedure", "code"),
		turnedAway: counters("calls_turned_away_total", "API calls refused for their role, their rate or the broker's state.", "code"),
		moves: prometheus.NewCounter(prometheus.CounterOpts{
			Name: prefix + "moves_total", Help: "Agents asked to move to another broker.",
		}),
		shedStarts: prometheus.NewCounter(prometheus.CounterOpts{
			Name: prefix + "shed_starts_total", Help: "Allocations that were told to return later, because the broker was overloaded.",
		}),
		placeSeconds:  seconds("allocate_seconds", "Time from reading an allocation until its answer."),
		commitSeconds: seconds("commit_seconds", "Time for the ledger to commit a batch."),
	}
}

func (m *instruments) collectors(s *server) []prometheus.Collector {
	list := []prometheus.Collector{
		m.handshakes, m.calls, m.turnedAway, m.moves, m.shedStarts, m.placeSeconds, m.commitSeconds, scraper{s}, metrics.Certificate(s.opts.Credentials),
	}
	return append(list, s.opts.Collectors...)
}

// scraper describes nothing beforehand, since its series come and go with the pools.
type scraper struct{ *server }

func (scraper) Describe(chan<- *prometheus.Desc) {}

func (s scraper) Collect(out chan<- prometheus.Metric) {
	var status broker.Status
	var policyVersion uint64
	s.with(func(now mono.Time) {
		inForce, _ := s.core.Policy()
		status, policyVersion = s.core.Status(now), inForce.Version
	})
	w := scrape{out: out}
	w.gauge("ready", "1 if the broker takes links and work.", truth(s.ready() == nil))
	w.gauge("links", "Agents' links.", float64(status.Links))
	w.gauge("max_links", "The most links that the broker takes.", float64(s.opts.MaxLinks))
	w.gauge("peers", "Brokers that the ledger counts as live, this one included.", float64(len(s.directory())))
	w.gauge("queued_commands", "Commands that wait to go to the ledger.", float64(status.Queued))
	w.gauge("policy_version", "The version of the policy in force.", float64(policyVersion))
	w.counts(status.Counts)
	w.overload(s.server)
	if !s.isInformed() {
		return // The ledger's counters would seem to leap from zero.
	}
	w.missing(s.server)
	w.services(s.server)
	for _, p := range status.Pools {
		w.with("pool", p.Name).pool(p)
	}
}

// scrape writes series that share some labels.
type scrape struct {
	out    chan<- prometheus.Metric
	labels prometheus.Labels
}

func (w scrape) with(label, value string) scrape {
	labels := prometheus.Labels{label: value}
	maps.Copy(labels, w.labels)
	return scrape{w.out, labels}
}

func (w scrape) gauge(name, help string, v float64) {
	w.out <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, w.labels), prometheus.GaugeValue, v)
}

func (w scrape) counter(name, help string, n uint64) {
	w.out <- prometheus.MustNewConstMetric(prometheus.NewDesc(prefix+name, help, nil, w.labels), prometheus.CounterValue, float64(n))
}

func (w scrape) overload(s *server) {
	why, shortfall := s.shedding(), 0.0
	if why != nil && !why.GetSlowLedger() && why.GetCoresUsed() > 0 {
		shortfall = float64(why.GetCoresNeeded() / why.GetCoresUsed())
	}
	w.gauge("shedding", "1 if the broker has shed new links or starts in the last minute.", truth(why != nil))
	w.gauge("cpu_shortfall_ratio", "While it sheds for want of CPU: at least how many times its present CPU it needs. Otherwise 0.", shortfall)
	w.gauge("report_delay_seconds", "How long the oldest unread report of a node has waited.", s.overload.backlog().Seconds())
	w.gauge("waiting_handshakes", "Agents that wait for a handshake.", float64(s.overload.line.Waiting()))
}

func (w scrape) counts(c broker.Counts) {
	for outcome := api.Acknowledged; outcome <= api.Conflict; outcome++ {
		name := strings.ToLower(strings.TrimPrefix(pb.Outcome(outcome).String(), "OUTCOME_"))
		w.with("outcome", name).counter("answers_total", "Answers to allocations.", c.Outcomes[outcome])
	}
	w.counter("versions_total", "New versions of grants.", c.Versions)
	w.counter("batches_total", "Batches sent to the ledger.", c.Batches)
	w.counter("failed_batches_total", "Batches that got no result.", c.FailedBatches)
	w.counter("closed_links_total", "Links that have ended.", c.LinksClosed)
	w.counter("warnings_total", "Times that this broker warned the agents of a silent one.", c.Warnings)
	w.counter("fencings_total", "Times that the ledger fenced this broker.", c.Fencings)
}

func (w scrape) pool(p broker.PoolView) {
	w.gauge("pool_nodes", "This broker's nodes in the pool.", float64(p.Nodes))
	w.gauge("pool_waiting_containers", "Containers on this broker's nodes that wait for CPU.", float64(p.Waiting))
	w.gauge("pool_watchers", "Readers of this broker's feed of the pool.", float64(p.Watchers))
	w.gauge("pool_scheduler_alive", "1 while the pool's scheduler is alive, and grants are renewed.", truth(p.Alive))
	w.gauge("pool_halted", "1 while the early warning halts growth.", truth(p.Halted))
	w.gauge("pool_stopped", "1 while a stop switch is thrown.", truth(p.Rules.Stop))
	w.gauge("pool_containers", "Unfinished containers in the whole pool. Every broker gives the same.", float64(p.Live))
	w.gauge("pool_unconfirmed_ends", "Ends that the scheduler has not confirmed. Every broker gives the same.", float64(p.Head-p.Confirmed))
	for reason := container.Exited; int(reason) < len(p.EndsSeen); reason++ {
		w.with("reason", reason.String()).counter("pool_ends_total", "Ends in the whole pool since this broker started. Every broker gives the same rate.", p.EndsSeen[reason])
	}
	for _, percent := range []int{10, 25, 50} {
		nodes := 0.0
		for _, n := range p.ByPressure[percent+1:] {
			nodes += float64(n)
		}
		w.with("above", strconv.Itoa(percent)).gauge("pool_pressed_nodes",
			"This broker's nodes on which a service waits for a CPU for more than this percentage of the time.", nodes)
	}
	for part, r := range parts(totalsTo(p.Totals)) {
		w := w.with("part", part)
		w.gauge("pool_cpu_cores", "CPU, summed over this broker's nodes in the pool.", float64(r.GetCpuMillis())/1000)
		w.gauge("pool_memory_bytes", "Memory, summed over this broker's nodes in the pool.", float64(r.GetMemoryBytes()))
	}
}

func truth(b bool) float64 {
	if b {
		return 1
	}
	return 0
}
