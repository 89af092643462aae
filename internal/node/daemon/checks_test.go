//go:build linux

package daemon

import (
	"bufio"
	"fmt"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	dto "github.com/prometheus/client_model/go"

	"sublet.example/sublet/mono"
)

// reading makes one check, and returns what the agent would then see.
func reading(t *testing.T, p *probe) time.Duration {
	t.Helper()
	if err := p.send(t.Context()); err != nil {
		t.Fatal(err)
	}
	p99, _ := p.Latency(mono.Now())
	return p99
}

func TestATCPProbeTimesTheAnswerToItsText(t *testing.T) {
	const delay = 30 * time.Millisecond
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			defer conn.Close()
			if line, _ := bufio.NewReader(conn).ReadString('\n'); line == "PING\r\n" {
				time.Sleep(delay)
				fmt.Fprint(conn, "+PONG\r\n")
			}
		}
	}()
	if got := reading(t, newProbe("tcp://"+listener.Addr().String()+"/PING%0D%0A", time.Second)); got < delay {
		t.Errorf("an answer after %v was timed at %v", delay, got)
	}
}

func TestACommandProbeIsTimedAndItsFailureIsNoReading(t *testing.T) {
	script := filepath.Join(t.TempDir(), "check")
	if err := os.WriteFile(script, []byte("#!/bin/sh\nsleep 0.03\n"), 0o755); err != nil {
		t.Fatal(err)
	}
	if got := reading(t, newProbe("exec:"+script, time.Minute)); got < 30*time.Millisecond {
		t.Errorf("it was timed at %v", got)
	}
	failing := newProbe("exec:/bin/false", time.Minute)
	err := failing.send(t.Context())
	if got, _ := failing.Latency(mono.Now()); err == nil || got != 0 {
		t.Errorf("a command that failed gave %v, and the error %v", got, err)
	}
}

func TestAnExportedLatencyIsRead(t *testing.T) {
	histogram := func(fast, slow int) string {
		return fmt.Sprintf("# TYPE took histogram\ntook_bucket{le=\"0.01\"} %d\ntook_bucket{le=\"0.11\"} %[2]d\ntook_bucket{le=\"+Inf\"} %[2]d\ntook_count %[2]d\n", fast, fast+slow)
	}
	for name, c := range map[string]struct {
		before, after string
		want          time.Duration
	}{
		"a histogram's newest counts":     {histogram(1_000_000, 0), histogram(1_000_098, 2), 60 * time.Millisecond},
		"a sum that shows nothing":        {histogram(0, 0) + "took_sum 0\n", histogram(98, 2) + "took_sum 0.5\n", 60 * time.Millisecond},
		"a sum near a bucket's lower end": {histogram(5, 0) + "took_sum 0.02\n", histogram(5, 100) + "took_sum 1.22\n", 109 * time.Millisecond},
		"a histogram that is idle":        {histogram(5, 5), histogram(5, 5), 0},
		"a histogram that restarted":      {histogram(50, 50), histogram(0, 5), 0},
		"a summary":                       {"took 0", "# TYPE took summary\ntook{quantile=\"0.5\"} 1\ntook{quantile=\"0.99\"} 0.25\n", 250 * time.Millisecond},
		"the highest of some gauges":      {"took 0", "took_long 9\r\ntook{a=\"1\"} 0.5\r\ntook{a=\"2\"} NaN\r\n", 500 * time.Millisecond},
	} {
		pages := make(chan string, 2)
		pages <- c.before
		pages <- c.after
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, <-pages) }))
		p := newProbe("metric+"+server.URL+"/metrics#took", time.Second)
		reading(t, p)
		if got := reading(t, p).Round(time.Millisecond); got != c.want {
			t.Errorf("%s gave %v, want %v", name, got, c.want)
		}
		if lags := !strings.Contains(c.after, "histogram"); p.Lags() != lags {
			t.Errorf("%s lags: %v, want %v", name, p.Lags(), lags)
		}
		server.Close()
	}
}

// Interpolation errs by up to a bucket's width. Nothing else may lower the reading, or a service over its target would not hold batch back.
func TestAHistogramIsNeverReadUnderBothItsTrueAndItsInterpolatedP99(t *testing.T) {
	bounds := []float64{0, .005, .01, .025, .05, .1, .25, .5, 1, 2.5, 5, 10, math.Inf(1)}
	for seed := range uint64(2000) {
		r := rand.New(rand.NewPCG(seed, 0))
		usual := 0.001 * math.Pow(1000, r.Float64())
		slow, slowShare := usual*(1+4*r.Float64()), 0.1*r.Float64()
		took := make([]float64, 100*(1+r.IntN(10)))
		for i := range took {
			if took[i] = usual; r.Float64() < slowShare {
				took[i] = slow
			}
			took[i] *= 1 + 0.02*r.Float64()
		}
		slices.Sort(took)

		var e exportedLatency
		e.latency(histogramOf(nil, bounds))
		got, _ := e.latency(histogramOf(took, bounds))

		rank := len(took) * 99 / 100
		p99 := took[rank-1]
		bucket := sort.SearchFloat64s(bounds, p99)
		lower, upper := bounds[bucket-1], bounds[bucket]
		below, within := sort.SearchFloat64s(took, lower), sort.SearchFloat64s(took, upper)
		interpolated := lower + (upper-lower)*float64(rank-below)/float64(within-below)
		if got < min(p99, interpolated)-1e-9 || got > upper+1e-9 {
			t.Fatalf("seed %d: a p99 of %.4f s, which interpolates to %.4f, was read as %.4f", seed, p99, interpolated, got)
		}
	}
}

// Such a bucket reads the same whether or not batch takes its slowest requests over the target, so no trial can excuse batch.
func TestAHistogramExcusesNothingFromABucketThatHasTheTargetInside(t *testing.T) {
	const ms = time.Millisecond
	bounds := []float64{.1, .25, 1.14, math.Inf(1)}
	for _, c := range []struct {
		took   float64
		target time.Duration
		hides  bool
	}{
		{.105, 200 * ms, true}, {.105, 250 * ms, false}, {.105, 100 * ms, false}, {.05, 200 * ms, false},
		{.3, 200 * ms, false}, {.3, 1140 * ms, false}, {2, 1140 * ms, false}, {2, 1200 * ms, true},
	} {
		var e exportedLatency
		p := probe{inForce: c.target, check: check{lags: e.hides}}
		for _, took := range [][]float64{nil, {c.took}, {c.took}} { // The last has counted nothing new.
			e.latency(histogramOf(took, bounds))
		}
		if p.Lags() != c.hides {
			t.Errorf("with requests of %v s and a target of %v: got %v", c.took, c.target, p.Lags())
		}
	}
}

// histogramOf counts sorted times.
func histogramOf(took, bounds []float64) *dto.MetricFamily {
	var sum float64
	for _, seconds := range took {
		sum += seconds
	}
	h := &dto.Histogram{SampleSum: &sum}
	for _, bound := range bounds {
		h.Bucket = append(h.Bucket, &dto.Bucket{UpperBound: &bound, CumulativeCount: new(uint64(sort.SearchFloat64s(took, bound)))})
	}
	return &dto.MetricFamily{Metric: []*dto.Metric{{Histogram: h}}}
}

func TestASeriesWithTooManyLabelsIsNotParsed(t *testing.T) {
	for _, count := range []int{mostLabels, mostLabels + 1} {
		var labels []string
		for i := range count {
			labels = append(labels, fmt.Sprintf(`a%d="b"`, i))
		}
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			fmt.Fprintf(w, "took{%s} 1\n", strings.Join(labels, ","))
		}))
		if _, err := newProbe("metric+"+server.URL+"#took", time.Second).exported(t.Context()); (err != nil) != (count > mostLabels) {
			t.Errorf("with %d labels, the error is %v", count, err)
		}
		server.Close()
	}
}

func TestAMissingMetricIsNamed(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "other 1") }))
	defer server.Close()
	if err := newProbe("metric+"+server.URL+"#took", time.Second).send(t.Context()); err == nil || !strings.Contains(err.Error(), `"took"`) {
		t.Errorf("the error is %v", err)
	}
}

func TestAProbeOfNoKnownKindIsRefused(t *testing.T) {
	for _, address := range []string{"tcp://localhost", "exec:check", "exec://bin/check", "metric+http://localhost/metrics", "ftp://localhost", "localhost:80", "tcp://localhost:1/%zz"} {
		if checkProbe(address) == nil {
			t.Errorf("%q was taken", address)
		}
	}
}

func TestARuleMayGiveATargetWithNoProbe(t *testing.T) {
	var r Rule
	if err := r.UnmarshalText([]byte("unit=web.service target=40ms")); err != nil {
		t.Fatal(err)
	}
	if p99, target := r.Probe.Latency(mono.Now()); p99 != 0 || target != 40*time.Millisecond {
		t.Errorf("it reads %v of %v", p99, target)
	}
}
