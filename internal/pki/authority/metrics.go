package authority

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"sublet.example/sublet/internal/pki"
)

type (
	call   int
	result int
	calls  [len(callNames)][len(resultNames)]atomic.Uint64
)

const (
	enrolCall call = iota
	renewCall
)

const (
	signed result = iota
	notDue
	refused
	failed
)

var (
	callNames   = [...]string{"enrol", "renew"}
	resultNames = [...]string{"signed", "not_due", "refused", "failed"}
)

func describe(name, help string, labels ...string) *prometheus.Desc {
	return prometheus.NewDesc("sublet_authority_"+name, help, labels, nil)
}

var (
	callsDesc     = describe("calls_total", "Enrolments and renewals.", "call", "result")
	holdersDesc   = describe("holders", "Identities on record.", "role", "state")
	expiryDesc    = describe("ca_expiry_timestamp_seconds", "When the CA that signs expires.")
	publishedDesc = describe("published", "1 if the ledger was last found to have every revocation.")
)

// Describe makes a Server a Prometheus collector.
func (s *Server) Describe(chan<- *prometheus.Desc) {}

// Collect leaves out what it can't read; [Server.Ready] says why.
func (s *Server) Collect(out chan<- prometheus.Metric) {
	for call := range s.calls {
		for result := range s.calls[call] {
			count := float64(s.calls[call][result].Load())
			out <- prometheus.MustNewConstMetric(callsDesc, prometheus.CounterValue, count, callNames[call], resultNames[result])
		}
	}
	published := 0.0
	if over, err := s.lastSyncErr(); over && err == nil {
		published = 1
	}
	out <- prometheus.MustNewConstMetric(publishedDesc, prometheus.GaugeValue, published)
	_ = s.Store.view(func(t *tx) error {
		if ca, err := t.head.signer(); err == nil {
			out <- prometheus.MustNewConstMetric(expiryDesc, prometheus.GaugeValue, float64(ca.Certificate().NotAfter.Unix()))
		}
		holders, err := t.holders()
		counts := map[[2]string]float64{}
		for _, h := range holders {
			counts[[2]string{string(h.Role), string(h.State)}]++
		}
		for labels, n := range counts {
			out <- prometheus.MustNewConstMetric(holdersDesc, prometheus.GaugeValue, n, labels[:]...)
		}
		return err
	})
}

// Ready returns nil if the CA can be read, and can sign.
func (s *Server) Ready() error {
	_, _, err := s.Store.self(pki.Authority)
	return err
}
