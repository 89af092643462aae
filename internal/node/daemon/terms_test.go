//go:build linux

package daemon

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"sublet.example/sublet/internal/link"
	"sublet.example/sublet/internal/node/linux"
	"sublet.example/sublet/internal/node/linux/linuxtest"
	"sublet.example/sublet/internal/node/status"
	"sublet.example/sublet/internal/service"
	"sublet.example/sublet/mono"
)

// gaugeProbe returns the probe, with no host, of a server on loopback whose latency is always 25 ms.
func gaugeProbe(t *testing.T) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprintln(w, "seconds 0.025") }))
	t.Cleanup(server.Close)
	return "metric+" + strings.Replace(server.URL, "127.0.0.1", "", 1) + "/#seconds"
}

func TestThePolicysTargetOutranksAnAnnotationsAndARules(t *testing.T) {
	p, annotated := newProber(), &service.Stated{Terms: service.Terms{Target: 2 * time.Second}}
	found, _ := probed{linux.Findings{Services: []linux.Found{
		{Workload: "a"}, {Workload: "a", Stated: annotated}, {Workload: "a", Probe: onlyTarget(3 * time.Second)},
		{Workload: "a", Probe: newProbe("exec:/bin/true", 4*time.Second)}, {Workload: "b", Probe: onlyTarget(5 * time.Second)},
	}}, p}.Find()
	expect := func(want string) {
		t.Helper()
		var got []time.Duration
		for _, f := range found.Services {
			_, target := f.Probe.Latency(mono.Now())
			got = append(got, target)
		}
		if fmt.Sprint(got) != want {
			t.Errorf("got %v, want %s", got, want)
		}
	}
	expect("[0s 2s 3s 4s 5s]")
	p.brief([]link.Brief{{Name: "a", Terms: service.Terms{Target: time.Second}}})
	expect("[1s 1s 1s 1s 5s]")
	p.brief(nil)
	expect("[0s 2s 3s 4s 5s]")
}

func TestAProbeRunsOnlyIfItIsAllowedAndWhileAReplicaHasIt(t *testing.T) {
	var running sync.WaitGroup
	p, now := newProber(), mono.Now()
	p.brief([]link.Brief{
		{Name: "good", Terms: service.Terms{Target: time.Second, Probe: gaugeProbe(t)}},
		{Name: "bad", Terms: service.Terms{Target: time.Second, Probe: "exec:/bin/true"}},
	})
	for _, f := range []linux.Found{{Workload: "good", Host: "127.0.0.1"}, {Workload: "good"}, {Workload: "bad", Host: "127.0.0.1"}} {
		p.latency(now, &f)
	}
	p.tend(t.Context(), now, &running)
	started := 0
	for _, asked := range p.probes {
		if asked.stop != nil {
			started++
		}
	}
	if p.tend(t.Context(), now.Add(unaskedFor+1), &running); started != 1 || len(p.probes) != 0 {
		t.Fatalf("%d probes started, and %d are left", started, len(p.probes))
	}
	running.Wait()
}

func TestAStatedProbeOfAGaugeLags(t *testing.T) {
	p, stated := newProber(), &service.Stated{Terms: service.Terms{Target: time.Second, Probe: gaugeProbe(t)}}
	found, _ := probed{linux.Findings{Services: []linux.Found{{Stated: stated, Host: "127.0.0.1"}, {}}}, p}.Find()
	if _, err := p.ask(mono.Now(), probeKey{stated.Probe, "127.0.0.1"}).exported(t.Context()); err != nil {
		t.Fatal(err)
	}
	if with, without := linux.Lags(found.Services[0].Probe), linux.Lags(found.Services[1].Probe); !with || without {
		t.Errorf("the replica with the probe lags: %v; the one without: %v", with, without)
	}
}

func TestARunningAgentTakesUpAServicesTerms(t *testing.T) {
	c := newCluster(t, 1, "--services", "cgroup=web name=shop cpu=0.5 memory=64Mi")
	c.Service("web", "say=up").Heard()
	c.launch()
	terms := service.Terms{Target: time.Second, Probe: gaugeProbe(t), Lend: service.Refused}
	c.with(func() { c.send(&link.Order{Briefed: true, Briefs: []link.Brief{{Name: "shop", Terms: terms}}}) })
	c.until("it offers nothing", func() bool { return c.terms.Target.IsZero() })
	linuxtest.Eventually(t, "its status has the probe's reading", func() bool {
		s, err := status.Read(c.RunDir)
		return err == nil && len(s.Services) == 1 && s.Services[0].P99 == 25*time.Millisecond && s.Services[0].P99Target == time.Second
	})
}
