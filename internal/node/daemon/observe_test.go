//go:build linux

package daemon

import (
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"sublet.example/sublet/container"
	"sublet.example/sublet/grant"
	"sublet.example/sublet/internal/lab/scenario"
	"sublet.example/sublet/internal/node/host"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/planner"
	"sublet.example/sublet/internal/node/status"
	"sublet.example/sublet/mono"
)

func TestObservingASurgeReportsItsKillsAndSavesAScenario(t *testing.T) {
	dir := t.TempDir()
	traces, err := createTraces(dir)
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	r := &rehearsal{policy: planner.New(nil), out: &out, kills: map[container.Reason]int{}}
	capacity := grant.Resources{CPU: 16 * grant.Core, Memory: 32 * grant.GiB}
	web := host.Service{Instance: 1, Name: "web", Workload: "web", Request: capacity, Memory: 8 * grant.GiB}
	for at := time.Duration(0); at <= 10*time.Minute; at += host.Step {
		if web.CPU += 4 * host.Step; at > 9*time.Minute {
			web.Memory = min(web.Memory+grant.GiB/4, 30*grant.GiB)
		}
		s := &host.Sample{At: mono.Time(time.Hour + at), Capacity: capacity, Services: []host.Service{web}}
		if err := traces.add(s); err != nil {
			t.Fatal(err)
		}
		r.step(s)
	}
	r.summarize()
	if r.finished == 0 || r.kills[container.ReclaimedMemory] == 0 || !strings.Contains(out.String(), "12.0 cores were idle") {
		t.Errorf("finished %d, killed %v:\n%s", r.finished, r.kills, out.String())
	}
	if err := traces.close(io.Discard); err != nil {
		t.Fatal(err)
	}
	s, err := scenario.Read(filepath.Join(dir, scenarioFile))
	if err != nil {
		t.Fatal(err)
	}
	service := s.Fleet[0].Services[0]
	cpu, memory := service.CPU.Trace.Series[0], service.Memory.Trace.Series[0]
	if s.Duration != 10*time.Minute || s.Fleet[0].Capacity != capacity || cpu[100].Share != 0.25 || memory[590].Share != 0.9375 {
		t.Errorf("%v of %v, with CPU at %v and memory at %v", s.Duration, s.Fleet[0].Capacity, cpu[100], memory[590])
	}
	if _, err := createTraces(dir); err == nil {
		t.Error("a second recording would write over the first")
	}
}

func TestAProbeCountsARequestThatIsStillWaiting(t *testing.T) {
	arrived, release := make(chan struct{}, 1), make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) { arrived <- struct{}{}; <-release }))
	defer server.Close()
	p := newProbe(server.URL, 40*time.Millisecond)
	done := make(chan error)
	go func() { done <- p.send(t.Context()) }()
	<-arrived
	linuxtest.Eventually(t, "the wait shows", func() bool {
		p99, target := p.Latency(mono.Now())
		return p99 > target
	})
	close(release)
	if err := <-done; err != nil {
		t.Fatal(err)
	}
	at := p.replies[0].at
	if now, _ := p.Latency(at); now < 40*time.Millisecond {
		t.Errorf("the slow reply shows as %v", now)
	}
	if later, _ := p.Latency(at.Add(2 * probeSpan)); later != 0 {
		t.Errorf("two seconds later it still shows as %v", later)
	}
}

func TestASavedStatusOfVersion1Opens(t *testing.T) {
	s, err := status.Read("testdata")
	if err != nil {
		t.Fatal(err)
	}
	var out strings.Builder
	if err := s.Print(&out, s.Written.Add(time.Minute)); err != nil || !strings.Contains(out.String(), "silent for 1m0s") || s.Offer.CPU != 3500 || len(s.Services) != 1 {
		t.Errorf("%v:\n%s", err, out.String())
	}
}
