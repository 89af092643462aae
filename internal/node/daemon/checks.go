//go:build linux

package daemon

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"net/url"
	"os/exec"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
)

const (
	mostReply   = 64 << 10
	mostMetrics = 4 << 20
	// mostLabels bounds one series. The parser's work grows with the square of its labels, and can't be interrupted.
	mostLabels = 64
)

// parseCheck reads a probe's address. It contacts nothing.
func parseCheck(address string) (check, error) {
	u, err := url.Parse(address)
	if err != nil {
		return check{}, errors.Unwrap(err)
	}
	scheme, isMetric := strings.CutPrefix(u.Scheme, "metric+")
	isHTTP := (scheme == "http" || scheme == "https") && u.Host != ""
	switch {
	case isHTTP && !isMetric:
		return check{every: probeEvery, timed: pageCheck(address)}, nil
	case isHTTP && u.Fragment != "":
		e := &exportedLatency{name: u.Fragment, client: probeClient()}
		u.Scheme, u.Fragment = scheme, ""
		e.url = u.String()
		return check{every: costlyEvery, exported: e.read, lags: e.hides}, nil
	case u.Scheme == "tcp" && u.Port() != "":
		return check{every: probeEvery, timed: tcpCheck(u.Host, strings.TrimPrefix(u.Path, "/"))}, nil
	case u.Scheme == "exec" && u.Host == "" && path.IsAbs(u.Path):
		return check{every: costlyEvery, timed: commandCheck(u.Path)}, nil
	}
	return check{}, errors.New("it must be http[s]://HOST/PATH, tcp://HOST:PORT[/TEXT], exec:/PROGRAM or metric+http[s]://HOST/PATH#NAME")
}

func probeClient() *http.Client {
	return &http.Client{
		Transport:     &http.Transport{IdleConnTimeout: probeWithin}, // With no proxy, which would be timed too.
		CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
	}
}

// get returns up to so many bytes of a page.
func get(ctx context.Context, client *http.Client, address string, most int64) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, address, nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	page, err := io.ReadAll(io.LimitReader(response.Body, most))
	if err == nil && response.StatusCode >= http.StatusBadRequest {
		err = fmt.Errorf("%s answered %s", address, response.Status)
	}
	return page, err
}

func pageCheck(address string) func(context.Context) error {
	client := probeClient()
	return func(ctx context.Context) error {
		_, err := get(ctx, client, address, mostReply)
		return err
	}
}

// tcpCheck connects, sends some text, and waits for the first byte of an answer. With no text it only connects.
func tcpCheck(address, text string) func(context.Context) error {
	return func(ctx context.Context) error {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		defer conn.Close()
		if text == "" {
			return nil
		}
		defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
		if _, err = io.WriteString(conn, text); err == nil {
			_, err = conn.Read(make([]byte, 1024))
		}
		return err
	}
}

// commandCheck runs a program, and kills all that it started if it takes too long.
func commandCheck(program string) func(context.Context) error {
	return func(ctx context.Context) error {
		cmd := exec.CommandContext(ctx, program)
		cmd.Env, cmd.SysProcAttr = []string{"PATH=/usr/local/bin:/usr/bin:/bin:/usr/sbin:/sbin"}, &syscall.SysProcAttr{Setpgid: true}
		cmd.Cancel = func() error { return syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }
		return cmd.Run()
	}
}

// exportedLatency reads a metric in seconds from a page in Prometheus's text format.
type exportedLatency struct {
	url, name string
	client    *http.Client
	last      histogram
	lags      atomic.Bool              // It is a summary or a gauge, which may cover any span of time.
	within    atomic.Pointer[interval] // That of a histogram's last p99.
}

// interval is the range of a histogram's bucket, in seconds.
type interval struct{ lower, upper float64 }

// hides reports whether the reading could stay the same while batch takes the service over its target.
func (e *exportedLatency) hides(target time.Duration) bool {
	b, seconds := e.within.Load(), float64(target)/float64(time.Second) // Unlike Seconds, this rounds as a parsed bound does.
	return e.lags.Load() || b != nil && b.lower < seconds && seconds < b.upper
}

// histogram holds the counts of all of a metric's series, by upper bound.
type histogram map[float64]uint64

// read returns the p99 of what a histogram has counted since the last call, a summary's 0.99 quantile, or a gauge.
// Over several series, a histogram is added up, and the others give their highest.
func (e *exportedLatency) read(ctx context.Context) (time.Duration, error) {
	page, err := get(ctx, e.client, e.url, mostMetrics+1)
	if err != nil {
		return 0, err
	} else if len(page) > mostMetrics {
		return 0, fmt.Errorf("%s is over %d MiB", e.url, mostMetrics>>20)
	}
	var own strings.Builder // Parsing the rest would cost far more than fetching it.
	for line := range strings.Lines(string(page)) {
		if strings.HasPrefix(strings.TrimPrefix(line, "# TYPE "), e.name) {
			if strings.Count(line, `"`) > 2*mostLabels {
				return 0, fmt.Errorf("%s has a series with over %d labels", e.url, mostLabels)
			}
			own.WriteString(strings.TrimSpace(line) + "\n")
		}
	}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(strings.NewReader(own.String()))
	if err != nil {
		return 0, fmt.Errorf("%s: %w", e.url, err)
	}
	seconds, found := e.latency(families[e.name])
	if !found {
		return 0, fmt.Errorf("%s has no histogram, gauge or summary with a 0.99 quantile named %q", e.url, e.name)
	}
	return time.Duration(min(seconds, time.Hour.Seconds()) * float64(time.Second)), nil
}

func (e *exportedLatency) latency(family *dto.MetricFamily) (seconds float64, found bool) {
	take := func(value float64) {
		if found = true; value > seconds { // A summary with nothing to tell gives NaN.
			seconds = value
		}
	}
	h := histogram{}
	for _, m := range family.GetMetric() {
		for _, q := range m.GetSummary().GetQuantile() {
			if q.GetQuantile() == 0.99 {
				take(q.GetValue())
			}
		}
		for _, b := range m.GetHistogram().GetBucket() {
			h[b.GetUpperBound()] += b.GetCumulativeCount()
		}
		if m.GetGauge() != nil || m.GetUntyped() != nil {
			take(m.GetGauge().GetValue() + m.GetUntyped().GetValue())
		}
	}
	if len(h) > 0 {
		p99, within := p99Between(e.last, h)
		if take(p99); p99 > 0 {
			e.within.Store(&within)
		}
	}
	e.last = h
	e.lags.Store(len(h) == 0)
	return seconds, found
}

// p99Between interpolates within a bucket, as Prometheus does. It returns zero if nothing was counted, or the counts began again.
// The histogram's sum is no guide: a few slow requests hardly move it, if they share their bucket with many fast ones.
func p99Between(before, after histogram) (float64, interval) {
	upTo := func(bound float64) float64 { return float64(after[bound]) - float64(before[bound]) }
	all := upTo(math.Inf(1))
	if len(before) == 0 || all <= 0 {
		return 0, interval{}
	}
	var lower, below float64
	for _, upper := range slices.Sorted(maps.Keys(after)) {
		count := upTo(upper)
		if count >= 0.99*all && !math.IsInf(upper, 1) {
			return lower + (upper-lower)*(0.99*all-below)/(count-below), interval{lower, upper}
		} else if count >= 0.99*all {
			break
		}
		lower, below = upper, count
	}
	return lower, interval{lower, math.Inf(1)}
}
